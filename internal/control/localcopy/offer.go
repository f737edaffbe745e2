package localcopy

import (
	"context"
	"errors"
	"io"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Offer is what the retired copies of a tenant can contribute to the repair of its backup.
type Offer struct {
	Manifest *manifest.Manifest
	// Records, if not nil, yields consecutive transactions of the chain that end at LastTxid.
	Records  chain.Records
	LastTxid chain.Txid
	// Database, if not nil, is the latest position to which Copy.Open comes without the store.
	Database *chain.Position
	// Checkpoints are the states in the files.
	Checkpoints []chain.Position
	// HeldTxids are the expired txids in the log that forks pin.
	HeldTxids []chain.Txid
}

// buildOffer hashes the files that it offers, and writes nothing.
func (c *collection) buildOffer(ctx context.Context) (Offer, error) {
	offer, last := Offer{Manifest: c.reader.Manifest()}, c.records.last
	offer.HeldTxids = c.listLoggedHeldTxids(offer.Manifest)
	if last != nil {
		if after := c.records.findStart(); after < last.Txid {
			offer.Records, _ = c.records.ReadRecords(after, last.Txid)
			offer.LastTxid = last.Txid
		}
	}
	states, err := c.listStates(c.directories...)
	if err != nil {
		return offer, err
	}
	for _, held := range states {
		offer.Checkpoints = append(offer.Checkpoints, held.position)
	}
	for _, held := range states {
		txid := held.position.Txid
		// The owner requests the pages of sparse files instead.
		if _, isInGap := offer.Manifest.FindGap(txid-1, txid); isInGap || txid > c.head.Txid || held.isSparse {
			continue
		}
		opened, err := c.openState(held)
		if err == nil {
			err = errors.Join(writeView(ctx, opened.View, io.Discard), opened.Close())
		}
		if IsUnusable(err) {
			continue
		}
		if offer.Database = &held.position; last != nil && last.Txid > txid {
			if _, ok := c.records.ReadRecords(txid, last.Txid); ok {
				offer.Database = last
			}
		}
		return offer, err
	}
	return offer, nil
}

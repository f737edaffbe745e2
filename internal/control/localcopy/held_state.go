package localcopy

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// A retired log may be the last copy of an expired txid that a fork pins, while the
// files are past that txid or gone. A held state in the store then takes their place.

// listLoggedHeldTxids returns the pinned, expired txids that the log has, and that have no snapshot of their own.
func (c *Copy) listLoggedHeldTxids(current *manifest.Manifest) []chain.Txid {
	return slices.DeleteFunc(current.ListHeldTxids(0), func(txid chain.Txid) bool {
		_, isRecovered := current.FindRecovered(txid)
		return isRecovered || c.getLog().FindLastTxid(txid) != txid
	})
}

// openHeldState returns the first held state in the store from which the log leads to txid.
func (c *Copy) openHeldState(ctx context.Context, txid chain.Txid) (localState, error) {
	if !c.disk.Collector.holdsLog(c.id) {
		return localState{}, errNoLocalState
	}
	reader, err := restore.Open(ctx, c.options.Store, c.id)
	if err != nil {
		return localState{}, err
	}
	start, isFound := c.findLogStart(reader.Manifest().Held, txid)
	if !isFound {
		return localState{}, errNoLocalState
	}
	options := c.buildPageOptions()
	options.MayRestoreFully = true
	source, err := reader.SelectHistoryOf(txid).OpenPages(ctx, start, options)
	if err != nil {
		return localState{}, err
	}
	directory := c.newTemporaryPath()
	pages, err := c.openOverlay(directory, source)
	if err != nil {
		c.removeTemporaryPath(directory)
		return localState{}, errors.Join(err, source.Close())
	}
	return localState{pages.BeginRead(), func() {
		_, _ = pages.Close(), source.Close() // Neither writes anything.
		c.removeTemporaryPath(directory)
	}}, nil
}

// findLogStart returns the first base or segment end of generations from which the log has every record through txid.
func (c *Copy) findLogStart(generations []manifest.Generation, txid chain.Txid) (chain.Position, bool) {
	for _, generation := range generations {
		positions := []chain.Position{generation.Base}
		for _, ref := range generation.Segments {
			positions = append(positions, ref.Last)
		}
		for _, position := range positions {
			if _, ok := c.getLog().ReadRecords(position.Txid, txid); ok && position.Txid < txid {
				return position, true
			}
		}
	}
	return chain.Position{}, false
}

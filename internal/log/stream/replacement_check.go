package stream

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/pack"
)

// segmentCheckConcurrency bounds the tenants whose segments are read at once.
const segmentCheckConcurrency = 8

// SegmentCheckFunc returns nil if the tenant no longer needs the packs of firstTxid to lastTxid to repair a segment.
type SegmentCheckFunc = func(ctx context.Context, tenant chain.TenantID, firstTxid, lastTxid chain.Txid) error

// mayHavePieces is false if runs hold only packs of the current epoch without transactions, as an idle node writes.
func (w *Writer) mayHavePieces(runs []pack.Run) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.lastPieceSequences) > 0 || slices.ContainsFunc(runs, func(run pack.Run) bool { return run.Epoch != w.epoch })
}

// checkReplacements calls check, unless that is nil, for each tenant with a piece in runs, which index has released.
// A segment was read back a grace period ago, and if it has been damaged since, those pieces are the last copy.
func (s storage) checkReplacements(ctx context.Context, index *pack.Index, runs []pack.Run, check SegmentCheckFunc) error {
	if check == nil {
		return nil
	}
	txids := map[chain.TenantID]chain.Range{}
	for batch := range slices.Chunk(listPublishedSlots(&pack.Index{Runs: runs, Seals: index.Seals}), slotBatchSize) {
		directories, err := s.readDirectories(ctx, batch)
		if err != nil {
			return err
		}
		for _, directory := range directories {
			if directory == nil {
				continue
			}
			for _, event := range directory.Events {
				if known := txids[event.Tenant]; event.Kind == pack.EventPiece {
					txids[event.Tenant] = chain.Range{
						FromTxid: min(cmp.Or(known.FromTxid, event.FirstTxid), event.FirstTxid), ToTxid: max(known.ToTxid, event.Head.Txid),
					}
				}
			}
		}
	}
	return parallel.ForEach(ctx, pack.SortTenants(txids), segmentCheckConcurrency, func(ctx context.Context, id chain.TenantID) error {
		if err := check(ctx, id, txids[id].FromTxid, txids[id].ToTxid); err != nil {
			// The cause is not wrapped, because a damaged segment would then satisfy IsIndexLost.
			return fmt.Errorf("the packs of txids %d to %d of tenant %s are kept: %s", txids[id].FromTxid, txids[id].ToTxid, id, err.Error())
		}
		return nil
	})
}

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

// compactedSpan is the pieces of one tenant that one compaction has replaced.
type compactedSpan struct {
	tenant              chain.TenantID
	firstTxid, lastTxid chain.Txid
	firstPack, lastPack pack.ID
}

func (s compactedSpan) overlapsRuns(runs []pack.Run) bool {
	return slices.ContainsFunc(runs, func(run pack.Run) bool {
		return s.firstPack.Compare(pack.ID{Epoch: run.Epoch, Sequence: run.Last}) <= 0 &&
			s.lastPack.Compare(pack.ID{Epoch: run.Epoch, Sequence: run.First}) >= 0
	})
}

// recordCompaction precedes the removal of the tenant's pieces through txid. It requires the mutex.
func (w *Writer) recordCompaction(tenant chain.TenantID, txid chain.Txid) {
	span := compactedSpan{tenant: tenant}
	for _, piece := range w.index.Tenants[tenant].Pieces {
		if piece.LastTxid > txid {
			break
		}
		if piece.Segment == nil {
			span.firstTxid, span.firstPack = cmp.Or(span.firstTxid, piece.FirstTxid), cmp.Or(span.firstPack, piece.Pack)
			span.lastTxid, span.lastPack = piece.LastTxid, piece.Pack
		}
	}
	if span.lastTxid != 0 {
		w.compactedSpans = append(w.compactedSpans, span)
	}
}

// checkOwnReplacements is checkReplacements without a read of the packs of w's epoch, whose compactions w has seen.
func (w *Writer) checkOwnReplacements(ctx context.Context, index *pack.Index, runs []pack.Run, check SegmentCheckFunc) error {
	earlierRuns := slices.DeleteFunc(slices.Clone(runs), func(run pack.Run) bool { return run.Epoch == w.epoch })
	if err := w.checkReplacements(ctx, index, earlierRuns, check); err != nil {
		return err
	}
	w.mutex.Lock()
	spans := slices.Clone(w.compactedSpans)
	w.mutex.Unlock()
	var remaining []compactedSpan
	txids := txidRanges{}
	for _, span := range spans {
		if span.overlapsRuns(runs) {
			txids.addTxids(span.tenant, span.firstTxid, span.lastTxid)
		} else {
			remaining = append(remaining, span)
		}
	}
	if err := txids.checkSegments(ctx, check); err != nil || w.hasPackHolder() {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.compactedSpans = append(remaining, w.compactedSpans[len(spans):]...) // collectionLock excludes other removals.
	return nil
}

// checkReplacements calls check, unless that is nil, for each tenant with a piece in runs, which index has released.
// A segment was read back a grace period ago, and if it has been damaged since, those pieces are the last copy.
func (s storage) checkReplacements(ctx context.Context, index *pack.Index, runs []pack.Run, check SegmentCheckFunc) error {
	if check == nil {
		return nil
	}
	txids := txidRanges{}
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
				if event.Kind == pack.EventPiece {
					txids.addTxids(event.Tenant, event.FirstTxid, event.Head.Txid)
				}
			}
		}
	}
	return txids.checkSegments(ctx, check)
}

// txidRanges bounds the txids of each tenant in some packs.
type txidRanges map[chain.TenantID]chain.Range

func (r txidRanges) addTxids(tenant chain.TenantID, first, last chain.Txid) {
	r[tenant] = chain.Range{FromTxid: min(cmp.Or(r[tenant].FromTxid, first), first), ToTxid: max(r[tenant].ToTxid, last)}
}

func (r txidRanges) checkSegments(ctx context.Context, check SegmentCheckFunc) error {
	if check == nil {
		return nil
	}
	return parallel.ForEach(ctx, pack.SortTenants(r), segmentCheckConcurrency, func(ctx context.Context, id chain.TenantID) error {
		if err := check(ctx, id, r[id].FromTxid, r[id].ToTxid); err != nil {
			// The cause is not wrapped, because a damaged segment would then satisfy IsIndexLost.
			return fmt.Errorf("the packs of txids %d to %d of tenant %s are kept: %s", r[id].FromTxid, r[id].ToTxid, id, err.Error())
		}
		return nil
	})
}

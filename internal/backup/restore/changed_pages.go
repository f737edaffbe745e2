package restore

import (
	"context"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// minListableBytes is the size of txid-major history that ListChangedPages reads however small the database is.
const minListableBytes = 4 << 20

// ListChangedPages returns, ascending, the pages that the transactions after txid after, up to through, have
// patched. A truncation patches no page. It returns ErrNeedsFullRestore if that history is incomplete, or
// if reading it would cost more than comparing every page.
func (r *Reader) ListChangedPages(ctx context.Context, after, through chain.Txid) (iter.Seq[uint32], error) {
	return r.listChangedPages(ctx, after, through, true)
}

// ListChangedPagesAtAnyCost is ListChangedPages for a caller that cannot compare every page instead.
func (r *Reader) ListChangedPagesAtAnyCost(ctx context.Context, after, through chain.Txid) (iter.Seq[uint32], error) {
	return r.listChangedPages(ctx, after, through, false)
}

func (r *Reader) listChangedPages(ctx context.Context, after, through chain.Txid, limitsCost bool) (iter.Seq[uint32], error) {
	if _, hasGap := r.Manifest().FindGap(after, through); hasGap {
		return nil, ErrNeedsFullRestore
	}
	var changed pageBitmap
	err := r.runWithReload(ctx, &damageSet{}, func(current *view) error {
		return current.addChangedPages(ctx, after, through, limitsCost, &changed)
	})
	if failure.IsDamage(err) {
		return nil, fmt.Errorf("%w: %s", ErrNeedsFullRestore, err.Error())
	} else if err != nil {
		return nil, r.describeError(fmt.Sprintf("list the pages of txids %d to %d", after+1, through), err)
	}
	return changed.visitPages, nil
}

func (v *view) addChangedPages(ctx context.Context, after, through chain.Txid, limitsCost bool, changed *pageBitmap) error {
	steps, err := v.listSteps(ctx, after, through)
	if err != nil {
		return err
	}
	databaseBytes := int64(v.manifest.Compacted.PageCount) * int64(v.manifest.PageSize)
	if limitsCost && estimateLogSize(steps) > max(databaseBytes, minListableBytes) {
		return ErrNeedsFullRestore
	}
	listPages := func(ctx context.Context, group stepGroup) ([]uint32, error) { return group.listPages(ctx, v.store) }
	window := parallel.Window[stepGroup]{Capacity: directoryReadConcurrency}
	for page, err := range parallel.Flatten(parallel.Map(ctx, parallel.FromSlice(groupSteps(steps)), window,
		listPages)) {
		if err != nil {
			return err
		}
		changed.addPage(page)
	}
	return nil
}

func (g *stepGroup) listPages(ctx context.Context, store objectstore.Store) ([]uint32, error) {
	if g.isLayer() {
		opened, err := g.openLayer(ctx, store)
		if err != nil {
			return nil, err
		}
		pages, err := opened.ListPages(ctx, store, g.firstTxid-1, g.lastTxid)
		return pages, g.wrapError(err)
	}
	var changed pageBitmap
	for record, err := range g.readRecords(ctx, store, nil) {
		if err != nil {
			return nil, err
		}
		for _, pagePatch := range record.Patches {
			changed.addPage(pagePatch.Page)
		}
	}
	return slices.Collect(changed.visitPages), nil
}

type pageBitmap []uint64

func (b *pageBitmap) addPage(page uint32) {
	if missingCount := int(page/64) + 1 - len(*b); missingCount > 0 {
		*b = append(*b, make([]uint64, missingCount)...)
	}
	(*b)[page/64] |= 1 << (page % 64)
}

func (b *pageBitmap) visitPages(visit func(uint32) bool) {
	for index, word := range *b {
		for ; word != 0; word &= word - 1 {
			if !visit(uint32(index*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

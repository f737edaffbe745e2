package localcopy

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// keepUndoPoints advances a standby through the undo points up to head that have no snapshot, and keeps each
// in a view as the owner does. Otherwise an in-place restore would leave its undo point on the owner's disk alone.
func keepUndoPoints(
	ctx context.Context, records replay, pages *pagestore.Store, current *manifest.Manifest, head chain.Position,
) error {
	if err := removeUploadedViews(pages, current); err != nil {
		return err
	}
	for _, generation := range current.Generations {
		isAhead := pages.Position().Txid <= generation.Base.Txid && generation.Base.Txid <= head.Txid
		hasView := slices.Contains(pages.SnapshotViewNames(), generation.ID)
		if !generation.StartsAtUndoPoint() || generation.Snapshot != nil || !isAhead || hasView {
			continue
		}
		if err := records.advancePages(ctx, pages, generation.Base); err != nil {
			return err
		}
		view, err := pages.CreateSnapshotView(ctx, generation.ID)
		if err != nil {
			return err
		}
		_ = view.Close() // cannot fail
	}
	return nil
}

// removeUploadedViews returns errStaleFiles for a view whose snapshot will never
// be uploaded. The files are then retired, and the collector proves or offers that state.
func removeUploadedViews(pages *pagestore.Store, current *manifest.Manifest) error {
	for _, name := range slices.DeleteFunc(pages.SnapshotViewNames(), current.IsSnapshotPending) {
		if generation := current.FindGeneration(name); generation == nil || !current.HasUsableSnapshot(*generation) {
			return fmt.Errorf("%w: they have the base of generation %s, which has no snapshot", errStaleFiles, name)
		}
		if err := pages.RemoveSnapshotView(name); err != nil {
			return err
		}
	}
	return nil
}

// HasOpenViews reports whether the files are open, and keep a state whose snapshot was pending at their last Advance.
func (c *Copy) HasOpenViews() bool {
	pages := c.getOpenPages()
	return pages != nil && len(pages.SnapshotViewNames()) > 0
}

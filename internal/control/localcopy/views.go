package localcopy

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// Promote records that this node owns the tenant of current, and collects the snapshot
// views that a crash left behind. It reports whether the files are closed, at head, and need no hydration.
func (c *Copy) Promote(
	ctx context.Context, current *manifest.Manifest, head chain.Position,
) (isComplete bool, err error) {
	err = errors.Join(c.CreateDirectory(), c.RemoveCreationMarker(), c.endStandby())
	if err != nil {
		return false, err
	}
	wasOpen := c.getOpenPages() != nil
	pages, err := c.openFiles()
	if err != nil {
		return false, nil //nolint:nilerr // Open replaces the files, or reports the error.
	}
	position, obsoleteViews := pages.Position(), slices.DeleteFunc(pages.SnapshotViewNames(), current.IsSnapshotPending)
	for _, name := range obsoleteViews {
		err = errors.Join(err, c.CollectView(ctx, pages, name))
	}
	if !wasOpen || current.IsDeleted() {
		c.Close()
	}
	if err != nil {
		slog.Warn("removing an obsolete snapshot view failed", "tenant", current.Name, "error", err)
	}
	return !wasOpen && position == head && (pages.IsHydrated() || current.IsShared()), nil
}

// CollectView removes the snapshot view name of pages. A view shares pages with the database file and
// cannot be renamed, so its proof comes first, and only a state that the store lacks is retired, as a clone.
func (c *Copy) CollectView(ctx context.Context, pages *pagestore.Store, name string) error {
	view, err := pages.OpenSnapshotView(name)
	if err != nil {
		return err
	}
	defer view.Close()
	if view.Position() != pages.Position() {
		err = c.options.Backups.ProveRedundant(ctx, c.id, view.Position())
		if err == nil {
			err = c.provePinnedTxid(ctx, state{position: view.Position()})
		}
	}
	if isMissingFromStore(err) || failure.CodeOf(err) == failure.NotBackedUp {
		err = c.retireView(ctx, view)
	}
	if err != nil && !errors.Is(err, pagestore.ErrDamaged) { // A damaged view is no copy.
		return err
	}
	return pages.RemoveSnapshotView(name)
}

func (c *Copy) retireView(ctx context.Context, view *pagestore.View) error {
	position := view.Position()
	return c.withStagingDirectory(position, view.PageSize(), func(files vfs.FS, directory string) error {
		path := filepath.Join(directory, stagedFileName)
		err := vfs.ReplaceFile(files, path, func(file vfs.File) error { return writeView(ctx, view, file) })
		if err != nil {
			return err
		}
		if _, err := pagestore.Install(ctx, c.options.FS, directory, path, position.Txid, position.Time); err != nil {
			return err
		}
		return c.retireDirectory(directory)
	})
}

package localcopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const (
	// minReplayLimit is the number of transactions that are always cheaper to replay than a restore.
	minReplayLimit = 20_000
	// sparseReplayLimit replaces it for sparse files, whose replay fetches one absent page at a time.
	sparseReplayLimit = 4
)

var errStaleFiles = errors.New("the local files are not a recent state of the chain")

// readerFunc returns a reader of the backup that includes a txid.
type readerFunc = func(context.Context, chain.Txid) (*restore.Reader, error)

// Role is this node's relation to a tenant whose copy it opens.
type Role struct {
	// Manifest makes the copy a standby if it names another node. It is nil while the tenant is being created.
	Manifest   *manifest.Manifest
	OpenReader readerFunc
	// NeedsEveryPage makes the call return only once the files are hydrated.
	NeedsEveryPage bool
	// IsDamaged states that the files have failed a check.
	IsDamaged bool
	// OnDamage, if not nil, is called in a new goroutine when the page store that Open returned must be rebuilt.
	OnDamage func(*pagestore.Store, error)
	// OnBackupDamage, if not nil, is called after the read of an absent page has met a damaged object.
	OnBackupDamage restore.DamageHandler
	// ListPeers, if not nil, returns the other nodes that may have the pages of a damaged backup.
	ListPeers func() []string
}

// NewRole returns the Role that the manifest of reader gives this node.
func NewRole(reader *restore.Reader) Role {
	return Role{
		Manifest:   reader.Manifest(),
		OpenReader: func(context.Context, chain.Txid) (*restore.Reader, error) { return reader, nil },
	}
}

// IsUnusable reports whether err states that files, or the backup, do not lead to a position.
func IsUnusable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, pagestore.ErrDamaged) || errors.Is(err, errStaleFiles) ||
		failure.IsDamage(err) || failure.CodeOf(err) == failure.PointExpired
}

// Open returns the owner's page store at exactly head, which the caller closes. See Advance.
func (c *Copy) Open(ctx context.Context, head chain.Position, role Role) (*pagestore.Store, error) {
	pages, err := c.Advance(ctx, head, role)
	if err == nil {
		c.handOverFiles(pages)
	}
	return pages, err
}

// Advance brings the files to exactly head, and keeps them open for the next call. It retires files that it cannot
// continue, once it has their replacement. That is sparse if the store allows it, and the caller then hydrates it.
func (c *Copy) Advance(ctx context.Context, head chain.Position, role Role) (_ *pagestore.Store, err error) {
	c.files.role.Store(&role)
	defer func() {
		if err != nil && ctx.Err() == nil { // A claim that interrupts a standby's replay continues it.
			c.Close()
		}
	}()
	if !role.IsDamaged {
		pages, err := c.continueFiles(ctx, head, role)
		if !IsUnusable(err) {
			return pages, err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("restoring a database whose local files cannot be continued", "tenant_id", c.id, "error", err)
		}
	}
	// Without the marker, nothing opens the files beside the readers of their states.
	if err := c.endStandby(); err != nil {
		return nil, err
	}
	c.Close()
	if err := c.installReplacement(ctx, head, role); err != nil {
		return nil, err
	}
	return c.continueFiles(ctx, head, role)
}

// continueFiles replays the files in place.
func (c *Copy) continueFiles(ctx context.Context, head chain.Position, role Role) (*pagestore.Store, error) {
	pages, err := c.openFiles()
	if err == nil {
		err = c.checkRole(role.Manifest, pages, head)
	}
	if err == nil && role.NeedsEveryPage {
		err = pages.Hydrate(ctx, nil)
	}
	if err != nil {
		return nil, err
	}
	records := replay{openReader: role.OpenReader, maxStoredCount: sparseReplayLimit}
	if pages.IsHydrated() {
		records.maxStoredCount = chain.Txid(max(head.PageCount, minReplayLimit))
	}
	if !c.disk.Collector.holdsLog(c.id) { // A retired log may have void records.
		records.log = c.getLog()
	}
	if role.Manifest != nil && c.IsStandby() {
		if err := keepUndoPoints(ctx, records, pages, role.Manifest, head); err != nil {
			return nil, err
		}
	}
	if err := records.advancePages(ctx, pages, head); err != nil {
		return nil, err
	}
	if role.Manifest != nil && role.Manifest.Owner.Stream.Node == c.options.Config.NodeID {
		c.keepRewindBase(ctx, pages, role.Manifest)
	}
	return pages, nil
}

// keepRewindBase creates the view from which the owner uploads the snapshot of a rewind, if pages is at its base.
// Without the view, that upload reads the rewind's target from the store.
func (c *Copy) keepRewindBase(ctx context.Context, pages *pagestore.Store, current *manifest.Manifest) {
	for _, generation := range current.Generations {
		if generation.Reason != manifest.ReasonRewind || !generation.IsPending() || generation.Base != pages.Position() {
			continue
		}
		if view, err := pages.CreateSnapshotView(ctx, generation.ID); err == nil {
			_ = view.Close() // cannot fail
		} else if !errors.Is(err, fs.ErrExist) {
			slog.Warn("the snapshot view of a rewind could not be created", "tenant_id", c.id, "error", err)
		}
	}
}

// checkRole returns errStaleFiles unless the state of pages may be overwritten on the way to head.
func (c *Copy) checkRole(current *manifest.Manifest, pages *pagestore.Store, head chain.Position) error {
	isAtHead := pages.Position() == head
	if current == nil {
		return nil
	}
	if rewind, ok := current.FindRewind(pages.Position().Txid, head.Txid); ok {
		return fmt.Errorf("%w: txid %d is a rewind", errStaleFiles, rewind.Base.Txid)
	}
	if current.Owner.Stream.Node == c.options.Config.NodeID && (isAtHead || isOwnersCheckpoint(current, pages)) {
		return nil
	}
	if _, err := c.options.FS.Stat(c.getPath(standbyMarker)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A claim that was lost may have replayed the log onto an earlier checkpoint, which another owner has overtaken.
	if isAtHead && pages.CheckpointedTxid() == head.Txid {
		// If a power loss removes the marker, the files are retired.
		return vfs.WriteFile(c.options.FS, c.getPath(standbyMarker), nil)
	}
	return fmt.Errorf("%w: at txid %d they were overtaken or rolled back", errStaleFiles, pages.Position().Txid)
}

// isOwnersCheckpoint reports whether the owner may have left pages as they are. It checkpoints before its ownership
// and each of its generations start, except for those of an accepted loss, which only renumber a state.
// It also checkpoints after an in-place restore, before which only a view may keep the undo state.
func isOwnersCheckpoint(current *manifest.Manifest, pages *pagestore.Store) bool {
	txid := pages.Position().Txid
	isLater := func(start chain.Position) bool {
		return start.Txid > txid &&
			!slices.ContainsFunc(current.Gaps, func(gap manifest.Gap) bool { return gap.Base == start })
	}
	return !isLater(current.Owner.Start) && !slices.ContainsFunc(current.Generations,
		func(generation manifest.Generation) bool {
			isUndoState := generation.StartsAtUndoPoint() && generation.Base.Txid == txid
			return isLater(generation.Base) ||
				(isUndoState && !slices.Contains(pages.SnapshotViewNames(), generation.ID))
		})
}

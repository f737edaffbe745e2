package localcopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// minReplayLimit is the number of transactions that are always cheaper to replay than a restore.
const minReplayLimit = 20_000

var errStaleFiles = errors.New("the local files are not a recent state of the chain")

// Role is this node's relation to a tenant whose copy it opens.
type Role struct {
	// Manifest makes the copy a standby if it names another node. It is nil while the tenant is being created.
	Manifest *manifest.Manifest
	// OpenReader returns a reader of the backup that includes the position to open.
	OpenReader func(context.Context) (*restore.Reader, error)
	// IsDamaged states that the files have failed a check.
	IsDamaged bool
	// OnDamage, if not nil, is called in a new goroutine when the returned page store detects damage.
	OnDamage func(*pagestore.Store, error)
}

// NewRole returns the Role that the manifest of reader gives this node.
func NewRole(reader *restore.Reader) Role {
	return Role{
		Manifest:   reader.Manifest(),
		OpenReader: func(context.Context) (*restore.Reader, error) { return reader, nil },
	}
}

// IsUnusable reports whether err states that files, or the backup, do not lead to a position.
func IsUnusable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, pagestore.ErrDamaged) || errors.Is(err, errStaleFiles) ||
		failure.IsDamage(err) || failure.CodeOf(err) == failure.PointExpired
}

// Open returns the page store at exactly head. It retires files that it cannot continue, once it has their replacement.
func (c *Copy) Open(ctx context.Context, head chain.Position, role Role) (*pagestore.Store, error) {
	if !role.IsDamaged {
		pages, err := c.continueFiles(ctx, head, role)
		if !IsUnusable(err) {
			return pages, err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("restoring a database whose local files cannot be continued", "tenant_id", c.id, "error", err)
		}
	}
	err := c.installFromBackup(ctx, head, role)
	if failure.IsDamage(err) {
		err = c.installFromLocalState(ctx, head, role, err)
	}
	if err != nil {
		return nil, err
	}
	return c.continueFiles(ctx, head, role)
}

// continueFiles replays the files in place.
func (c *Copy) continueFiles(ctx context.Context, head chain.Position, role Role) (*pagestore.Store, error) {
	var opened atomic.Pointer[pagestore.Store]
	pages, err := pagestore.Open(c.GetDirectory(), pagestore.Options{
		FS: c.options.FS, Log: c.getLog(), Budget: c.options.PageBudget, Disk: c.options.DiskSpace, Owner: c.ReadShare(),
		OnDamage: func(cause error) {
			if role.OnDamage != nil && opened.Load() != nil {
				role.OnDamage(opened.Load(), cause)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	if err = c.checkRole(role.Manifest, pages, head); err == nil {
		maxStoredCount := chain.Txid(max(head.PageCount, minReplayLimit))
		err = replay{c.getLog(), role.OpenReader, maxStoredCount}.advancePages(ctx, pages, head)
	}
	if err != nil {
		return nil, errors.Join(err, pages.Close())
	}
	opened.Store(pages)
	return pages, nil
}

// checkRole returns errStaleFiles unless files at checkpoint may be overwritten on the way to head.
func (c *Copy) checkRole(current *manifest.Manifest, pages *pagestore.Store, head chain.Position) error {
	checkpoint := pages.Position()
	isOwner := current == nil || current.Owner.Stream.Node == c.options.Config.NodeID
	if isOwner && (current == nil || checkpoint == head || isOwnersCheckpoint(current, pages)) {
		return nil
	}
	if _, err := c.options.FS.Stat(c.getPath(standbyMarker)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if checkpoint == head {
		// If a power loss removes the marker, the files are retired.
		return vfs.WriteFile(c.options.FS, c.getPath(standbyMarker), nil)
	}
	return fmt.Errorf("%w: at txid %d they were overtaken or rolled back", errStaleFiles, checkpoint.Txid)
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
			isUndoState := generation.Reason == manifest.ReasonRestore && generation.Base.Txid == txid
			return isLater(generation.Base) || (isUndoState && !slices.Contains(pages.SnapshotViewNames(), generation.ID))
		})
}

func (c *Copy) installFromBackup(ctx context.Context, head chain.Position, role Role) error {
	reader, err := role.OpenReader(ctx)
	if err != nil {
		return err
	}
	return c.withStagingDirectory(head, reader.Manifest().PageSize, func(files vfs.FS, directory string) error {
		path := filepath.Join(directory, stagedFileName)
		options := restore.Options{FS: files, IgnoreRetention: true, Budget: c.options.RestoreBudget}
		if _, err := reader.ToFile(ctx, chain.AtTxid(head.Txid), path, options); err != nil {
			return err
		}
		return c.InstallPosition(ctx, path, head)
	})
}

// stagedFileName is a plain SQLite file in a staging directory.
const stagedFileName = "staged.sqlite"

// withStagingDirectory calls build with a temporary directory, and files that have the space of a database at position.
func (c *Copy) withStagingDirectory(
	position chain.Position, pageSize int, build func(files vfs.FS, directory string) error,
) error {
	// A tenant or a point depends on this database, so it goes before forks and the growth of other tenants.
	files := resource.NewFS(c.options.FS, c.options.DiskSpace.NewReservation(c.ReadShare()), resource.High)
	defer files.Release()
	sizeBytes := int64(position.PageCount) * int64(pageSize+chain.ChecksumSize)
	if err := files.ResizeWithPriority(resource.High, sizeBytes); err != nil {
		return err
	}
	directory := c.newTemporaryPath()
	if err := c.options.FS.Mkdir(directory); err != nil {
		return err
	}
	defer func() { _ = c.options.FS.RemoveAll(directory) }() // The next start removes what remains.
	return build(files, directory)
}

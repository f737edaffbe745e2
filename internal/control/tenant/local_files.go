package tenant

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// minReplayLimit is the number of transactions that are always cheaper to replay than a restore.
const minReplayLimit = 20_000

var (
	errStaleFiles  = errors.New("the local files are not a recent state of the chain")
	errUniqueFiles = fmt.Errorf("%w, and the backup lacks their state", errStaleFiles)
)

// localFiles brings a tenant's directory to a position of its chain.
type localFiles struct {
	local      *localCopy
	openReader func(context.Context) (*restore.Reader, error)
	// current is the tenant's manifest, or nil while the tenant is being created.
	current *manifest.Manifest
	// onDamage, if not nil, is called when the returned page store detects damage.
	onDamage func(context.Context, *pagestore.Store, error) error
	// skipsProof allows a replay over the state of an earlier ownership without reading that state from the store.
	skipsProof bool
}

// open returns the page store at exactly head. With reuse, it keeps the existing
// files if replaying transactions on them reproduces head's checksum.
func (f localFiles) open(ctx context.Context, head chain.Position, reuse bool) (*pagestore.Store, error) {
	isUnique := false
	if reuse {
		pages, err := f.openExisting(ctx, head)
		isUnique = errors.Is(err, errUniqueFiles)
		if !needsRestore(err) {
			return pages, err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("restoring a database whose local files cannot be reused", "tenant_id", f.local.id, "error", err)
		}
	}
	reader, err := f.openReader(ctx)
	if err != nil {
		return nil, err
	}
	if err := f.replaceFromBackup(ctx, reader, head); isUnique && failure.IsDamage(err) {
		return f.replayWithoutProof(ctx, head, err)
	} else if err != nil {
		return nil, err
	}
	return f.openExisting(ctx, head)
}

// replayWithoutProof is the only way to the live database once a restore has failed with backupDamage.
// If the files are unusable too, it returns backupDamage, from which a verification records the loss.
func (f localFiles) replayWithoutProof(
	ctx context.Context, head chain.Position, backupDamage error,
) (*pagestore.Store, error) {
	if err := f.copyFilesBeforeGeneration(ctx, head); err != nil {
		return nil, err
	}
	f.skipsProof = true
	pages, err := f.openExisting(ctx, head)
	if !needsRestore(err) {
		return pages, err
	}
	slog.Warn("the local files cannot replace a damaged backup", "tenant_id", f.local.id, "error", err)
	return nil, backupDamage
}

// copyFilesBeforeGeneration copies the checkpoint to SalvagedDirectory if a generation starts between it and head.
// The replay may then pass an in-place restore, whose undo would have no other copy.
func (f localFiles) copyFilesBeforeGeneration(ctx context.Context, head chain.Position) error {
	pages, err := f.local.openPages()
	if needsRestore(err) {
		return nil
	} else if err != nil {
		return err
	}
	if f.current != nil && maySkipState(f.current, pages.Position().Txid, head.Txid) {
		err = f.local.copyCheckpoint(ctx, pages)
	}
	return errors.Join(err, pages.Close())
}

func needsRestore(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, pagestore.ErrDamaged) || errors.Is(err, errStaleFiles) ||
		failure.IsDamage(err) || failure.CodeOf(err) == failure.PointExpired
}

func (f localFiles) openExisting(ctx context.Context, head chain.Position) (*pagestore.Store, error) {
	var opened atomic.Pointer[pagestore.Store]
	onDamage := func(cause error) {
		if f.onDamage == nil || opened.Load() == nil {
			return
		}
		if err := f.onDamage(f.local.host.tasks.Context(), opened.Load(), cause); err != nil {
			slog.Error("rebuilding a damaged database failed", "tenant_id", f.local.id, "error", err)
		}
	}
	options := pagestore.Options{
		FS: f.local.host.FS, Log: f.local.getLog(), Budget: f.local.host.pageBudget, OnDamage: onDamage,
		Disk: f.local.host.Resources.Disk, Owner: f.local.readShare(),
	}
	pages, err := pagestore.Open(f.local.getDirectory(), options)
	if err != nil {
		return nil, err
	}
	if err = f.crossGaps(ctx, pages, head); err == nil {
		err = f.replay(ctx, pages, head)
	}
	if err == nil && pages.Position() != head {
		err = fmt.Errorf("%w: found %+v, expected %+v", errStaleFiles, pages.Position(), head)
	}
	if err != nil {
		return nil, errors.Join(err, pages.Close())
	}
	opened.Store(pages)
	return pages, nil
}

// replay applies the transactions up to head: from the local log as far as it has them, then from the backup.
func (f localFiles) replay(ctx context.Context, pages *pagestore.Store, head chain.Position) error {
	log := f.local.getLog()
	last, _ := log.ReadLastPosition(head.Txid)
	if records, ok := log.ReadRecords(pages.Position().Txid, last.Txid); ok {
		if !f.skipsProof && pages.Position().Txid < last.Txid {
			if err := f.checkCheckpoint(ctx, pages, last); err != nil {
				return err
			}
		}
		if err := pages.Replay(ctx, records); err != nil {
			slog.Warn("replaying the local log failed", "tenant_id", f.local.id, "error", err)
		}
	}
	after := pages.Position().Txid
	if after >= head.Txid {
		return nil
	}
	reader, err := f.openReader(ctx)
	if err != nil {
		return err
	}
	// The owner's own transactions overwrite its files like any commit. Older files may be a point's only copy.
	current := reader.Manifest()
	needsProof := !f.skipsProof && (after <= current.Owner.Start.Txid || maySkipState(current, after, head.Txid))
	if needsProof {
		// If the files are set aside, they include the log's records.
		if err := pages.Checkpoint(ctx); err != nil {
			return err
		}
	}
	if head.Txid-after > chain.Txid(max(head.PageCount, minReplayLimit)) {
		return fmt.Errorf("%w: found txid %d, expected %d", errStaleFiles, after, head.Txid)
	}
	if needsProof {
		if state, err := f.local.classifyPosition(ctx, pages.Position()); err != nil {
			return err
		} else if state == lifecycle.CopyUnique {
			return errUniqueFiles
		}
	}
	if err := pages.Replay(ctx, reader.ReadRecords(ctx, after, head.Txid)); err != nil {
		return err
	}
	// The log lacks these transactions, so without a checkpoint the disk would depend on the backup.
	return pages.Checkpoint(ctx)
}

// checkCheckpoint returns errUniqueFiles if the backup has last, the end of the log, but lacks the
// checkpoint of pages. If it lacks both, the checkpoint is copied to SalvagedDirectory.
// An owner checkpoints before it starts a generation, so only files that were rolled back, or that
// another owner has overtaken, cost a proof.
func (f localFiles) checkCheckpoint(ctx context.Context, pages *pagestore.Store, last chain.Position) error {
	checkpoint := pages.Position()
	if f.current == nil || !maySkipState(f.current, checkpoint.Txid, last.Txid) {
		return nil
	}
	if state, err := f.local.classifyPosition(ctx, checkpoint); err != nil || state != lifecycle.CopyUnique {
		return err
	}
	if state, err := f.local.classifyPosition(ctx, last); err != nil {
		return err
	} else if state == lifecycle.CopyUnique {
		return f.local.copyCheckpoint(ctx, pages)
	}
	return errUniqueFiles
}

// replaceFromBackup replaces the files only after head is restored and verified. Meanwhile
// it restores the state that they hold, to learn whether they are its only copy.
func (f localFiles) replaceFromBackup(ctx context.Context, reader *restore.Reader, head chain.Position) error {
	local := f.local
	var existing chain.Position
	var state lifecycle.LocalCopy
	// The tenant is unavailable without this file, so it goes before forks and the growth of other tenants.
	file := local.host.newTemporaryFile(local.readShare(), resource.High)
	defer file.remove()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		existing, state, err = local.compareWithBackup(groupCtx, head)
		return err
	})
	group.Go(func() (err error) {
		_, err = file.restorePosition(groupCtx, reader, head)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := local.removeViews(ctx); err != nil {
		return err
	}
	return local.notify(ctx, lifecycle.Event{Kind: lifecycle.ReplacementVerified, Copy: state}, handlers{
		lifecycle.SetAsideFiles: reportOutcome(func(context.Context) error { return local.setAsideFiles(existing.Txid) }),
		lifecycle.ReplaceFiles:  reportOutcome(func(ctx context.Context) error { return local.installFile(ctx, file.path, head) }),
	})
}

// compareWithBackup is classifyPosition for the files. The caller proves head in another way.
func (c *localCopy) compareWithBackup(ctx context.Context, head chain.Position) (chain.Position, lifecycle.LocalCopy, error) {
	pages, err := c.openPages()
	if needsRestore(err) {
		return chain.Position{}, lifecycle.CopyAbsent, nil
	} else if err != nil {
		return chain.Position{}, "", err
	}
	position := pages.Position()
	if err = pages.Close(); err != nil || position == head {
		return position, lifecycle.CopyPartial, err
	}
	state, err := c.classifyPosition(ctx, position)
	return position, state, err
}

// classifyPosition returns CopyUnique if position is retained and does not restore from the store.
func (c *localCopy) classifyPosition(ctx context.Context, position chain.Position) (lifecycle.LocalCopy, error) {
	err := c.host.Backups.ProveRedundant(ctx, c.id, position, nil)
	if code := failure.CodeOf(err); failure.IsDamage(err) || code == failure.Conflict || code == failure.NotBackedUp {
		return lifecycle.CopyUnique, nil
	}
	return lifecycle.CopyPartial, err
}

// installFile moves the database file at path, which must be at position, into the directory.
func (c *localCopy) installFile(ctx context.Context, path string, position chain.Position) error {
	installed, err := pagestore.Install(ctx, c.host.FS, c.getDirectory(), path, position.Txid, position.Time)
	if err == nil && installed != position {
		err = fmt.Errorf("%w: installed %+v, expected %+v", pagestore.ErrDamaged, installed, position)
	}
	return err
}

// copyFromBackup brings the files of a tenant that this node does not own yet to head.
// isStandby states that an earlier step of the same move has already done so.
func (c *localCopy) copyFromBackup(ctx context.Context, reader *restore.Reader, head chain.Position, isStandby bool) error {
	if err := c.dropVoidRecordsIfDetached(ctx, reader, head); err != nil {
		return err
	}
	files := localFiles{local: c, openReader: func(context.Context) (*restore.Reader, error) { return reader, nil }}
	files.current, files.skipsProof = reader.Manifest(), isStandby
	pages, err := files.open(ctx, head, true)
	if err != nil {
		return err
	}
	return errors.Join(pages.Checkpoint(ctx), pages.Close())
}

// dropVoidRecordsIfDetached skips an attached log: its records are confirmed, and its head must stay where the stream has it.
func (c *localCopy) dropVoidRecordsIfDetached(ctx context.Context, reader *restore.Reader, head chain.Position) error {
	if log := c.getLog(); log.IsAttached(log.OwnershipEpoch()) {
		return nil
	}
	return c.dropVoidRecords(ctx, reader, head)
}

// classifyCopy reports the result of copyFromBackup as an event.
func classifyCopy(err error, current *manifest.Manifest, head chain.Position) (lifecycle.Event, error) {
	if !failure.IsDamage(err) {
		return classifyError(err)
	}
	protection := convertProtection(current)
	if protection == lifecycle.Unrepairable && head.Txid > current.Hold.Txid {
		protection = lifecycle.Repairing // A commit after the frozen position shows that the owner has a database again.
	}
	return lifecycle.Event{Kind: lifecycle.BackupDamaged, Protection: protection}, err
}

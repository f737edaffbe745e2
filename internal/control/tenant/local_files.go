package tenant

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// minReplayLimit is the number of transactions that are always cheaper to replay than a restore.
const minReplayLimit = 20_000

var errStaleFiles = errors.New("the local files are not a recent state of the chain")

// localFiles brings a tenant's directory to a position of its chain.
type localFiles struct {
	manager    *Manager
	id         chain.TenantID
	openReader func(context.Context) (*restore.Reader, error)
	// onDamage, if not nil, is called when the returned page store detects damage.
	onDamage func(context.Context, *pagestore.Store, error) error
}

// open returns the page store at exactly head. With reuse, it keeps the existing
// files if replaying transactions on them reproduces head's checksum.
func (f localFiles) open(ctx context.Context, head chain.Position, reuse bool) (*pagestore.Store, error) {
	if reuse {
		pages, err := f.openExisting(ctx, head)
		if !needsRestore(err) {
			return pages, err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("restoring a database whose local files cannot be reused", "tenant_id", f.id, "error", err)
		}
	}
	reader, err := f.openReader(ctx)
	if err != nil {
		return nil, err
	}
	if err := f.manager.installFromBackup(ctx, f.id, reader, head); err != nil {
		return nil, err
	}
	return f.openExisting(ctx, head)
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
		if err := f.onDamage(f.manager.lifetime, opened.Load(), cause); err != nil {
			slog.Error("rebuilding a damaged database failed", "tenant_id", f.id, "error", err)
		}
	}
	options := pagestore.Options{FS: f.manager.FS, Log: f.manager.Log.OpenTenant(f.id), Budget: f.manager.budget, OnDamage: onDamage}
	pages, err := pagestore.Open(f.manager.getDirectory(f.id), options)
	if err != nil {
		return nil, err
	}
	if err = f.replay(ctx, pages, head); err == nil && pages.Position() != head {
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
	log := f.manager.Log.OpenTenant(f.id)
	last, _ := log.ReadLastPosition(head.Txid)
	if records, ok := log.ReadRecords(pages.Position().Txid, last.Txid); ok {
		if err := pages.Replay(ctx, records); err != nil {
			slog.Warn("replaying the local log failed", "tenant_id", f.id, "error", err)
		}
	}
	after := pages.Position().Txid
	if after >= head.Txid {
		return nil
	}
	if head.Txid-after > chain.Txid(max(head.PageCount, minReplayLimit)) {
		return fmt.Errorf("%w: found txid %d, expected %d", errStaleFiles, after, head.Txid)
	}
	reader, err := f.openReader(ctx)
	if err != nil {
		return err
	}
	if err := pages.Replay(ctx, reader.ReadRecords(ctx, after, head.Txid)); err != nil {
		return err
	}
	// The log lacks these transactions, so without a checkpoint the disk would depend on the backup.
	return pages.Checkpoint(ctx)
}

// installFromBackup replaces the files of id only after position is restored and verified.
func (m *Manager) installFromBackup(ctx context.Context, id chain.TenantID, reader *restore.Reader, position chain.Position) error {
	path, _, err := m.restoreToTemporaryFile(ctx, reader, position)
	if err != nil {
		return err
	}
	defer m.removeTemporaryFile(path)
	installed, err := pagestore.Install(ctx, m.FS, m.getDirectory(id), path, position.Txid, position.Time)
	if err == nil && installed != position {
		err = fmt.Errorf("%w: installed %+v, expected %+v", pagestore.ErrDamaged, installed, position)
	}
	return err
}

func (m *Manager) restoreToTemporaryFile(ctx context.Context, reader *restore.Reader, position chain.Position) (string, restore.Result, error) {
	if err := m.admission.checkDiskSpace(int64(position.PageCount) * int64(reader.Manifest().PageSize)); err != nil {
		return "", restore.Result{}, err
	}
	path := m.newTemporaryPath()
	result, err := reader.ToFile(ctx, chain.AtTxid(position.Txid), path, restore.Options{FS: m.FS, IgnoreRetention: true, Budget: m.restoreBudget})
	return path, result, err
}

// removeTemporaryFile ignores errors: the file may have been moved, and the next start removes what remains.
func (m *Manager) removeTemporaryFile(path string) { _ = m.FS.Remove(path) }

// copyFromBackup brings the files of a tenant that this node does not own yet to head.
func (m *Manager) copyFromBackup(ctx context.Context, reader *restore.Reader, head chain.Position) error {
	id := reader.Manifest().Tenant
	m.dropVoidRecords(ctx, reader, head)
	files := localFiles{manager: m, id: id, openReader: func(context.Context) (*restore.Reader, error) { return reader, nil }}
	pages, err := files.open(ctx, head, true)
	if err != nil {
		return err
	}
	return errors.Join(pages.Checkpoint(ctx), pages.Close())
}

// dropVoidRecords keeps only the local records that belong to the chain ending at head.
func (m *Manager) dropVoidRecords(ctx context.Context, reader *restore.Reader, head chain.Position) {
	log := m.Log.OpenTenant(reader.Manifest().Tenant)
	if last, ok := log.ReadLastPosition(head.Txid); ok && last.Txid < head.Txid {
		if position, err := reader.Resolve(ctx, chain.AtTxid(last.Txid)); err == nil {
			head = position
		}
	}
	log.TruncateAt(head)
}

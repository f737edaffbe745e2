package tenant

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/pagestore"
)

// source implements backup.Source.
type source struct{ *Tenant }

func (s source) CreateSnapshotView(ctx context.Context, generationID string) (backup.View, error) {
	return s.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) {
		return pages.CreateSnapshotView(ctx, generationID)
	})
}

func (s source) OpenSnapshotView(ctx context.Context, generationID string) (backup.View, error) {
	return s.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) { return pages.OpenSnapshotView(generationID) })
}

func (s source) RemoveSnapshotView(generationID string) error {
	return s.withPages(s.manager.lifetime, func(pages *pagestore.Store) error { return pages.RemoveSnapshotView(generationID) })
}

func (s source) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	return s.log.ReadRecords(after, through)
}

// ReleaseLog takes effect once maintenance has checkpointed through.
func (s source) ReleaseLog(through chain.Txid) { s.releasableTxid.Store(uint64(through)) }

func (s source) Directory() string { return s.manager.getDirectory(s.id) }

func (s source) VerifyLocal(ctx context.Context) error {
	return s.withPages(ctx, func(pages *pagestore.Store) error {
		err := pages.Verify(ctx)
		if errors.Is(err, pagestore.ErrDamaged) {
			return s.rebuildDatabase(ctx, pages, err)
		}
		return err
	})
}

func (s source) OnOwnershipLost() { s.manager.removeTenant(s.Tenant) }

func (s source) OnExpired() { s.manager.removeTenant(s.Tenant) }

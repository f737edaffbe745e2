package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

// The database may be the last intact copy of the state that an in-place restore replaces. So that state is
// read from the store first: a recent one while writers go on, and the commits since then under the write lock.

// proofCacheBytes is the capacity of the private block cache of proveSharedFork.
const proofCacheBytes = 256 << 20

var errPageDiffers = errors.New("a page differs from the backup")

// proveRecentState sets r.provedTxid. It repairs a damaged backup from the database.
func (r *restoration) proveRecentState(ctx context.Context, pages *pagestore.Store) error {
	if r.tenant.getBackup().Manifest().IsShared() {
		err := r.proveSharedFork(ctx, pages)
		if !failure.IsDamage(err) && !errors.Is(err, restore.ErrNeedsFullRestore) && !errors.Is(err, errPageDiffers) {
			return err
		}
	}
	err := r.provePosition(ctx, pages.Position())
	if latest := pages.Position(); failure.IsDamage(err) && latest.Txid > r.provedTxid {
		// A repair starts at the latest commit, so it leaves an earlier position lost.
		return r.provePosition(ctx, latest)
	}
	return err
}

func (r *restoration) provePosition(ctx context.Context, position chain.Position) error {
	r.provedTxid = position.Txid
	if err := r.publishThrough(ctx, position.Txid); err != nil {
		return err
	}
	return r.tenant.getBackup().ProveRestorable(ctx, position)
}

// proveSharedFork reads the pages that the fork has ever changed, and those that the restore replaces.
// The others are its source's and stay as they are, so the fork need not read its whole database.
func (r *restoration) proveSharedFork(ctx context.Context, pages *pagestore.Store) error {
	current := pages.BeginRead()
	defer current.Close()
	position := current.Position()
	r.provedTxid = position.Txid
	if err := r.coverLog(ctx, position.Txid); err != nil {
		return err
	}
	reader := r.tenant.getBackup().NewReader()
	changedPages, err := reader.ListChangedPagesAtAnyCost(ctx, reader.Manifest().OldestBase().Txid, position.Txid)
	if err != nil {
		return err
	}
	// A cached block is no evidence that its object is intact.
	stored, err := restoreTarget{r.tenant, reader, position}.openStoredPages(ctx, blockcache.New(proofCacheBytes))
	if err != nil {
		return err
	}
	defer stored.Close()
	candidates := slices.AppendSeq(r.replacement.ListReplacedPages(), changedPages)
	return current.VisitDifferences(ctx, stored, slices.Values(candidates), func(page uint32, _ []byte) error {
		return fmt.Errorf("%w: page %d at txid %d", errPageDiffers, page, position.Txid)
	})
}

// proveLaterCommits extends the proof from r.provedTxid to undoTxid. The caller holds the write lock.
func (r *restoration) proveLaterCommits(ctx context.Context, undoTxid chain.Txid) error {
	if undoTxid > r.provedTxid {
		if err := r.coverLog(ctx, undoTxid); err != nil {
			return err
		}
	}
	if lost, isLost := r.tenant.getBackup().Manifest().FindLostRange(undoTxid); isLost {
		return failure.Errorf(failure.Unavailable, "tenant %q is unchanged, because its undo point, txid %d, awaits the repair of %s",
			r.tenant.name, undoTxid, lost.Key)
	}
	return nil
}

// coverLog returns once segments that have just been read hold the local log through txid, so that no restore needs a pack.
func (r *restoration) coverLog(ctx context.Context, txid chain.Txid) error {
	if err := r.publishThrough(ctx, txid); err != nil {
		return err
	}
	return r.tenant.getBackup().CoverLog(ctx, txid)
}

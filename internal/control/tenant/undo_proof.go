package tenant

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

const (
	// proofCacheBytes is the capacity of the private block cache of proveSharedFork.
	proofCacheBytes = 256 << 20
	// standbyTimeout is how long a restore relies on the standby alone, before and under the write lock.
	standbyTimeout = time.Second
)

var (
	errPageDiffers   = errors.New("a page differs from the backup")
	errStandbyFailed = errors.New("its standby did not confirm the undo point")
)

// undoProof finds a second copy of the state that an in-place restore replaces, since the database may be the last
// intact one. That copy is the standby's or the store's. It covers a recent state while writers go on, and the
// commits since then under the write lock.
type undoProof struct {
	tenant *Tenant
	// usesStandby is cleared if the standby fails.
	usesStandby bool
	// provedTxid is the recent state.
	provedTxid chain.Txid
}

// startsUndoGeneration is false for a tenant that cannot upload a snapshot: its views would fill the disk.
func (t *Tenant) startsUndoGeneration() bool {
	return !t.getBackup().Manifest().IsShared() && !t.executor.hydration.lacksDiskSpace()
}

// proveRecentState repairs a damaged backup from the database. listReplacedPages waits for the restore's target.
func (p *undoProof) proveRecentState(ctx context.Context, pages *pagestore.Store, listReplacedPages func() ([]uint32, error)) error {
	t := p.tenant
	// A standby keeps an undo point only for its generation.
	p.usesStandby = p.usesStandby && t.getBackup().Manifest().Standby != "" && t.startsUndoGeneration() && t.getBackup().GetStatus().Protected
	if !p.usesStandby {
		return p.proveInStore(ctx, pages, listReplacedPages)
	}
	position := pages.Position()
	if err := t.publishThrough(ctx, position.Txid); err != nil {
		return err
	}
	// A standby may be far behind, so the store is read too unless it answers soon. The first success ends the other.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	standbyAnswered := make(chan struct{})
	waitForStandby := parallel.Start(func() (isHeld bool, _ error) {
		if isHeld = p.holdOnStandby(ctx, position); isHeld {
			cancel()
		}
		close(standbyAnswered)
		return isHeld, nil
	})
	select {
	case <-standbyAnswered:
	case <-time.After(standbyTimeout):
	}
	err := ctx.Err()
	if err == nil {
		err = p.proveInStore(ctx, pages, listReplacedPages)
	}
	cancel()
	if p.usesStandby, _ = waitForStandby(); p.usesStandby {
		return nil
	}
	return err
}

func (p *undoProof) proveInStore(ctx context.Context, pages *pagestore.Store, listReplacedPages func() ([]uint32, error)) error {
	t := p.tenant
	if t.getBackup().Manifest().IsShared() {
		err := p.proveSharedFork(ctx, pages, listReplacedPages)
		if failure.IsDamage(err) || failure.CodeOf(err) == failure.NotBackedUp || errors.Is(err, restore.ErrNeedsFullRestore) {
			// Segments from the log replace a damaged pack, without the snapshot that ends the sharing.
			if err = t.getBackup().CoverLog(ctx, p.provedTxid); err == nil {
				err = p.proveSharedFork(ctx, pages, listReplacedPages)
			}
		}
		if !failure.IsDamage(err) && failure.CodeOf(err) != failure.NotBackedUp &&
			!errors.Is(err, restore.ErrNeedsFullRestore) && !errors.Is(err, errPageDiffers) {
			return err
		}
	}
	err := p.provePosition(ctx, pages.Position())
	if latest := pages.Position(); failure.IsDamage(err) && latest.Txid > p.provedTxid {
		// A repair starts at the latest commit, so it leaves an earlier position lost.
		return p.provePosition(ctx, latest)
	}
	return err
}

func (p *undoProof) holdOnStandby(ctx context.Context, position chain.Position) (isHeld bool) {
	err := p.tenant.host.transfers.HoldOnStandby(ctx, transferSource{p.tenant}, position)
	if err != nil {
		slog.Info("an in-place restore cannot use the standby", "tenant", p.tenant.name, "error", err)
	}
	return err == nil
}

func (p *undoProof) provePosition(ctx context.Context, position chain.Position) error {
	p.provedTxid = position.Txid
	if err := p.tenant.publishThrough(ctx, position.Txid); err != nil {
		return err
	}
	return p.tenant.getBackup().ProveUndoPoint(ctx, position)
}

// proveSharedFork reads the pages that the fork has ever changed, and those that the restore replaces.
// The others are its source's and stay as they are, so the fork need not read its whole database.
func (p *undoProof) proveSharedFork(ctx context.Context, pages *pagestore.Store, listReplacedPages func() ([]uint32, error)) error {
	current := pages.BeginRead()
	defer current.Close()
	position := current.Position()
	p.provedTxid = position.Txid
	if err := p.tenant.publishThrough(ctx, position.Txid); err != nil {
		return err
	}
	// The owner's reader knows packs that a restore may not find.
	reader, err := restore.Open(ctx, p.tenant.host.Store, p.tenant.id)
	if err != nil {
		return err
	}
	changedPages, err := reader.ListChangedPagesAtAnyCost(ctx, reader.Manifest().OldestBase().Txid, position.Txid)
	if err != nil {
		return err
	}
	// A cached block is no evidence that its object is intact.
	stored, err := restoreTarget{p.tenant, reader, position}.openStoredPages(ctx, blockcache.New(proofCacheBytes))
	if err != nil {
		return err
	}
	defer stored.Close()
	refuseDifference := func(page uint32, _ []byte) error {
		return fmt.Errorf("%w: page %d at txid %d", errPageDiffers, page, position.Txid)
	}
	if err := current.VisitDifferences(ctx, stored, changedPages, refuseDifference); err != nil {
		return err
	}
	replacedPages, err := listReplacedPages()
	if err != nil {
		return err
	}
	return current.VisitDifferences(ctx, stored, slices.Values(replacedPages), refuseDifference)
}

// proveLaterCommits publishes undo, and extends the proof to it. The caller holds the write lock.
// If isProved is false, the caller needs backup.Tenant.CoverLog.
func (p *undoProof) proveLaterCommits(ctx context.Context, undo chain.Position) (isProved bool, _ error) {
	if err := p.tenant.publishThrough(ctx, undo.Txid); err != nil {
		return false, err
	}
	if p.usesStandby {
		ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
		defer cancel()
		if !p.holdOnStandby(ctx, undo) {
			return false, failure.Errorf(failure.Unavailable, "tenant %q is unchanged, because %w", p.tenant.name, errStandbyFailed)
		}
	}
	if p.usesStandby || undo.Txid == p.provedTxid {
		return true, nil
	}
	return p.tenant.getBackup().ProveRecords(ctx, p.provedTxid, undo)
}

func (p *undoProof) checkNotLost(undoTxid chain.Txid) error {
	if lost, isLost := p.tenant.getBackup().Manifest().FindLostRange(undoTxid); isLost {
		return failure.Errorf(failure.Unavailable, "tenant %q is unchanged, because its undo point, txid %d, awaits the repair of %s",
			p.tenant.name, undoTxid, lost.Key)
	}
	return nil
}

func (t *Tenant) publishThrough(ctx context.Context, txid chain.Txid) error {
	if head, _ := t.getBackup().StoredHead(); head.Txid >= txid {
		return nil
	}
	return t.publishTail(ctx)
}

package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const (
	// hydrationShare gives all hydrations together one tenant's share of the cores.
	hydrationShare resource.Owner = "hydration"

	maxHydrationRetryDelay = 30 * time.Second
	// forkHydrationDelay keeps a hydration of minDelayedBytes or more from
	// competing with its fork's creation and first statements.
	forkHydrationDelay = 2 * time.Second
	minDelayedBytes    = 32 << 20
)

// hydration fills the sparse files of one tenant or standby in the background.
type hydration struct {
	executor *executor
	// damage is the error of the last attempt, if no copy had a page that the backup has lost.
	damage atomic.Pointer[error]
	// diskRefusal is the error of the last attempt, if the node refused it the disk space.
	diskRefusal atomic.Pointer[error]
	// attemptCount counts the attempts that have started, and damagedAttempt is the number of the last that met damage.
	attemptCount, damagedAttempt atomic.Uint64
	// forkTime is nil unless this node has created the tenant as a sparse fork.
	forkTime atomic.Pointer[time.Time]

	mutex contextutil.Mutex
	// wakeup is nil unless the hydration is running.
	wakeup       contextutil.Signal
	attemptEnded contextutil.Broadcast
	// peers are the nodes that keep a retired copy until the hydration ends.
	peers []string
}

// isNeeded is false for a shared fork, which stays sparse, and for an expired tenant.
func (h *hydration) isNeeded() bool {
	if h.executor.local.IsHydrated() {
		return false
	}
	tenant := h.executor.getTenant()
	if tenant == nil {
		return h.executor.local.IsStandby()
	}
	return tenant.getBackup() != nil && !tenant.getBackup().Manifest().IsShared() && !tenant.getBackup().Manifest().IsTombstone()
}

// StartIfNeeded starts the hydration, or ends the delay before its next attempt. It returns nil if none is needed.
func (h *hydration) StartIfNeeded() (attemptEnded <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case !h.isNeeded():
		return nil
	case h.wakeup == nil:
		wakeup := contextutil.NewSignal()
		h.wakeup = wakeup
		h.executor.host.tasks.Go(func(ctx context.Context) { h.runAttempts(ctx, wakeup) })
	default:
		h.wakeup.Notify()
	}
	return h.attemptEnded.GetChannel()
}

func (h *hydration) runAttempts(ctx context.Context, wakeup contextutil.Signal) {
	if forkTime := h.forkTime.Load(); forkTime != nil && h.executor.local.MeasureAbsentPages() >= minDelayedBytes {
		contextutil.Sleep(ctx, forkHydrationDelay-time.Since(*forkTime))
	}
	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxHydrationRetryDelay
	for h.runAttempt(ctx) && contextutil.Sleep(ctx, action.RetryInterval) {
		select {
		case <-wakeup:
		case <-time.After(delays.NextBackOff()):
		case <-ctx.Done():
		}
	}
}

func (h *hydration) runAttempt(ctx context.Context) (isStillNeeded bool) {
	attempt, isStandby := h.attemptCount.Add(1), func() bool { return h.executor.getTenant() == nil }
	err := h.executor.host.hydrations.RunHydration(ctx, h.executor.local.MeasureAbsentPages(), isStandby, h.hydratePages)
	var previousDamage, diskRefusal *error
	if action.IsDiskRefusal(err) {
		diskRefusal = &err
	}
	h.diskRefusal.Store(diskRefusal)
	if failure.IsDamage(err) {
		previousDamage = h.damage.Swap(&err)
		h.damagedAttempt.Store(attempt)
	} else if err == nil {
		previousDamage = h.damage.Swap(nil)
	}
	if tenant := h.executor.getTenant(); tenant != nil && tenant.getBackup() != nil {
		if failure.IsDamage(err) && previousDamage == nil {
			tenant.getBackup().ReportRebuildFailure(err)
		} else if err == nil && (previousDamage != nil || tenant.getProtection() == lifecycle.Unrepairable) {
			tenant.getBackup().RequestVerification() // The database can now repair its backup.
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.attemptEnded.NotifyAll(); !h.isNeeded() || ctx.Err() != nil {
		h.wakeup, h.peers = nil, nil
		return false
	}
	// An attempt can read the tombstone before its write has ended. The attempt after that write is the last.
	if !errors.Is(err, restore.ErrTenantExpired) {
		slog.Warn("hydration failed and is retried", "tenant_id", h.executor.id, "error", err)
	}
	return true
}

func (h *hydration) hydratePages(ctx context.Context) error {
	shared, local := h.executor.host, h.executor.local
	cpuShare := shared.Scheduler.OpenGroup(hydrationShare)
	defer cpuShare.Close()
	tenant := h.executor.getTenant()
	acquireCPU := func(ctx context.Context) (func(), error) {
		if tenant != nil && tenant.getBackup() != nil && tenant.getBackup().Manifest().IsShared() {
			return nil, context.Canceled // The fork was deleted, and stays sparse.
		}
		return cpuShare.AcquireSlot(ctx)
	}
	recordSpace := func() {
		if tenant != nil && tenant.getBackup() != nil {
			shared.storedSpace.recordTenant(tenant)
		}
	}
	hydrate := func(pages *pagestore.Store) error { return local.Hydrate(ctx, pages, acquireCPU, recordSpace) }
	if tenant != nil {
		return tenant.database.withPages(ctx, hydrate)
	}
	pages, err := local.OpenStandby()
	if err != nil {
		return err
	}
	return hydrate(pages)
}

// GetDamage returns nil unless the files lack a page that neither the backup nor another copy provides.
func (h *hydration) GetDamage() error {
	if damage := h.damage.Load(); damage != nil && !h.executor.local.IsHydrated() {
		return *damage
	}
	return nil
}

// lacksDiskSpace reports whether the files stay sparse until the node has more space.
func (h *hydration) lacksDiskSpace() bool {
	return h.diskRefusal.Load() != nil && !h.executor.local.IsHydrated()
}

// confirmDamage is GetDamage after another attempt, because a repair may have replaced the damaged object.
func (h *hydration) confirmDamage(ctx context.Context) error {
	if h.GetDamage() == nil {
		return nil
	}
	return cmp.Or(h.waitUntilDone(ctx), h.GetDamage())
}

// waitUntilDone returns the damage of an attempt that starts after the call. It also returns a lack of
// disk space, which can last while the caller holds a worker or a lock. It outlasts other errors.
func (h *hydration) waitUntilDone(ctx context.Context) error {
	earlierCount := h.attemptCount.Load()
	for attemptEnded := h.StartIfNeeded(); attemptEnded != nil; attemptEnded = h.StartIfNeeded() {
		if !contextutil.WaitForEvent(ctx, attemptEnded) {
			return failure.Errorf(failure.NotBackedUp, "node %s has not hydrated tenant %s yet: %w",
				h.executor.host.Config.NodeID, h.executor.id, ctx.Err())
		}
		if damage := h.GetDamage(); damage != nil && h.damagedAttempt.Load() > earlierCount {
			return damage
		}
		if refusal := h.diskRefusal.Load(); refusal != nil {
			return fmt.Errorf("%w: %w", generation.ErrNoHydrationSpace, *refusal)
		}
	}
	return nil
}

func (h *hydration) AddPeer(node string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if node != h.executor.host.Config.NodeID && !slices.Contains(h.peers, node) && !h.executor.local.IsHydrated() {
		h.peers = append(h.peers, node)
	}
}

// listPeers returns the nodes that may have a copy of the tenant.
func (h *hydration) listPeers() (nodes []string) {
	if tenant := h.executor.getTenant(); tenant != nil && tenant.getBackup() != nil {
		if standby := tenant.getBackup().Manifest().Standby; standby != "" {
			nodes = append(nodes, standby)
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return append(nodes, h.peers...)
}

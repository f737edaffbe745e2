package mirror

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	// dispatchInterval gathers the attempts that share one read of the target's indexes.
	dispatchInterval = 500 * time.Millisecond
	retryInterval    = 2 * time.Second
	// A listing finds only the changes that no pack has announced. Its interval is at
	// least listingIntervalFactor times its duration, which grows with the number of tenants.
	minListingInterval    = time.Minute
	listingIntervalFactor = 10
)

// Follow keeps the target current until ctx ends or it returns ErrEnded. It outlasts
// outages of either store and a frozen source. A tenant with a long copy delays no other.
func (m *Mirror) Follow(ctx context.Context) error {
	if m.isSourceMirror {
		return failure.Errorf(failure.InvalidRequest, "the source is itself a mirror, which announces no changes; copy it with --once")
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, follow := range []func(context.Context){m.followListings, m.followTenants, m.followScrubs, m.followAgentRecords, m.followAuditLog} {
		workers.Go(func() { follow(ctx) })
	}
	return m.followStreams(ctx, &workers)
}

func (m *Mirror) followListings(ctx context.Context) {
	for isFull := true; ; {
		delay := retryInterval
		if err := m.listChanges(ctx, isFull); err == nil {
			isFull, delay = false, time.Until(m.listingDueAt) // No other goroutine writes it.
		} else if ctx.Err() == nil {
			slog.Warn("the mirror cannot look for changes, and tries again", "error", err)
		}
		if err := m.deleteCopiedPacks(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("the mirror cannot delete what an aborted move has copied, and tries again", "error", err)
		}
		if !contextutil.Sleep(ctx, delay) {
			return
		}
	}
}

func (m *Mirror) followTenants(ctx context.Context) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	slots := semaphore.NewWeighted(tenantConcurrency)
	for contextutil.Sleep(ctx, dispatchInterval) {
		now := time.Now()
		for _, previous := range m.startAttempts(func(status *tenantStatus) bool { return status.isDue(now) }) {
			attempts.Go(func() {
				if slots.Acquire(ctx, 1) == nil {
					defer slots.Release(1)
					_ = m.syncTenant(ctx, previous) // followStreams meets the same error.
					m.logChange(ctx, previous)
				}
			})
		}
	}
}

// logChange logs a problem once, and not at each attempt.
func (m *Mirror) logChange(ctx context.Context, previous TenantReport) {
	m.mutex.Lock()
	status, current := m.statuses[previous.ID], previous
	if status != nil {
		current = status.TenantReport
	}
	m.mutex.Unlock()
	logger := slog.With("tenant", current.Name, "tenant_id", current.ID)
	if len(current.Branches) > len(previous.Branches) {
		logger.Error("the source has lost points of a tenant, which the mirror keeps as branches", "branches", current.Branches)
	}
	if current.State != previous.State && current.State != StateCurrent && current.State != StateWaiting && ctx.Err() == nil {
		logger.Error("a tenant is not mirrored", "state", current.State, "error", current.Message)
	}
}

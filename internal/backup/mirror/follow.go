package mirror

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	listingInterval  = 2 * time.Second
	fullPassInterval = time.Hour
)

// Follow keeps the target current until ctx ends or it returns ErrEnded. It outlasts outages of either store and
// a frozen source. A tenant with a long copy delays no other: each listing starts the tenants that are not running.
func (m *Mirror) Follow(ctx context.Context) error {
	if m.isSourceMirror {
		return failure.Errorf(failure.InvalidRequest, "the source is itself a mirror, which announces no changes; copy it with --once")
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts.Go(func() { m.followStreams(ctx) })
	attempts.Go(func() { m.followScrubs(ctx) })
	slots := semaphore.NewWeighted(tenantConcurrency)
	for lastFullPass := (time.Time{}); ; {
		isFull := time.Since(lastFullPass) >= fullPassInterval
		ids, err := m.listDueTenants(ctx, isFull)
		switch {
		case errors.Is(err, ErrEnded):
			return err
		case err != nil && ctx.Err() == nil:
			slog.Warn("the mirror cannot look for changes, and tries again", "error", err)
		case isFull:
			lastFullPass = time.Now()
		}
		for _, id := range ids {
			previous := m.markRunning(id)
			attempts.Go(func() {
				if slots.Acquire(ctx, 1) == nil {
					defer slots.Release(1)
					_ = m.syncTenant(ctx, id) // The next listing meets the same error.
					m.logChange(ctx, previous)
				}
			})
		}
		if !contextutil.Sleep(ctx, listingInterval) {
			return nil
		}
	}
}

func (m *Mirror) markRunning(id chain.TenantID) TenantReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.statuses[id].isRunning = true
	return m.statuses[id].TenantReport
}

// logChange logs a problem once, and not at each attempt.
func (m *Mirror) logChange(ctx context.Context, previous TenantReport) {
	m.mutex.Lock()
	current := m.statuses[previous.ID].TenantReport
	m.mutex.Unlock()
	logger := slog.With("tenant", current.Name, "tenant_id", current.ID)
	if len(current.Branches) > len(previous.Branches) {
		logger.Error("the source has lost points of a tenant, which the mirror keeps as branches", "branches", current.Branches)
	}
	if current.State != previous.State && current.State != StateCurrent && current.State != StateWaiting && ctx.Err() == nil {
		logger.Error("a tenant is not mirrored", "state", current.State, "error", current.Message)
	}
}

package tenant

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/lifecycle"
)

const (
	maintenanceInterval   = 200 * time.Millisecond
	checkpointConcurrency = 8
	maintenanceRetryDelay = 5 * time.Second
)

// maintenance frees the log space, memory and disk space that served tenants no longer need.
type maintenance struct {
	host        *host
	checkpoints *semaphore.Weighted
	// openings replaces checkpoints for a release that opens its database, and so may wait for the closing of another.
	openings *semaphore.Weighted
	// running has a *Tenant key while that tenant is maintained.
	running sync.Map
}

func newMaintenance(shared *host) *maintenance {
	return &maintenance{
		host: shared, checkpoints: semaphore.NewWeighted(checkpointConcurrency), openings: semaphore.NewWeighted(checkpointConcurrency),
	}
}

func (m *maintenance) maintainTenants(ctx context.Context) {
	defer m.host.storedSpace.releaseAll()
	for range task.Repeat(ctx, "tenant maintenance", maintenanceInterval) {
		if m.host.writes.MeasureSpace(); m.host.writes.ShouldReduceLog() {
			m.host.Backups.ReduceLog()
		}
		m.host.storedSpace.releaseUnloaded()
		for _, tenant := range m.host.registry.listTenants() {
			m.host.storedSpace.recordTenant(tenant)
			if !needsMaintenance(tenant) {
				continue
			}
			if _, isRunning := m.running.LoadOrStore(tenant, nil); !isRunning {
				m.host.tasks.Go(func(ctx context.Context) { m.maintainTenant(ctx, tenant) })
			}
		}
	}
}

func needsMaintenance(tenant *Tenant) bool {
	hasAbortedParts := tenant.database.isOpen() && tenant.log.HasUnfinishedParts()
	isIdle := tenant.database.isOpen() && tenant.database.isIdle(tenant.host.selectIdleTimeout())
	return hasReleasableLog(tenant) || isIdle || hasAbortedParts || eviction{tenant}.isDue() || tenant.mayDeletionBeDue()
}

func hasReleasableLog(tenant *Tenant) bool {
	return tenant.retention.hasCoveredRecords() && tenant.getProtection() == lifecycle.Protected
}

func (m *maintenance) maintainTenant(ctx context.Context, tenant *Tenant) {
	defer m.running.Delete(tenant)
	var err error
	// A queued tenant could not close a database that a request has opened meanwhile, so it tries in the next round instead.
	if hasReleasableLog(tenant) && tenant.retention.mayOpenDatabase() && m.openings.TryAcquire(1) {
		err = tenant.retention.releaseCoveredRecords(ctx, tenant.getProtection)
		m.openings.Release(1)
	}
	if m.checkpoints.Acquire(ctx, 1) != nil {
		return
	}
	if err == nil && hasReleasableLog(tenant) && !tenant.retention.mayOpenDatabase() {
		err = tenant.retention.releaseCoveredRecords(ctx, tenant.getProtection)
	}
	err = errors.Join(err, tenant.retention.closeIdleDatabase(ctx, m.host.selectIdleTimeout()))
	m.checkpoints.Release(1)
	err = errors.Join(err, tenant.retention.voidAbortedParts(ctx), eviction{tenant}.evictIfDue(ctx), tenant.deleteIfDue(ctx))
	if err != nil && tenant.requests.getClosedError() == nil && contextutil.Sleep(ctx, maintenanceRetryDelay) {
		slog.Warn("tenant maintenance failed and is retried", "tenant", tenant.name, "error", err)
	}
}

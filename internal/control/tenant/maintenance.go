package tenant

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/lifecycle"
)

const (
	maintenanceInterval   = 200 * time.Millisecond
	checkpointConcurrency = 8
	maintenanceRetryDelay = 5 * time.Second
	// maxExpiryCheckDelay bounds how late a fork is deleted after a step of the clock.
	maxExpiryCheckDelay = 10 * time.Second
)

// maintenance frees the log space, memory and disk space that served tenants no longer need.
type maintenance struct {
	host        *host
	checkpoints *semaphore.Weighted
	// openings replaces checkpoints for a release that opens its database, and so may wait for the closing of another.
	openings *semaphore.Weighted
	// running has a *Tenant key while that tenant is maintained.
	running sync.Map
	// pending has the tenants of the next round: those that have changed, and those whose database is open.
	pending *changeSet
	// expiryTimers has a timer for each fork that expires and whose database is closed.
	expiryTimers map[chain.TenantID]*time.Timer
}

func newMaintenance(shared *host) *maintenance {
	return &maintenance{
		host: shared, checkpoints: semaphore.NewWeighted(checkpointConcurrency), openings: semaphore.NewWeighted(checkpointConcurrency),
		pending: &shared.registry.changes.maintenance, expiryTimers: map[chain.TenantID]*time.Timer{},
	}
}

func (m *maintenance) maintainTenants(ctx context.Context) {
	defer m.host.storedSpace.releaseAll()
	for range task.Repeat(ctx, "tenant maintenance", maintenanceInterval) {
		if m.host.writes.MeasureSpace(); m.host.writes.ShouldReduceLog() {
			m.host.Backups.ReduceLog()
		}
		if m.host.writes.IsDiskSpaceLow() { // Any deleted tenant may now have to give up its files.
			for _, tenant := range m.host.registry.listTenants() {
				m.pending.addTenant(tenant.id)
			}
		}
		for _, id := range m.pending.takeTenants() {
			m.visitTenant(id)
		}
	}
	for _, timer := range m.expiryTimers {
		timer.Stop()
	}
}

// visitTenant starts the maintenance that the tenant id needs, and schedules the next visit unless only a change can need one.
func (m *maintenance) visitTenant(id chain.TenantID) {
	m.host.storedSpace.releaseIfUnloaded(id)
	if timer := m.expiryTimers[id]; timer != nil {
		timer.Stop()
		delete(m.expiryTimers, id)
	}
	tenant := m.host.registry.findByID(id)
	if tenant == nil {
		return
	}
	if tenant.database.isOpen() {
		m.pending.addTenant(id)
	} else if remainder, isExpiring := tenant.getBackup().MeasureLifetimeRemainder(); isExpiring {
		m.expiryTimers[id] = time.AfterFunc(min(remainder, maxExpiryCheckDelay), func() { m.pending.addTenant(id) })
	}
	m.host.storedSpace.recordTenant(tenant)
	tenant.scheduleDormancy()
	if !needsMaintenance(tenant) {
		return
	}
	if _, isRunning := m.running.LoadOrStore(tenant, nil); !isRunning {
		m.host.tasks.Go(func(ctx context.Context) { m.maintainTenant(ctx, tenant) })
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
	defer m.pending.addTenant(tenant.id)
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

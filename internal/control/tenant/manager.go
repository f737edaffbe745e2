// Package tenant hosts the tenants of one node incarnation. It joins each tenant's
// SQLite engine, page store, log and backup, and performs the actions of package lifecycle.
package tenant

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/control/packcache"
	"bilberry.dev/bilberry/internal/control/placement"
	"bilberry.dev/bilberry/internal/control/routing"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const loadConcurrency = 64

// Options holds the parts of a node that its tenants share.
type Options struct {
	// Resources is the account of the node, which outlives the Manager.
	Resources resource.Account
	// Scheduler, if not nil, shares the cores among the tenants' statements.
	Scheduler *timeslice.Scheduler

	Config     *config.Config
	Clock      clock.Clock
	FS         vfs.FS
	Store      objectstore.Store
	BlockCache *blockcache.Cache
	Packs      *packcache.Cache
	Membership *cluster.Membership
	Router     *routing.Router
	Placement  *placement.Policy
	Reassigner *failover.Reassigner
	Leader     *replication.Leader
	Log        *nodelog.Log
	Stream     *stream.Writer
	Backups    *backup.Service
	Usage      *usage.Meter
	// KnownVersions is what the data directory has recorded. It is not modified.
	KnownVersions ManifestVersions
	// SaveVersions records Manager.ListManifestVersions in the data directory now, unless its disk fails.
	SaveVersions func()
	// RecreateManifest replaces a lost manifest with last, a version of an earlier epoch, unless there may have been a later owner.
	RecreateManifest func(ctx context.Context, last *catalog.Verified) error
	// IsStoreHealthy reports whether recent requests to Store have succeeded.
	IsStoreHealthy func() bool
	// MeasureSyncLatency times an fsync in data_dir.
	MeasureSyncLatency func() time.Duration
	// CountWaitingRequests returns the number of SQL requests to tenantName that wait for a CPU.
	CountWaitingRequests func(tenantName string) int
	// OnNewFileError is called when the local file system fails the creation of a tenant.
	OnNewFileError func()
}

// Manager holds the tenants of one stream epoch.
type Manager struct {
	host   *host
	loaded atomic.Bool
}

// Start returns a Manager that loads the stream's tenants in the background. previous is the closed Manager of the last epoch, or nil.
func Start(ctx context.Context, options Options, previous *Manager) *Manager {
	shared := newHost(ctx, options)
	shared.inherited.entries = collectManifests(previous)
	manager := &Manager{host: shared}
	shared.tasks.Go(manager.loadAll)
	shared.tasks.Go(newMaintenance(shared).maintainTenants)
	shared.tasks.Go(shared.reclaimLog)
	shared.tasks.Go(shared.auditDormantTenants)
	shared.transfers.Start()
	return manager
}

// Close interrupts all requests and background work, and closes every tenant's files.
func (m *Manager) Close() {
	m.host.tasks.Cancel()
	m.closeTenants()
	m.host.tasks.Close()
	m.closeTenants() // A task may have loaded one.
	m.host.Membership.Directory.ReleaseAll()
}

func (m *Manager) closeTenants() {
	for _, executor := range m.host.registry.listExecutors() {
		if tenant := executor.getTenant(); tenant != nil {
			tenant.close(action.ErrStopped)
		}
		executor.local.Close()
	}
}

// FindByName returns the served tenant that holds name, or nil.
func (m *Manager) FindByName(name string) *Tenant { return m.host.registry.findByName(name) }

// ListTenants returns the served tenants, deleted ones included.
func (m *Manager) ListTenants() []*Tenant { return m.host.registry.listTenants() }

// Load returns the tenant id, or failure.NotOwner if its manifest names another node.
func (m *Manager) Load(ctx context.Context, id chain.TenantID) (*Tenant, error) {
	tenant, err := m.host.loadTenant(ctx, id)
	if err == nil {
		tenant.dormancy.recordUse() // Every request to a deleted tenant passes here.
	}
	return tenant, err
}

// ListUnprovedPaths returns the retired copies that hold a state or commits that no backup has.
func (m *Manager) ListUnprovedPaths() ([]string, error) {
	return m.host.copies.Collector.ListUnprovedPaths()
}

// loadAll reconciles every tenant that the stream, the log or the disk mentions.
func (m *Manager) loadAll(ctx context.Context) {
	m.reconcileTenants(ctx, maps.Keys(m.listCandidates()))
	m.loaded.Store(true)
	for id := range m.host.KnownVersions {
		m.host.registry.changes.versions.addTenant(id)
	}
	if len(m.host.Stream.Index().Losses) == 0 {
		return
	}
	// A lost log may have held the only entry by which a tenant joined the stream.
	owned, err := backoff.Retry(ctx, func() ([]chain.TenantID, error) {
		return ownership.ListStreamTenants(ctx, m.host.Store, m.host.Stream.ID())
	}, backoff.WithMaxElapsedTime(0))
	if err == nil {
		m.reconcileTenants(ctx, slices.Values(owned))
	}
}

func (m *Manager) reconcileTenants(ctx context.Context, ids iter.Seq[chain.TenantID]) {
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for id := range ids {
		group.Go(func() error { return m.host.ReconcileTenant(ctx, id) })
	}
	_ = group.Wait() // The lifecycle retries each failure, and reports it then.
}

func (m *Manager) listCandidates() map[chain.TenantID]bool {
	candidates := map[chain.TenantID]bool{}
	for id := range m.host.Stream.Index().Tenants {
		candidates[id] = true
	}
	for _, id := range m.host.Log.ListTenants() {
		candidates[id] = true
	}
	stored, err := m.host.copies.ListTenants()
	if err != nil {
		slog.Warn("listing the tenant directories failed", "error", err)
	}
	for _, id := range stored {
		candidates[id] = true
	}
	return candidates
}

// Stats holds the gauges and counters of a Manager.
type Stats struct {
	// Loaded is true once every tenant of the stream has been tried.
	Loaded bool
	// Full is true while writers are throttled for lack of log or disk space.
	Full bool
	// Load is the tenant count, with arriving tenants, plus one for each 64 KiB/s of log.
	Load, TenantCount              int
	LogBytes, DiskFreeBytes        int64
	WritesThrottled, WritesRefused uint64
}

// Stats returns the current gauges and counters.
func (m *Manager) Stats() Stats {
	space := m.host.writes.GetStats()
	hostedCount, namedCount := m.host.registry.countTenants()
	return Stats{
		Loaded:          m.loaded.Load(),
		Full:            space.IsFull,
		Load:            hostedCount + int(space.LogBytesPerSecond)>>16,
		TenantCount:     namedCount,
		LogBytes:        space.LogBytes,
		DiskFreeBytes:   space.DiskFreeBytes,
		WritesThrottled: space.ThrottledCount,
		WritesRefused:   space.RefusedCount,
	}
}

// Package tenant hosts the tenants of one node incarnation. It joins each
// tenant's SQLite engine, page store, log and backup, and changes its owner.
package tenant

import (
	"context"
	"crypto/rand"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Subdirectories of data_dir.
const (
	TenantsDirectory   = "tenants"
	TemporaryDirectory = "tmp"
)

const (
	dirtyMemoryLimit      = 512 << 20
	checkpointConcurrency = 8
	recoveryConcurrency   = 8
)

var errStopped = failure.Errorf(failure.Unavailable, "the node is stopping or recovering its log")

// Options holds the parts of a node that its tenants share.
type Options struct {
	Config     *config.Config
	Clock      clock.Clock
	FS         vfs.FS
	Store      objectstore.Store
	Membership *cluster.Membership
	Router     *cluster.Router
	Leader     *replication.Leader
	Log        *nodelog.Log
	Stream     *stream.Writer
	Backups    *backup.Service
}

// Manager holds the tenants of one stream epoch.
type Manager struct {
	Options
	lifetime      context.Context
	cancel        context.CancelFunc
	tasks         sync.WaitGroup
	budget        *pagestore.Budget
	heapBudget    *engine.HeapBudget
	restoreBudget *restore.Budget
	checkpoints   *semaphore.Weighted
	recoveries    *semaphore.Weighted
	admission     admission
	loaded        atomic.Bool
	cleanups      sync.Map // chain.TenantID to the token of its latest scheduleCleanup

	mutex  sync.RWMutex
	byID   map[chain.TenantID]*Tenant
	byName map[string]*Tenant // without deleted tenants, whose names may have been reused
	// locks has an entry while a tenant is created, loaded, copied or removed.
	locks map[chain.TenantID]chan struct{}
}

// Start returns a Manager that loads the stream's tenants in the background.
func Start(ctx context.Context, options Options) *Manager {
	manager := &Manager{
		Options:       options,
		budget:        pagestore.NewBudget(dirtyMemoryLimit),
		heapBudget:    engine.NewHeapBudget(engine.Limits{MemoryBytes: options.Config.SQLMemoryLimit}),
		restoreBudget: restore.NewBudget(),
		checkpoints:   semaphore.NewWeighted(checkpointConcurrency),
		recoveries:    semaphore.NewWeighted(recoveryConcurrency),
		admission:     admission{files: options.FS, config: options.Config, log: options.Log},
		byID:          map[chain.TenantID]*Tenant{},
		byName:        map[string]*Tenant{},
		locks:         map[chain.TenantID]chan struct{}{},
	}
	manager.lifetime, manager.cancel = context.WithCancel(ctx)
	manager.admission.measure()
	manager.startTask(manager.loadAll)
	manager.startTask(manager.runMaintenance)
	manager.startTask(manager.runLogReclamation)
	return manager
}

// Close interrupts all requests and background work, and closes every tenant's files.
func (m *Manager) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.closeTenants()
	m.tasks.Wait()
	m.closeTenants() // A task may have added one.
}

func (m *Manager) closeTenants() {
	for _, tenant := range m.ListTenants() {
		tenant.close(errStopped)
	}
}

// beginTask makes Close wait for a call of m.tasks.Done. It returns false once Close has started.
func (m *Manager) beginTask() bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.lifetime.Err() == nil {
		m.tasks.Add(1)
		return true
	}
	return false
}

func (m *Manager) startTask(task func(context.Context)) {
	if m.beginTask() {
		go func() {
			defer m.tasks.Done()
			task(m.lifetime)
		}()
	}
}

// withTenantLock runs change as the only user of the files and log of id, other than its Tenant.
func (m *Manager) withTenantLock(ctx context.Context, id chain.TenantID, change func(context.Context) error) error {
	if !m.beginTask() {
		return errStopped
	}
	defer m.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.lifetime, cancel)()
	for held := m.tryLock(id); held != nil; held = m.tryLock(id) {
		select {
		case <-held:
		case <-ctx.Done():
			return failure.Errorf(failure.Unavailable, "tenant %s is being loaded: %w", id, ctx.Err())
		}
	}
	defer m.unlock(id)
	return markTransient(change(ctx))
}

// tryLock returns nil if it took the lock of id, or else a channel that its holder closes.
func (m *Manager) tryLock(id chain.TenantID) <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	held := m.locks[id]
	if held == nil {
		m.locks[id] = make(chan struct{})
	}
	return held
}

func (m *Manager) unlock(id chain.TenantID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.locks[id])
	delete(m.locks, id)
}

// FindByName returns the loaded tenant of name, or nil if there is none or it is deleted.
func (m *Manager) FindByName(name string) *Tenant {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.byName[name]
}

func (m *Manager) findByID(id chain.TenantID) *Tenant {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.byID[id]
}

// ListTenants returns the loaded tenants, deleted ones included.
func (m *Manager) ListTenants() []*Tenant {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.AppendSeq(make([]*Tenant, 0, len(m.byID)), maps.Values(m.byID))
}

// indexTenant adds or removes tenant in byID and byName.
func (m *Manager) indexTenant(tenant *Tenant, owned bool) {
	named := owned && !tenant.Deleted()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if owned {
		m.byID[tenant.id] = tenant
	} else {
		delete(m.byID, tenant.id)
	}
	if named {
		m.byName[tenant.name] = tenant
	} else if m.byName[tenant.name] == tenant {
		delete(m.byName, tenant.name)
	}
}

func (m *Manager) getDirectory(id chain.TenantID) string {
	return filepath.Join(m.Config.DataDir, TenantsDirectory, id.String())
}

func (m *Manager) newTemporaryPath() string {
	return filepath.Join(m.Config.DataDir, TemporaryDirectory, rand.Text()+".sqlite")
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
	space := m.admission.latest.Load()
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return Stats{
		Loaded:          m.loaded.Load(),
		Full:            m.admission.computeUtilization(space) >= throttleThreshold,
		Load:            len(m.byID) + len(m.locks) + int(space.logBytesPerSecond)>>16,
		TenantCount:     len(m.byName),
		LogBytes:        space.Bytes,
		DiskFreeBytes:   space.diskFreeBytes,
		WritesThrottled: m.admission.throttledCount.Load(),
		WritesRefused:   m.admission.refusedCount.Load(),
	}
}

// Package backup runs the backup of every tenant that a node owns: generations
// and snapshots, compaction, retention, verification and repair.
//
// Every manifest change goes through Tenant.Update. Jobs read immutable inputs,
// upload their output, and then propose a change that checks its inputs again.
package backup

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Service runs the backup jobs of one node incarnation.
type Service struct {
	options Options
	budget  *scheduler.Budget
	// store is options.Store under the bandwidth budget. Manifest changes bypass it.
	store  objectstore.Store
	jobs   [jobKindCount]job
	queues [jobKindCount]queuePair
	// composePatches is nil unless a test injects a wrong merge.
	composePatches func(dst, first, second []byte, pageSize int) ([]byte, error)

	mutex     sync.Mutex
	isRunning bool
	tenants   map[chain.TenantID]*Tenant
	stats     Stats
}

// Stats holds the counters and gauges of a Service.
type Stats struct {
	SnapshotCount                    int64
	CompactionCount, CompactionBytes int64
	ManifestWriteCount               int64
	// VerificationCount counts completed restore verifications, and RepairCount the checks that found damage.
	VerificationCount, RepairCount int64
	DamagedObjectCount             int64
	FailedJobCount                 int64
	WaitingJobCount                int
}

// NewService returns a Service. Background jobs run only during Run.
func NewService(options Options) *Service {
	options = options.applyDefaults()
	budget := scheduler.NewBudget(options.Workers, options.BytesPerSecond)
	service := &Service{
		options: options, budget: budget, store: budget.LimitStore(options.Store),
		jobs: defineJobs(), tenants: map[chain.TenantID]*Tenant{},
	}
	for kind, definition := range service.jobs {
		service.queues[kind] = newQueuePair(definition, options.Workers)
	}
	return service
}

// Run schedules jobs and audits the stream index until ctx ends. Then it closes every tenant and returns nil.
func (s *Service) Run(ctx context.Context) error {
	s.setRunning(true)
	for _, tenant := range s.listTenants() {
		tenant.wakePlanner(0)
	}
	for contextutil.Sleep(ctx, s.options.getAuditPeriod()) {
		if err := s.options.Stream.HealIndex(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("stream index audit failed", "error", err)
		}
	}
	s.setRunning(false)
	var closing sync.WaitGroup
	for _, tenant := range s.listTenants() {
		closing.Go(tenant.Close)
	}
	closing.Wait()
	return nil
}

// NotifyPublished is the stream writer's OnPublished callback. It does not block.
func (s *Service) NotifyPublished(id chain.TenantID) {
	s.mutex.Lock()
	tenant := s.tenants[id]
	s.mutex.Unlock()
	if tenant != nil {
		tenant.wakePlanner(min(minPeriod, s.options.CompactionInterval/2))
	}
}

// ReduceLog compacts every published tail now, because the node log is near its limit.
func (s *Service) ReduceLog() {
	for _, tenant := range s.listTenants() {
		if byteCount, _ := s.options.Stream.Uncompacted(tenant.id); byteCount > 0 {
			tenant.requestJob(jobCompactTail)
		}
	}
}

// Stats returns the current counters and gauges.
func (s *Service) Stats() Stats {
	s.mutex.Lock()
	stats := s.stats
	s.mutex.Unlock()
	for _, pair := range s.queues {
		for _, queue := range []*scheduler.Queue{pair.small, pair.large} {
			_, waiting := queue.CountJobs()
			stats.WaitingJobCount += waiting
		}
	}
	return stats
}

func (s *Service) updateStats(update func(*Stats)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.stats)
}

func (s *Service) setRunning(isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = isRunning
}

func (s *Service) acceptsJobs() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isRunning
}

func (s *Service) listTenants() []*Tenant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.tenants))
}

func (s *Service) addTenant(tenant *Tenant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tenants[tenant.id] = tenant
}

func (s *Service) removeTenant(tenant *Tenant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tenants[tenant.id] == tenant {
		delete(s.tenants, tenant.id)
	}
}

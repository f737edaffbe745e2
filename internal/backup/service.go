// Package backup runs the backup of every tenant that a node owns: generations
// and snapshots, compaction, retention, verification and repair.
//
// A Tenant only connects the subpackages and admits requests to them:
//
//   - scheduler decides when a job runs, and resources holds what jobs share;
//   - commit orders the changes of the manifest, and published says how far the backup reaches;
//   - compaction writes segments, generation writes snapshots, and pins serves forks;
//   - release and retention discard local log and stored objects, after reading what replaced them;
//   - verify and scrub find damage, and repair removes or records it.
package backup

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Service runs the backup jobs of one node incarnation.
type Service struct {
	options    Options
	resources  *resources.Node
	pool       *scheduler.Pool
	compaction compaction.Settings
	schedule   repair.Schedule
	indexLost  contextutil.Signal

	mutex   sync.Mutex
	tenants map[chain.TenantID]*Tenant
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
	budget := scheduler.NewBudget(options.Workers, options.BytesPerSecond, options.CPUShare)
	return &Service{
		options: options,
		resources: &resources.Node{
			Store: options.Store, DataStore: budget.LimitStore(options.Store), Budget: budget, FS: options.FS,
			Clock: options.Clock, FindCutoff: options.FindCutoff, PieceStore: cmp.Or(options.PieceStore, options.Store),
			FindLifetimeCutoff: options.FindLifetimeCutoff, ListStreamRanges: options.Stream.ListUncertainTimes,
			OnVerification: options.OnVerification, FormatGate: options.FormatGate,
		},
		pool: scheduler.NewPool(options.Workers), compaction: options.buildCompactionSettings(), schedule: options.buildSchedule(),
		tenants: map[chain.TenantID]*Tenant{}, indexLost: contextutil.NewSignal(),
	}
}

// Run schedules jobs and audits the stream index until ctx ends. Then it closes every tenant and returns nil.
func (s *Service) Run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { s.watchForFurtherLoss(ctx) })
	s.pool.SetRunner(task.GetRunner(ctx))
	s.pool.SetRunning(true)
	for _, tenant := range s.listTenants() {
		tenant.planner.Wake(0)
	}
	for range task.Repeat(ctx, "index audit", min(cmp.Or(s.options.IndexAuditInterval, s.schedule.Audit), s.schedule.Audit)) {
		if err := s.options.Stream.HealIndex(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("stream index audit failed", "error", err)
		}
	}
	s.pool.SetRunning(false)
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
		tenant.planner.Wake(min(scheduler.MinPeriod, s.options.CompactionInterval/2))
	}
}

// FindManifest returns the last committed manifest of id, or nil unless this node owns that tenant.
func (s *Service) FindManifest(id chain.TenantID) *manifest.Manifest {
	s.mutex.Lock()
	tenant := s.tenants[id]
	s.mutex.Unlock()
	if tenant == nil {
		return nil
	}
	return tenant.Manifest()
}

// NotifyIndexLost is the stream writer's OnIndexLost callback. Whatever destroyed the index may have destroyed
// other objects, so each tenant is unprotected until its own are checked. It does not block.
func (s *Service) NotifyIndexLost() {
	s.indexLost.Notify()
	for _, tenant := range s.listTenants() {
		tenant.withdrawProtection()
	}
}

// CountUnprotectedTenants returns the number of tenants whose latest commit is not known to be restorable.
func (s *Service) CountUnprotectedTenants() (count int) {
	for _, tenant := range s.listTenants() {
		if !tenant.GetStatus().Protected && !tenant.Manifest().IsDeleted() {
			count++
		}
	}
	return count
}

// ReduceLog compacts every published tail now, because the node log is near its limit.
func (s *Service) ReduceLog() {
	for _, tenant := range s.listTenants() {
		if byteCount, _ := s.options.Stream.Uncompacted(tenant.resources.ID); byteCount > 0 {
			tenant.planner.Request(jobCompactTail)
		}
	}
}

// Stats returns the current counters and gauges.
func (s *Service) Stats() Stats {
	counters := &s.resources.Counters
	return Stats{
		SnapshotCount: counters.Snapshots.Load(), ManifestWriteCount: counters.ManifestWrites.Load(),
		CompactionCount: counters.Compactions.Load(), CompactionBytes: counters.CompactionBytes.Load(),
		VerificationCount: counters.Verifications.Load(), RepairCount: counters.Repairs.Load(),
		DamagedObjectCount: counters.DamagedObjects.Load(), FailedJobCount: counters.FailedJobs.Load(),
		WaitingJobCount: s.pool.CountWaitingJobs(),
	}
}

func (s *Service) listTenants() []*Tenant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.tenants))
}

func (s *Service) addTenant(tenant *Tenant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tenants[tenant.resources.ID] = tenant
}

func (s *Service) removeTenant(tenant *Tenant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tenants[tenant.resources.ID] == tenant {
		delete(s.tenants, tenant.resources.ID)
	}
}

package backup

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// backgroundChunkConcurrency bounds a background snapshot or restore to 8 chunks of 8 MiB.
const backgroundChunkConcurrency = 8

// Tenant is the backup of one owned tenant. While idle it has one timer and no goroutine.
type Tenant struct {
	service     *Service
	id          chain.TenantID
	source      Source
	stream      chain.StreamID
	incarnation manifest.Incarnation
	// lifetime ends at Close or when the ownership ends, and cancels every job.
	lifetime   context.Context
	cancelJobs context.CancelFunc
	activeWork sync.WaitGroup
	current    atomic.Pointer[catalog.Versioned]
	// unresolved is a manifest whose compare-and-swap failed but may still take effect.
	unresolved atomic.Pointer[manifest.Manifest]
	commitLock *semaphore.Weighted
	jobLocks   [lockCount]*semaphore.Weighted
	// requestedPins has a *manifest.Pin key for each running call of Pin.
	requestedPins sync.Map
	// hasRestoreDamage is set from ReportRestoreDamage until the next Verify completes.
	hasRestoreDamage atomic.Bool
	// startedCheckCount counts the checks that Verify has started. verificationLock guards lastCheck.
	startedCheckCount atomic.Uint64
	lastCheck         completedCheck

	mutex     sync.Mutex
	jobStates [jobKindCount]jobState
	timer     *time.Timer
	// timerDeadline is zero while the timer is not armed.
	timerDeadline time.Time
	position      publishedPosition
}

// Adopt takes over a tenant whose healed manifest names this node's stream. It does no I/O.
func (s *Service) Adopt(current *catalog.Versioned, source Source) *Tenant {
	m := current.Manifest
	tenant := &Tenant{
		service: s, id: m.Tenant, source: source, stream: m.Owner.Stream,
		incarnation: manifest.Incarnation{OwnershipEpoch: m.Owner.Epoch, StreamEpoch: s.options.Stream.Epoch()},
		commitLock:  semaphore.NewWeighted(1),
	}
	tenant.lifetime, tenant.cancelJobs = context.WithCancel(context.Background())
	for index := range tenant.jobLocks {
		tenant.jobLocks[index] = semaphore.NewWeighted(1)
	}
	for kind := range tenant.jobStates {
		tenant.jobStates[kind].lastRun = s.options.Clock.Now()
	}
	s.addTenant(tenant)
	tenant.installManifest(current)
	tenant.RetryRepair()
	return tenant
}

// Manifest returns the last committed manifest. Callers must not modify it.
func (t *Tenant) Manifest() *manifest.Manifest { return t.current.Load().Manifest }

func (t *Tenant) newLogger() *slog.Logger {
	return slog.With("tenant", t.Manifest().Name, "tenant_id", t.id)
}

// NewReader returns a reader of everything published so far, without a store request.
func (t *Tenant) NewReader() *restore.Reader {
	// The tail is taken first: the stream drops pieces only after the manifest covers them.
	tail := t.service.options.Stream.Tail(t.id)
	if !tail.Found || tail.OwnershipEpoch != t.incarnation.OwnershipEpoch {
		return restore.NewReader(t.service.options.Store, t.Manifest(), nil)
	}
	m := t.Manifest()
	if !t.ownsManifest(m) {
		return restore.NewReader(t.service.options.Store, m, nil)
	}
	return restore.NewReader(t.service.options.Store, m, &tail)
}

// Close cancels the tenant's jobs and explicit requests and waits for them. Update still works afterwards.
func (t *Tenant) Close() {
	t.mutex.Lock()
	t.cancelJobs()
	if t.timer != nil {
		t.timer.Stop()
	}
	t.mutex.Unlock()
	t.activeWork.Wait()
	t.service.removeTenant(t)
}

// createScratchDirectory returns the directory for snapshot progress and spill files.
func (t *Tenant) createScratchDirectory() (string, error) {
	directory := filepath.Join(t.source.Directory(), "backup")
	return directory, vfs.MkdirAll(t.service.options.FS, directory)
}

func (t *Tenant) buildRestoreOptions(ctx context.Context) (restore.Options, error) {
	directory, err := t.createScratchDirectory()
	return restore.Options{
		Concurrency: getChunkConcurrency(ctx), Throttle: t.service.budget.AcquireCPU,
		IgnoreRetention: true, FS: t.service.options.FS, TempDirectory: directory,
	}, err
}

// getChunkConcurrency returns zero, which selects the higher default, for explicit requests.
func getChunkConcurrency(ctx context.Context) int {
	if isExplicit(ctx) {
		return 0
	}
	return backgroundChunkConcurrency
}

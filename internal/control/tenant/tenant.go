package tenant

import (
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// publicationTimeout is how long a request waits for its point to be published while the stream makes no progress.
const publicationTimeout = 5 * time.Second

// Tenant is a tenant that this node owns, from its load to its unload.
type Tenant struct {
	host     *host
	executor *executor
	id       chain.TenantID
	name     string
	log      *nodelog.TenantLog
	// share is the owner of the tenant's reservations.
	share resource.Owner
	// deletionLogLimit is zero unless the tenant has deleted data since its writes were refused.
	deletionLogLimit atomic.Int64
	// backup is set before the tenant serves a request, but its jobs may start earlier.
	backup atomic.Pointer[backup.Tenant]
	// backupSet is closed once backup is set.
	backupSet chan struct{}
	feed      atomic.Pointer[follow.Feed]

	requests  *requestGate
	database  *database
	retention *logRetention
	dormancy  dormancyTimer
	usage     *usage.Account

	restores, rebalancing taskExclusion
	restoreRecords        restoreRecords
	// settingsLock orders deletions and changes of settings. commitLock is held from the check of a commit's limits to its end.
	settingsLock, commitLock contextutil.Mutex

	// inheritanceLock orders the calls of inheritLimits. hasStartedInheritance is set by startInheritance.
	inheritanceLock       contextutil.Mutex
	hasStartedInheritance atomic.Bool

	// hasHeldName is set once the name is known to have referred to the tenant, which that of a refused creation never did.
	hasHeldName atomic.Bool
	// completionEnded is nil unless startCompletion has been called.
	completionEnded atomic.Pointer[chan struct{}]
	// hasLoadBound is set once storeLoadBound has succeeded.
	hasLoadBound atomic.Bool
	// previousDeletedAt is the chain.Time that the latest undeletion removed from the manifest.
	previousDeletedAt atomic.Int64
}

// newTenant returns the Tenant that owner runs from now on.
func newTenant(owner *executor, name string) *Tenant {
	tenant := &Tenant{
		host: owner.host, executor: owner, id: owner.id, name: name, log: owner.local.getLog(),
		requests: &requestGate{name: name}, share: owner.local.ReadShare(), backupSet: make(chan struct{}),
	}
	tenant.database = &database{executor: owner, name: name, share: tenant.share, getBackup: tenant.getBackup}
	tenant.retention = &logRetention{executor: owner, log: tenant.log, database: tenant.database}
	tenant.usage = owner.host.Usage.OpenAccount(&usageSubject{tenant: tenant})
	tenant.usage.MarkChanged()
	owner.setTenant(tenant)
	return tenant
}

// ID returns the tenant's id.
func (t *Tenant) ID() chain.TenantID { return t.id }

func (t *Tenant) getBackup() *backup.Tenant { return t.backup.Load() }

func (t *Tenant) setBackup(tenantBackup *backup.Tenant) {
	t.backup.Store(tenantBackup)
	close(t.backupSet)
}

// waitForBackup is for the backup's jobs, which start before Service.Adopt or Service.Create has returned.
func (t *Tenant) waitForBackup(ctx context.Context) error {
	if t.getBackup() != nil {
		return nil
	}
	select {
	case <-t.backupSet:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *Tenant) getProtection() lifecycle.Protection {
	return action.GetProtection(t.getBackup().Manifest())
}

// IsDeleted reports whether the tenant is deleted, or has lost its name to another.
func (t *Tenant) IsDeleted() bool {
	switch state := t.executor.GetState(); state.Existence {
	case lifecycle.Deleted, lifecycle.Undeleting, lifecycle.Expired:
		return true
	default:
		return state.Name == lifecycle.NameDisplaced
	}
}

// IsOpen reports whether the tenant's database is open.
func (t *Tenant) IsOpen() bool { return t.database.isOpen() }

// GetTokens returns the tenant's token revocation state.
func (t *Tenant) GetTokens() manifest.Tokens { return t.getBackup().Manifest().Tokens }

// runTask runs the task that request starts, unless t has been unloaded.
func (t *Tenant) runTask(ctx context.Context, request lifecycle.EventKind, available action.Handlers) error {
	if request == lifecycle.MoveRequested || request == lifecycle.DeleteRequested {
		t.waitForCompletion(ctx)
	}
	return t.host.withExecutor(t.id, func(current *executor) error {
		event := lifecycle.Event{Kind: request}
		if request == lifecycle.MoveRequested {
			event.Protection = t.getProtection()
		}
		return current.runTask(ctx, event, t, available)
	})
}

// commitChange applies the idempotent change to the manifest. Whether requests
// may resume depends on the outcome, so it retries until that is known.
func (t *Tenant) commitChange(change func(*manifest.Manifest) error) error {
	return action.RetryUntilDefinite(t.host.tasks.Context(), func(ctx context.Context) error { return t.getBackup().Update(ctx, change) })
}

// publishTail publishes the tenant's log entries so far, or fails once the stream stalls.
func (t *Tenant) publishTail(ctx context.Context) error {
	ctx, cancel := progress.WithStallTimeout(ctx, publicationTimeout)
	defer cancel()
	if err := t.host.Stream.Flush(ctx, t.id); err != nil {
		return failure.Errorf(failure.Unavailable, "the log of tenant %q was not published: no progress for %s: %w",
			t.name, publicationTimeout, err)
	}
	return nil
}

// verifyBackup restores the latest state from the store, after a repair from the local copy if it needs one.
func (t *Tenant) verifyBackup(ctx context.Context) (lifecycle.Event, error) {
	if t.getBackup().Manifest().IsTombstone() {
		return action.ClassifyVerification(nil, lifecycle.Protected) // A tombstone retains no point.
	}
	head := t.log.Head()
	err := t.publishTail(ctx)
	if err == nil {
		err = t.getBackup().ProveRestorable(ctx, head)
	}
	return action.ClassifyVerification(err, t.getProtection())
}

// close ends the tenant's requests and jobs. Later requests fail with cause.
func (t *Tenant) close(cause error) {
	t.dormancy.stop()
	t.database.refuseUse(cause)
	t.requests.close(cause)
	if tenantBackup := t.getBackup(); tenantBackup != nil {
		tenantBackup.Close()
	}
	t.database.closeIf(func() bool { return true })
}

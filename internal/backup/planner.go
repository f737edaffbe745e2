package backup

import (
	"context"
	"math/rand/v2"
	"time"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	minRetryDelay = 250 * time.Millisecond
	// maxRetryDoublings limits the delay between attempts to between 16 s and 32 s.
	maxRetryDoublings = 6
)

type jobState struct {
	// isActive is set from submission to completion.
	isActive     bool
	isRequested  bool
	failureCount int
	lastRun      chain.Time
	retryAt      chain.Time
	// cancel is set while the job runs.
	cancel context.CancelFunc
}

// wakePlanner makes planJobs run within delay.
func (t *Tenant) wakePlanner(delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	deadline := time.Now().Add(delay)
	if t.lifetime.Err() != nil || !t.timerDeadline.IsZero() && !deadline.Before(t.timerDeadline) {
		return
	}
	if t.timerDeadline = deadline; t.timer == nil {
		t.timer = time.AfterFunc(delay, t.planJobs)
	} else {
		t.timer.Reset(delay)
	}
}

// requestJob runs the job of kind as soon as possible, whatever its due time.
func (t *Tenant) requestJob(kind jobKind) {
	t.updateJobState(kind, func(state *jobState) { state.isRequested = true })
	t.wakePlanner(0)
}

func (t *Tenant) updateJobState(kind jobKind, update func(*jobState)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update(&t.jobStates[kind])
}

func (t *Tenant) getJobState(kind jobKind) jobState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.jobStates[kind]
}

// planJobs submits the jobs that are due and arms the timer for the next one.
func (t *Tenant) planJobs() {
	t.mutex.Lock()
	t.timerDeadline = time.Time{}
	t.mutex.Unlock()
	if !t.service.acceptsJobs() || t.current.Load() == nil {
		return
	}
	now, nextDueTime := t.service.options.Clock.Now(), never
	for kind := range jobKindCount {
		if t.getJobState(kind).isActive {
			continue
		}
		if dueTime := t.findJobDueTime(kind); dueTime > now {
			nextDueTime = min(nextDueTime, dueTime)
		} else {
			t.submitJob(kind)
		}
	}
	if nextDueTime != never {
		t.wakePlanner(time.Duration(nextDueTime - now))
	}
}

func (t *Tenant) findJobDueTime(kind jobKind) chain.Time {
	state, m := t.getJobState(kind), t.Manifest()
	switch {
	case m.IsExpired() && !kind.appliesToTombstone():
		return never
	case state.isRequested:
		return state.retryAt
	}
	return max(state.retryAt, t.service.jobs[kind].findDueTime(t, m, state.lastRun))
}

func (t *Tenant) submitJob(kind jobKind) {
	t.updateJobState(kind, func(state *jobState) {
		if state.isActive {
			return
		}
		state.isActive = true
		t.service.selectQueue(kind, t.Manifest()).Submit(func() {
			// An explicit request may have done the work while the job was queued.
			if t.findJobDueTime(kind) <= t.service.options.Clock.Now() && t.beginWork() {
				t.runJob(kind)
				t.activeWork.Done()
			}
			t.updateJobState(kind, func(state *jobState) { state.isActive = false })
			t.wakePlanner(0)
		})
	})
}

// beginWork adds to activeWork, unless the tenant is closed.
func (t *Tenant) beginWork() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lifetime.Err() != nil {
		return false
	}
	t.activeWork.Add(1)
	return true
}

func (t *Tenant) runJob(kind jobKind) {
	ctx, cancel := context.WithCancel(t.lifetime)
	defer cancel()
	definition, startedAt, wasRequested := t.service.jobs[kind], t.service.options.Clock.Now(), false
	t.updateJobState(kind, func(state *jobState) {
		wasRequested, state.isRequested, state.cancel = state.isRequested, false, cancel
	})

	err := t.runLocked(ctx, definition.lock, func() error { return definition.run(t, ctx) })

	t.updateJobState(kind, func(state *jobState) {
		if state.cancel = nil; err == nil {
			state.lastRun, state.failureCount, state.retryAt = startedAt, 0, 0
			return
		}
		delay := minRetryDelay << min(state.failureCount, maxRetryDoublings)
		state.retryAt = t.service.options.Clock.Now().Add(delay + rand.N(delay))
		state.isRequested = state.isRequested || wasRequested
		state.failureCount++
	})
	if err != nil && ctx.Err() == nil {
		t.newLogger().Warn("backup job failed and will be retried", "job", definition.name, "error", err)
		t.service.updateStats(func(stats *Stats) { stats.FailedJobCount++ })
		t.reportIfDamage(err)
	}
}

func (t *Tenant) reportIfDamage(err error) {
	if failure.IsDamage(err) {
		t.RequestVerification()
	}
}

func (t *Tenant) runLocked(ctx context.Context, lock lockIndex, work func() error) error {
	if lock != noLock {
		if err := t.jobLocks[lock].Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.jobLocks[lock].Release(1)
	}
	return work()
}

// bindToLifetime returns a context that also ends when the tenant is closed.
func (t *Tenant) bindToLifetime(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(t.lifetime, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// isExplicit reports whether ctx comes from runExplicit.
func isExplicit(ctx context.Context) bool { return scheduler.GetClass(ctx) == scheduler.Explicit }

// runExplicit runs a client's request on the caller's goroutine, outside the
// queues. It cancels the background jobs that use lock; they are retried later.
func (t *Tenant) runExplicit(ctx context.Context, lock lockIndex, work func(context.Context) error) error {
	if !t.beginWork() {
		return t.newNotOwnerError()
	}
	defer t.activeWork.Done()
	if err := checkNotExpired(t.Manifest()); err != nil {
		return err
	}
	ctx, cancel := t.bindToLifetime(scheduler.WithClass(ctx, scheduler.Explicit))
	defer cancel()
	for kind := range jobKindCount {
		if state := t.getJobState(kind); state.cancel != nil && lock != noLock && t.service.jobs[kind].lock == lock {
			state.cancel()
		}
	}
	err := t.runLocked(ctx, lock, func() error { return work(ctx) })
	if err != nil && !t.ownsManifest(t.Manifest()) {
		return t.newNotOwnerError() // The new owner repeats the work.
	}
	if err != nil && t.lifetime.Err() != nil {
		return failure.Errorf(failure.Unavailable, "tenant %s left this node during the request: %w", t.id, err)
	}
	t.reportIfDamage(err)
	return err
}

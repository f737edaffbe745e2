package scheduler

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	minRetryDelay = 250 * time.Millisecond
	// maxRetryDoublings limits the delay between attempts to between 16 s and 32 s.
	maxRetryDoublings = 6
	maxRetryDelay     = 2 * minRetryDelay << maxRetryDoublings
)

// Kind is the index of a Job in the result of PlannerOptions.DefineJobs.
type Kind int

// Job defines one kind of background work. A tenant runs at most one job of a kind at a time.
type Job struct {
	name string
	cost Cost
	// measureInputBytes is nil unless WithInputSize has set it.
	measureInputBytes func() int64
	// Lock is held during Run.
	Lock Lock
	// FindDueTime does no I/O. lastRun is the start of the last successful run, or the time of NewPlanner.
	FindDueTime func(m *manifest.Manifest, lastRun chain.Time) chain.Time
	Run         func(context.Context) error
}

// NewJob returns the Job with these fields.
func NewJob(
	name string, cost Cost, lock Lock, findDueTime func(*manifest.Manifest, chain.Time) chain.Time, run func(context.Context) error,
) Job {
	return Job{name: name, cost: cost, Lock: lock, FindDueTime: findDueTime, Run: run}
}

// WithInputSize returns j with a share of its queue that follows measureBytes, which does no I/O.
func (j Job) WithInputSize(measureBytes func() int64) Job {
	j.measureInputBytes = measureBytes
	return j
}

// PlannerOptions configures a Planner.
type PlannerOptions struct {
	// DefineJobs always returns the same jobs. The Planner does not keep them, because most tenants are idle.
	DefineJobs func() []Job
	Pool       *Pool
	Clock      clock.Clock
	// Tasks admits every run. Its end stops the Planner.
	Tasks       *task.Group
	GetManifest func() *manifest.Manifest
	// IsAllowed overrides due times and requests.
	IsAllowed func(Kind, *manifest.Manifest) bool
	// OnFailure receives the error of a run that will be retried.
	OnFailure func(ctx context.Context, jobName string, err error)
}

// Planner runs the jobs of one tenant when they are due. While idle it has one timer and no goroutine.
type Planner struct {
	options PlannerOptions

	mutex    sync.Mutex
	lastRuns []chain.Time
	// unsettled has the jobs that are active, requested or failing. It is nil if there is none, to keep an idle tenant small.
	unsettled map[Kind]jobState
	timer     *time.Timer
	// timerDeadline is zero while the timer is not armed.
	timerDeadline time.Time
	// cancels has the running jobs. It is nil if there is none, to keep an idle tenant small.
	cancels map[Kind]context.CancelFunc
}

type jobState struct {
	// isActive is set from submission to completion.
	isActive     bool
	isRequested  bool
	failureCount int32
	lastRun      chain.Time
	retryAt      chain.Time
}

// NewPlanner returns a Planner that runs nothing before its first Wake.
func NewPlanner(options PlannerOptions) *Planner {
	planner := &Planner{options: options, lastRuns: make([]chain.Time, len(options.DefineJobs()))}
	now := options.Clock.Now()
	for kind := range planner.lastRuns {
		planner.lastRuns[kind] = now
	}
	return planner
}

// Wake makes the Planner evaluate the due times within delay. It does not block.
func (p *Planner) Wake(delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deadline := time.Now().Add(delay)
	if p.options.Tasks.Context().Err() != nil || (!p.timerDeadline.IsZero() && !deadline.Before(p.timerDeadline)) {
		return
	}
	if p.timerDeadline = deadline; p.timer == nil {
		p.timer = time.AfterFunc(delay, p.submitDueJobs)
	} else {
		p.timer.Reset(delay)
	}
}

// Request runs the job of kind as soon as possible, whatever its due time.
func (p *Planner) Request(kind Kind) {
	p.updateState(kind, func(state *jobState) { state.isRequested = true })
	p.Wake(0)
}

// CountFailures returns the number of failed runs of kind since its last successful one.
func (p *Planner) CountFailures(kind Kind) int { return int(p.getState(kind).failureCount) }

// Preempt cancels the running jobs that use lock. They are retried later.
func (p *Planner) Preempt(lock Lock) {
	if lock == nil {
		return
	}
	for kind, job := range p.options.DefineJobs() {
		if cancel := p.getCancel(Kind(kind)); cancel != nil && job.Lock == lock {
			cancel()
		}
	}
}

func (p *Planner) getCancel(kind Kind) context.CancelFunc {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cancels[kind]
}

// StopTimer releases the timer, once PlannerOptions.Tasks has ended.
func (p *Planner) StopTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer != nil {
		p.timer.Stop()
	}
}

func (p *Planner) updateState(kind Kind, update func(*jobState)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.getStateLocked(kind)
	update(&state)
	if p.lastRuns[kind], state.lastRun = state.lastRun, 0; state == (jobState{}) {
		if delete(p.unsettled, kind); len(p.unsettled) == 0 {
			p.unsettled = nil
		}
		return
	}
	if p.unsettled == nil {
		p.unsettled = map[Kind]jobState{}
	}
	p.unsettled[kind] = state
}

func (p *Planner) getState(kind Kind) jobState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getStateLocked(kind)
}

func (p *Planner) getStateLocked(kind Kind) jobState {
	state := p.unsettled[kind]
	state.lastRun = p.lastRuns[kind]
	return state
}

// submitDueJobs also arms the timer for the next job.
func (p *Planner) submitDueJobs() {
	p.mutex.Lock()
	p.timerDeadline = time.Time{}
	p.mutex.Unlock()
	if !p.options.Pool.isRunning.Load() {
		return
	}
	now, nextDueTime := p.options.Clock.Now(), Never
	p.limitRecordedTimes()
	for index, job := range p.options.DefineJobs() {
		kind := Kind(index)
		if p.getState(kind).isActive {
			continue
		}
		if dueTime := p.findDueTime(kind, job); dueTime > now {
			nextDueTime = min(nextDueTime, dueTime)
		} else {
			p.submitJob(kind, job)
		}
	}
	if nextDueTime != Never {
		p.Wake(time.Duration(nextDueTime - now))
	}
}

// limitRecordedTimes keeps the jobs from waiting, after a jump back, until the clock reaches its earlier readings.
func (p *Planner) limitRecordedTimes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.options.Clock.Now()
	for kind, lastRun := range p.lastRuns {
		if lastRun > now.Add(clock.Resolution) {
			p.lastRuns[kind] = now
		}
	}
	for kind, state := range p.unsettled {
		state.retryAt = min(state.retryAt, now.Add(maxRetryDelay))
		p.unsettled[kind] = state
	}
}

func (p *Planner) findDueTime(kind Kind, job Job) chain.Time {
	state, m := p.getState(kind), p.options.GetManifest()
	switch {
	case !p.options.IsAllowed(kind, m):
		return Never
	case state.isRequested:
		return state.retryAt
	}
	return max(state.retryAt, job.FindDueTime(m, state.lastRun))
}

func (p *Planner) submitJob(kind Kind, job Job) {
	wasActive := false
	p.updateState(kind, func(state *jobState) { wasActive, state.isActive = state.isActive, true })
	if wasActive {
		return
	}
	m := p.options.GetManifest()
	queue := p.options.Pool.selectQueue(&job, int64(m.Compacted.PageCount)*int64(m.PageSize))
	queue.Submit(job.measureInputBytes, func() {
		p.options.Pool.runner.Load().RunJob(p.options.Tasks.Context(), job.name, func() {
			// An explicit request may have done the work while the job was queued.
			if p.findDueTime(kind, job) <= p.options.Clock.Now() {
				p.runJob(kind, job, queue)
			}
		})
		p.updateState(kind, func(state *jobState) { state.isActive = false })
		p.Wake(0)
	})
}

func (p *Planner) runJob(kind Kind, job Job, queue *Queue) {
	ctx, cancel := progress.WithYield(p.options.Tasks.Context(), func() bool {
		_, waitingCount := queue.CountJobs()
		return job.cost != CostMetadata && waitingCount > 0
	})
	defer cancel()
	_, end, ok := p.options.Tasks.Begin(ctx)
	if !ok {
		return
	}
	defer end()
	startedAt, wasRequested := p.options.Clock.Now(), false
	p.updateState(kind, func(state *jobState) {
		if p.cancels == nil {
			p.cancels = map[Kind]context.CancelFunc{}
		}
		wasRequested, state.isRequested, p.cancels[kind] = state.isRequested, false, cancel
	})

	err := job.Lock.Run(ctx, func() error { return job.Run(ctx) })

	p.updateState(kind, func(state *jobState) {
		if delete(p.cancels, kind); len(p.cancels) == 0 {
			p.cancels = nil
		}
		if err == nil {
			state.lastRun, state.failureCount, state.retryAt = startedAt, 0, 0
			return
		}
		delay := minRetryDelay << min(state.failureCount, maxRetryDoublings)
		state.retryAt = p.options.Clock.Now().Add(delay + rand.N(delay))
		state.isRequested = state.isRequested || wasRequested
		if !errors.Is(err, errLockHeld) {
			state.failureCount++
		}
	})
	if err != nil && ctx.Err() == nil {
		p.options.OnFailure(ctx, job.name, err)
	} else if err != nil && progress.HasYielded(ctx) && !errors.Is(err, errLockHeld) {
		p.options.OnFailure(p.options.Tasks.Context(), job.name, context.Cause(ctx))
	}
}

package task

import (
	"context"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// Runner lets a test control the named background jobs of the nodes whose context carries it.
// A node in production has none. Its zero value is ready for use.
type Runner struct {
	mutex sync.Mutex
	jobs  map[string]*jobControl
}

// jobControl is the state of all jobs of one name.
type jobControl struct {
	pauseCount, runningCount int
	// loopCount is the number of loops of Repeat. pendingCount of them have yet to finish a run for requestCount.
	loopCount, requestCount, pendingCount int
	// changed is closed and replaced at each change.
	changed chan struct{}
}

type runnerKey struct{}

// WithRunner puts the jobs that run under the returned context under the control of runner.
func WithRunner(ctx context.Context, runner *Runner) context.Context {
	return context.WithValue(ctx, runnerKey{}, runner)
}

// GetRunner returns the Runner of ctx, or nil.
func GetRunner(ctx context.Context) *Runner {
	runner, _ := ctx.Value(runnerKey{}).(*Runner)
	return runner
}

// Repeat yields after each interval until ctx ends. The body of the loop is the job name.
func Repeat(ctx context.Context, name string, interval time.Duration) func(yield func() bool) {
	return func(yield func() bool) {
		if runner := GetRunner(ctx); runner != nil {
			runner.repeatJob(ctx, name, interval, yield)
			return
		}
		for contextutil.Sleep(ctx, interval) && yield() { //nolint:revive // The condition is the whole loop.
		}
	}
}

// RunJob calls run as the job name, unless ctx ends while that job is paused. r may be nil.
func (r *Runner) RunJob(ctx context.Context, name string, run func()) {
	if r == nil {
		run()
		return
	}
	isAdmitted := r.waitForJob(ctx, name, func(job *jobControl) bool {
		if job.pauseCount == 0 {
			job.runningCount++
		}
		return job.pauseCount == 0
	})
	if isAdmitted {
		defer r.updateJob(name, func(job *jobControl) { job.runningCount-- })
		run()
	}
}

func (r *Runner) repeatJob(ctx context.Context, name string, interval time.Duration, yield func() bool) {
	var servedCount int
	r.updateJob(name, func(job *jobControl) { job.loopCount, servedCount = job.loopCount+1, job.requestCount })
	defer r.updateJob(name, func(job *jobControl) {
		job.loopCount--
		job.finishRequests(&servedCount, job.requestCount)
	})
	for continues := true; continues; {
		sleeping, endSleep := context.WithTimeout(ctx, interval)
		requestCount := servedCount
		r.waitForJob(sleeping, name, func(job *jobControl) bool {
			requestCount = job.requestCount
			return requestCount > servedCount
		})
		endSleep()
		continues = false
		r.RunJob(ctx, name, func() { continues = ctx.Err() == nil && yield() })
		r.updateJob(name, func(job *jobControl) { job.finishRequests(&servedCount, requestCount) })
	}
}

func (j *jobControl) finishRequests(servedCount *int, requestCount int) {
	j.pendingCount -= requestCount - *servedCount
	*servedCount = requestCount
}

// Pause returns once no job name runs. None starts until resume is called.
func (r *Runner) Pause(ctx context.Context, name string) (resume func()) {
	r.updateJob(name, func(job *jobControl) { job.pauseCount++ })
	r.WaitUntilIdle(ctx, name)
	return sync.OnceFunc(func() { r.updateJob(name, func(job *jobControl) { job.pauseCount-- }) })
}

// WaitUntilIdle returns once no job name runs, or ctx has ended.
func (r *Runner) WaitUntilIdle(ctx context.Context, name string) {
	r.waitForJob(ctx, name, func(job *jobControl) bool { return job.runningCount == 0 })
}

// RunNow makes each loop of Repeat with name run once without waiting for its interval.
// It returns the number of loops once they have done so, or ctx has ended.
func (r *Runner) RunNow(ctx context.Context, name string) (loopCount int) {
	r.updateJob(name, func(job *jobControl) {
		job.requestCount++
		job.pendingCount += job.loopCount
		loopCount = job.loopCount
	})
	r.waitForJob(ctx, name, func(job *jobControl) bool { return job.pendingCount == 0 })
	return loopCount
}

// getJob needs the mutex.
func (r *Runner) getJob(name string) *jobControl {
	if r.jobs == nil {
		r.jobs = map[string]*jobControl{}
	}
	if r.jobs[name] == nil {
		r.jobs[name] = &jobControl{changed: make(chan struct{})}
	}
	return r.jobs[name]
}

func (r *Runner) updateJob(name string, update func(*jobControl)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	job := r.getJob(name)
	update(job)
	close(job.changed)
	job.changed = make(chan struct{})
}

// waitForJob calls isReady under the mutex at each change. It returns false if ctx ends first.
func (r *Runner) waitForJob(ctx context.Context, name string, isReady func(*jobControl) bool) bool {
	for {
		r.mutex.Lock()
		job := r.getJob(name)
		hasEnded, changed := isReady(job), job.changed
		r.mutex.Unlock()
		if hasEnded {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

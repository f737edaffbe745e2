package progress

import (
	"context"
	"sync"
	"time"
)

// slowStepFactor times the expected duration of a step is added to a stall timeout.
const slowStepFactor = 3

type (
	stepKey     struct{}
	watchdogKey struct{}
)

// WithStepFunc returns a context whose RecordStep calls go to callback, and to the callbacks of ctx.
// Calls may be concurrent.
func WithStepFunc(ctx context.Context, callback func()) context.Context {
	return context.WithValue(ctx, stepKey{}, func() {
		callback()
		RecordStep(ctx)
	})
}

// RecordStep states that the work under ctx has advanced, which restarts each of its stall timeouts.
func RecordStep(ctx context.Context) {
	if callback, ok := ctx.Value(stepKey{}).(func()); ok {
		callback()
	}
}

// ExpectStepDuration states how long steps of the work under ctx have taken recently.
// It lengthens each stall timeout of ctx by a multiple of duration, but restarts none.
func ExpectStepDuration(ctx context.Context, duration time.Duration) {
	for current := findWatchdog(ctx); current != nil; current = current.parent {
		current.updateDeadline(func() { current.allowance = max(current.allowance, slowStepFactor*duration) })
	}
}

// WithStallTimeout is context.WithTimeout for work of any length: the timeout restarts at each RecordStep.
func WithStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancelCause(ctx)
	outer := stallContext{Context: ctx, inner: inner}
	current := &watchdog{parent: findWatchdog(ctx), timeout: timeout, lastStepTime: time.Now()}
	current.timer = time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	context.AfterFunc(inner, func() { current.updateDeadline(func() { current.isStopped = true }) })
	watched := context.WithValue(outer, watchdogKey{}, current)
	restart := func() { current.updateDeadline(func() { current.lastStepTime = time.Now() }) }
	return WithStepFunc(watched, restart), func() { cancel(nil) }
}

// HasStallTimeout reports whether ctx ends unless steps are recorded.
func HasStallTimeout(ctx context.Context) bool { return findWatchdog(ctx) != nil }

// stallContext gives the error of a context with a deadline, by which callers tell a timeout from a cancellation.
// Its values are those of the parent, because derived contexts would otherwise copy the error of inner.
type stallContext struct {
	context.Context
	inner context.Context
}

func (c stallContext) Done() <-chan struct{} { return c.inner.Done() }

func (c stallContext) Err() error {
	if context.Cause(c.inner) == context.DeadlineExceeded { //nolint:errorlint // Only this exact cause.
		return context.DeadlineExceeded
	}
	return c.inner.Err()
}

// watchdog is the timer of one stall timeout.
type watchdog struct {
	parent  *watchdog
	timeout time.Duration
	timer   *time.Timer

	mutex        sync.Mutex
	lastStepTime time.Time
	allowance    time.Duration
	isStopped    bool
}

func findWatchdog(ctx context.Context) *watchdog {
	current, _ := ctx.Value(watchdogKey{}).(*watchdog)
	return current
}

func (w *watchdog) updateDeadline(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if change(); w.isStopped {
		w.timer.Stop()
	} else {
		w.timer.Reset(time.Until(w.lastStepTime.Add(w.timeout + w.allowance)))
	}
}

package gateway

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/task"
)

// resultPollDuration is the time that a client has to poll an operation that finished during a stop.
const resultPollDuration = time.Second

// RunningCalls holds the calls, WebSocket messages and operations that began before the node was told to stop.
type RunningCalls struct{ *task.Group }

func newRunningCalls() RunningCalls { return RunningCalls{task.NewGroup(context.Background())} }

// AddCall returns the function to call when the call or message has ended.
func (r RunningCalls) AddCall() (end func()) {
	if end, ok := r.Admit(); ok {
		return end
	}
	return func() {}
}

// AddOperation is AddCall for the operation that continues a call after its response.
func (r RunningCalls) AddOperation() (end func()) {
	endCall := r.AddCall()
	return func() {
		if r.IsStopping() {
			time.AfterFunc(resultPollDuration, endCall)
		} else {
			endCall()
		}
	}
}

// IsStopping reports whether the node has been told to stop.
func (r RunningCalls) IsStopping() bool { return r.Context().Err() != nil }

// WaitForRunningCalls returns once the calls that are running now have ended, or after shutdown_timeout or a repeated stop.
// Later calls are served, but not awaited.
func (g *Gateway) WaitForRunningCalls(ctx context.Context) {
	timeout := g.Config.ShutdownTimeout
	slog.Info("the stop waits for running calls; a second signal interrupts them", "shutdown_timeout", timeout)
	select {
	case <-closeGroup(g.Running.Group):
	case <-time.After(timeout):
		slog.Warn("the stop interrupts the calls that are still running", "shutdown_timeout", timeout)
	case <-g.RepeatedStop:
	case <-ctx.Done():
	}
}

// closeGroup is group.Close, but returns a channel that is closed once the tasks of group have ended.
func closeGroup(group *task.Group) <-chan struct{} {
	closed := make(chan struct{})
	group.Cancel()
	go func() {
		defer close(closed)
		group.Close()
	}()
	return closed
}

package api

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/task"
)

// resultPollDuration is the time that a client has to poll an operation that finished during a stop.
const resultPollDuration = time.Second

// runningCalls holds the calls, WebSocket messages and operations that began before the node was told to stop.
type runningCalls struct{ *task.Group }

func newRunningCalls() runningCalls { return runningCalls{task.NewGroup(context.Background())} }

// addCall returns the function to call when the call or message has ended.
func (r runningCalls) addCall() (end func()) {
	if end, ok := r.Admit(); ok {
		return end
	}
	return func() {}
}

// addOperation is addCall for the operation that continues a call after its response.
func (r runningCalls) addOperation() (end func()) {
	endCall := r.addCall()
	return func() {
		if r.isStopping() {
			time.AfterFunc(resultPollDuration, endCall)
		} else {
			endCall()
		}
	}
}

func (r runningCalls) isStopping() bool { return r.Context().Err() != nil }

// WaitForRunningCalls returns once the calls that are running now have ended, or after shutdown_timeout or a repeated stop.
// Later calls are served, but not awaited.
func (h *Handler) WaitForRunningCalls(ctx context.Context) {
	timeout := h.options.Config.ShutdownTimeout
	slog.Info("the stop waits for running calls; a second signal interrupts them", "shutdown_timeout", timeout)
	select {
	case <-closeGroup(h.running.Group):
	case <-time.After(timeout):
		slog.Warn("the stop interrupts the calls that are still running", "shutdown_timeout", timeout)
	case <-h.options.RepeatedStop:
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

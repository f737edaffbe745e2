package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/task"
)

const (
	// stopGracePeriod is added to query_timeout: a statement is ended forcibly 1 s after that, and its response follows.
	stopGracePeriod = 2 * time.Second
	// transferStopTimeout bounds how long a slow client can delay a stop. A stalled transfer ends after transferTimeout.
	transferStopTimeout = 5 * time.Minute
	// resultPollDuration is the time that a client has to poll an operation that finished during a stop.
	resultPollDuration = time.Second
)

// transferEndpoints may read a whole database, so query_timeout does not bound them.
var transferEndpoints = []string{"export", "download", "fork", "restore", "reset", "verify", "snapshot", "compact", "move"}

// runningCalls holds the calls that began before the node was told to stop.
type runningCalls struct{ transfers, others *task.Group }

func newRunningCalls() runningCalls {
	return runningCalls{task.NewGroup(context.Background()), task.NewGroup(context.Background())}
}

// addCall returns the function to call when c has ended.
func (r runningCalls) addCall(c *call) (end func()) {
	group := r.others
	// query_timeout bounds each statement of a SQL request, but not their number.
	if slices.Contains(transferEndpoints, c.endpoint.name) || c.isImport() || c.endpoint.body == hranaBody {
		group = r.transfers
	}
	return addToGroup(group)
}

// addMessage is addCall for a WebSocket message, which may wait on its stream before it becomes a call.
func (r runningCalls) addMessage() (end func()) { return addToGroup(r.transfers) }

func addToGroup(group *task.Group) (end func()) {
	if end, ok := group.Admit(); ok {
		return end
	}
	return func() {}
}

// addOperation is addCall for the operation that continues c after its response.
func (r runningCalls) addOperation(c *call) (end func()) {
	endCall := r.addCall(c)
	return func() {
		if r.isStopping() {
			time.AfterFunc(resultPollDuration, endCall)
		} else {
			endCall()
		}
	}
}

func (r runningCalls) isStopping() bool { return r.others.Context().Err() != nil }

// WaitForRunningCalls returns once the calls that are running now have ended, or have had their time.
// Later calls are served, but not awaited.
func (h *Handler) WaitForRunningCalls(ctx context.Context) {
	timeout := h.options.Config.QueryTimeout + stopGracePeriod
	var waits sync.WaitGroup
	waits.Go(func() { closeGroup(ctx, h.running.others, timeout) })
	waits.Go(func() { closeGroup(ctx, h.running.transfers, max(timeout, transferStopTimeout)) })
	waits.Wait()
}

// closeGroup is group.Close, but returns after timeout or the end of ctx.
func closeGroup(ctx context.Context, group *task.Group, timeout time.Duration) {
	ctx, finish := context.WithTimeout(ctx, timeout)
	go func() {
		defer finish()
		group.Close()
	}()
	<-ctx.Done()
}

package api

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/task"
)

const (
	// stopGracePeriod is added to query_timeout: a statement is ended forcibly 1 s after that, and its response follows.
	stopGracePeriod = 2 * time.Second
	// transferStopTimeout is how long a stop waits while none of its calls makes progress.
	transferStopTimeout = 5 * time.Minute
	// clientPacedStopTimeout is how long a stop waits for the calls of isClientPaced. It is half of the systemd unit's timeout.
	clientPacedStopTimeout = 30 * time.Minute
	// resultPollDuration is the time that a client has to poll an operation that finished during a stop.
	resultPollDuration = time.Second
)

// transferEndpoints may read a whole database, so query_timeout does not bound them.
var transferEndpoints = []string{"export", "download", "fork", "restore", "reset", "verify", "snapshot", "compact", "move"}

// isClientPaced reports whether the holder of a tenant token can make c advance for any length of time.
func (c *call) isClientPaced() bool {
	return !c.identity.Admin && (c.endpoint.body == hranaBody || c.isImport() || c.endpoint.name == "export" || c.endpoint.name == "download")
}

// runningCalls holds the calls that began before the node was told to stop.
type runningCalls struct {
	transfers, others *task.Group
	progress          *callProgress
}

func newRunningCalls() runningCalls {
	return runningCalls{task.NewGroup(context.Background()), task.NewGroup(context.Background()), new(callProgress)}
}

// addCall returns the function to call when c has ended.
func (r runningCalls) addCall(c *call) (end func()) {
	c.trackedContext, c.isAwaited, end = r.admitWork(c.getContext(), c)
	return end
}

// admitWork adds work on behalf of c, which must run under the returned context.
func (r runningCalls) admitWork(ctx context.Context, c *call) (_ context.Context, isAwaited bool, end func()) {
	group := r.others
	// query_timeout bounds each statement of a SQL request, but not their number.
	if slices.Contains(transferEndpoints, c.endpoint.name) || c.isImport() || c.endpoint.body == hranaBody {
		group = r.transfers
	}
	var entryNode string
	if c.fromPeer {
		entryNode = c.request.Header.Get(awaitedByHeader)
	}
	leaveGroup, isAdmitted := group.Admit()
	isAwaited = isAdmitted || c.message != nil && c.message.IsAwaited()
	ctx, endTracking := r.progress.trackWork(ctx, isAwaited, entryNode)
	isFinite := isAwaited && group == r.transfers && !c.isClientPaced()
	if isFinite {
		r.progress.finiteCallCount.Add(1)
	}
	return ctx, isAwaited, func() {
		if isFinite {
			r.progress.finiteCallCount.Add(-1)
		}
		if endTracking(); isAdmitted {
			leaveGroup()
		}
	}
}

// beginClientPacedBody applies clientPacedStopTimeout to c, a call of a tenant token, while its body is read.
func (r runningCalls) beginClientPacedBody(c *call) (end func()) {
	if !c.isAwaited || c.isClientPaced() || !slices.Contains(transferEndpoints, c.endpoint.name) {
		return func() {}
	}
	r.progress.finiteCallCount.Add(-1)
	return func() { r.progress.finiteCallCount.Add(1) }
}

// addMessage is addCall for a WebSocket message, which may wait on its stream before it becomes a call. It returns nil during a stop.
func (r runningCalls) addMessage() (end func()) {
	if end, ok := r.transfers.Admit(); ok {
		return end
	}
	return nil
}

// addOperation is addCall for the operation that continues c after its response, under the returned context.
func (r runningCalls) addOperation(ctx context.Context, c *call) (_ context.Context, end func()) {
	ctx, _, endCall := r.admitWork(ctx, c)
	return ctx, func() {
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
	waits.Go(func() { h.closeTransfers(ctx, max(timeout, transferStopTimeout)) })
	waits.Wait()
}

// closeTransfers is closeGroup with a timeout that restarts whenever an awaited call makes progress.
func (h *Handler) closeTransfers(ctx context.Context, stallTimeout time.Duration) {
	ctx, finish := context.WithCancel(ctx)
	go func() {
		defer finish()
		h.running.transfers.Close()
	}()
	clientDeadline := time.Now().Add(clientPacedStopTimeout)
	for contextutil.Sleep(ctx, stallTimeout); ctx.Err() == nil; {
		remaining := stallTimeout - h.measureStall(ctx)
		if h.running.progress.finiteCallCount.Load() == 0 {
			remaining = min(remaining, time.Until(clientDeadline))
		}
		if remaining <= 0 {
			return
		}
		slog.Info("the stop waits for requests that make progress; a second signal interrupts them")
		select {
		case <-ctx.Done():
		case <-time.After(remaining):
		case <-h.options.RepeatedStop:
			return
		}
	}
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

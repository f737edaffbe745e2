package tenant

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
)

// handler performs one action of the lifecycle. Its error reaches the caller of the task only if Step says so.
type handler func(context.Context) (lifecycle.Event, error)

// handlers has the handlers of one task, or of one notification.
type handlers map[lifecycle.ActionKind]handler

// reportOutcome returns a handler that reports the error of perform as Succeeded or Failed.
func reportOutcome(perform func(context.Context) error) handler {
	return func(ctx context.Context) (lifecycle.Event, error) { return classifyError(perform(ctx)) }
}

func classifyError(err error) (lifecycle.Event, error) {
	if err != nil {
		return lifecycle.Event{Kind: lifecycle.Failed}, err
	}
	return lifecycle.Event{Kind: lifecycle.Succeeded}, nil
}

// executor holds the lifecycle state of one tenant on this node, and performs the actions
// that lifecycle.Step returns. Nothing else changes that state or destroys the tenant's data.
type executor struct {
	host      *host
	id        chain.TenantID
	local     *localCopy
	hydration hydration
	// arrival is nil unless a handoff to this node is attached and not loaded yet.
	arrival atomic.Pointer[arrival]
	// tenantName is nil until a reconciliation has read the manifest.
	tenantName atomic.Pointer[string]
	// standbyBytes is the database size in the last request to follow the tenant.
	standbyBytes atomic.Int64

	mutex sync.Mutex
	state lifecycle.State
	// tenant is not nil from the action that loads it until Unload.
	tenant     *Tenant
	cancelTask context.CancelFunc
	taskEnded  contextutil.Broadcast
	cleanup    cleanupTimer
}

func newExecutor(shared *host, id chain.TenantID) *executor {
	created := &executor{host: shared, id: id}
	created.local = &localCopy{host: shared, id: id, Copy: shared.copies.GetCopy(id)}
	created.hydration.executor = created
	created.cleanup = newCleanupTimer(func() {
		shared.tasks.Go(func(ctx context.Context) { runCleanup(ctx, shared, id) })
	})
	return created
}

func (e *executor) release() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.host.registry.releaseExecutor(e.id, e.state == lifecycle.State{} && !e.cleanup.isPending())
}

func (e *executor) getState() lifecycle.State {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.state
}

func (e *executor) getTenant() *Tenant {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.tenant
}

func (e *executor) setTenant(tenant *Tenant) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.tenant = tenant
}

// runTask reports request and performs the task that it starts. requester is the Tenant on whose behalf
// the request is made, if any: one that has been unloaded must not act on its successor.
func (e *executor) runTask(ctx context.Context, request lifecycle.Event, requester *Tenant, available handlers) error {
	ctx, end, ok := e.host.tasks.Begin(ctx)
	if !ok {
		return errStopped
	}
	defer end()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	actions, awaited, err := e.startTask(ctx, cancel, request, requester)
	var lastErr error
	for len(actions) > 0 {
		action := actions[0]
		if actions = actions[1:]; action.Kind == lifecycle.ReportError {
			// A refusal holds only if the step that undoes the request's work is known to have taken effect.
			if err == nil || failure.CodeOf(lastErr) == failure.OutcomeUnknown {
				err = lastErr
			}
			continue
		}
		result, actionErr := e.performAction(ctx, action, available)
		if action.Kind == awaited {
			lastErr = actionErr
			actions, awaited = e.step(result)
		}
	}
	return markTransient(err)
}

func (e *executor) startTask(
	ctx context.Context, cancel context.CancelFunc, request lifecycle.Event, requester *Tenant,
) (actions []lifecycle.Action, awaited lifecycle.ActionKind, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for {
		if requester != nil && requester != e.tenant {
			return nil, "", e.host.newNotOwnerError(e.id)
		}
		switch actions = e.stepLocked(request); actions[0].Kind {
		case lifecycle.Refuse:
			return nil, "", e.newRefusal(actions[0].Reason)
		case lifecycle.Preempt:
			e.cancelTask()
		case lifecycle.Wait:
		default:
			e.cancelTask = cancel
			return actions, e.state.Awaited, nil
		}
		ended, running := e.taskEnded.GetChannel(), e.state.Task
		e.mutex.Unlock()
		hasEnded := contextutil.WaitForEvent(ctx, ended)
		e.mutex.Lock()
		if !hasEnded {
			return nil, "", failure.Errorf(failure.Unavailable, "wait for the %s of tenant %s: %w", running, e.id, ctx.Err())
		}
	}
}

// notify reports an event that belongs to no task, and performs its actions up to the first error.
func (e *executor) notify(ctx context.Context, event lifecycle.Event, available handlers) error {
	actions, _ := e.step(event)
	for _, action := range actions {
		if action.Kind == lifecycle.Refuse {
			return failure.Errorf(failure.Unavailable, "tenant %s: event %q: %s", e.id, event.Kind, action.Reason)
		}
		if _, err := e.performAction(ctx, action, available); err != nil {
			return err
		}
	}
	return nil
}

func (e *executor) step(event lifecycle.Event) (actions []lifecycle.Action, awaited lifecycle.ActionKind) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.stepLocked(event), e.state.Awaited
}

// stepLocked sets the cleanup timer itself, so that the next task cannot start in between.
func (e *executor) stepLocked(event lifecycle.Event) []lifecycle.Action {
	previous := e.state
	next, actions := lifecycle.Step(previous, event)
	if e.state = next; next != previous {
		e.host.registry.indexState(e.id, previous, next, e.tenant)
		e.updateDirectoryLocked(previous)
	}
	if previous.Task != lifecycle.NoTask && next.Task == lifecycle.NoTask {
		e.taskEnded.NotifyAll()
		count := len(actions)
		if actions = slices.DeleteFunc(actions, e.cleanup.schedule); len(actions) == count {
			e.cleanup.stop()
		}
	}
	return actions
}

// performAction prefers the handlers of the task to those that every task shares.
func (e *executor) performAction(ctx context.Context, action lifecycle.Action, available handlers) (lifecycle.Event, error) {
	if action.Evidence != lifecycle.NoEvidence {
		slog.Debug("destructive action", "tenant_id", e.id, "action", action.Kind, "evidence", action.Evidence)
	}
	switch action.Kind {
	case lifecycle.JoinStream, lifecycle.CommitClaim, lifecycle.CommitClaimWithoutDatabase, lifecycle.Load:
		e.local.ReclaimLog() // Each of these actions attaches the log.
	default:
	}
	if perform := available[action.Kind]; perform != nil {
		return perform(ctx)
	}
	var err error
	switch tenant := e.getTenant(); action.Kind {
	case lifecycle.LeaveStream:
		e.arrival.Store(nil)
		err = e.local.leaveStream(ctx)
	case lifecycle.RetireCopy:
		err = e.local.Retire(ctx)
	case lifecycle.DiscardCopy:
		err = e.local.DiscardCreation()
	case lifecycle.Unload:
		if e.setTenant(nil); tenant != nil {
			tenant.close(e.host.newNotOwnerError(e.id))
			e.keepManifestOfFailedMove(tenant)
		}
	case lifecycle.OpenDatabase, lifecycle.EndSessions:
		e.performAfterTask(action.Kind, tenant)
	default:
		panic(fmt.Sprintf("the %s of tenant %s has no handler for action %q", e.getState().Task, e.id, action.Kind))
	}
	return classifyError(err)
}

// performAfterTask performs an action that follows the end of its task, when tenant may already be nil.
func (e *executor) performAfterTask(kind lifecycle.ActionKind, tenant *Tenant) {
	switch {
	case tenant == nil:
	case kind == lifecycle.OpenDatabase:
		e.host.tasks.Go(tenant.database.openInBackground)
	default:
		tenant.database.endSessions()
	}
}

// refusalError is a request that the lifecycle state does not allow.
type refusalError lifecycle.Reason

func (r refusalError) Error() string { return string(r) }

func (e *executor) newRefusal(reason lifecycle.Reason) error {
	code, name := failure.Conflict, e.id.String()
	if reason == lifecycle.NotServed {
		code = failure.NotOwner
	}
	if e.tenant != nil {
		name = strconv.Quote(e.tenant.name)
	}
	return failure.Errorf(code, "tenant %s on node %s: %w", name, e.host.Config.NodeID, refusalError(reason))
}

// ignoreRefusal returns nil if err refuses a request that has become unnecessary.
func ignoreRefusal(err error) error {
	if _, isRefusal := errors.AsType[refusalError](err); isRefusal {
		return nil
	}
	return err
}

package tenant

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/transfer"
)

// executor holds the lifecycle state of one tenant on this node, and performs the actions
// that lifecycle.Step returns. Nothing else changes that state or destroys the tenant's data.
type executor struct {
	host      *host
	id        chain.TenantID
	local     *localCopy
	hydration hydration
	target    *transfer.Target
	// tenantName is nil until a reconciliation has read the manifest.
	tenantName atomic.Pointer[string]

	mutex sync.Mutex
	state lifecycle.State
	// arrivedAt is when a handoff or a claim last began to make this node the owner.
	arrivedAt time.Time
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
	created.target = shared.transfers.NewTarget(id, created.local.Copy, &created.hydration)
	created.cleanup = newCleanupTimer(func() {
		shared.tasks.Go(func(ctx context.Context) { shared.CleanUpTenant(ctx, id) })
	})
	return created
}

func (e *executor) release() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.host.registry.releaseExecutor(e.id, e.state == lifecycle.State{} && !e.cleanup.isPending())
}

func (e *executor) GetState() lifecycle.State {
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
func (e *executor) runTask(ctx context.Context, request lifecycle.Event, requester *Tenant, available action.Handlers) error {
	ctx, end, ok := e.host.tasks.Begin(ctx)
	if !ok {
		return action.ErrStopped
	}
	defer end()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	actions, awaited, err := e.startTask(ctx, cancel, request, requester)
	var lastErr error
	for len(actions) > 0 {
		next := actions[0]
		if actions = actions[1:]; next.Kind == lifecycle.ReportError {
			// A refusal holds only if the step that undoes the request's work is known to have taken effect.
			if err == nil || failure.CodeOf(lastErr) == failure.OutcomeUnknown {
				err = lastErr
			}
			continue
		}
		result, actionErr := e.performAction(ctx, next, available)
		if next.Kind == awaited {
			lastErr = actionErr
			actions, awaited = e.step(result)
		}
	}
	return action.MarkTransient(err)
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
func (e *executor) notify(ctx context.Context, event lifecycle.Event, available action.Handlers) error {
	actions, _ := e.step(event)
	for _, next := range actions {
		if next.Kind == lifecycle.Refuse {
			return failure.Errorf(failure.Unavailable, "tenant %s: event %q: %s", e.id, event.Kind, next.Reason)
		}
		if _, err := e.performAction(ctx, next, available); err != nil {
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
		isClaimed := previous.Ownership == lifecycle.Abandoned && next.Ownership == lifecycle.Loading
		if isClaimed || previous.Ownership != lifecycle.Incoming && next.Ownership == lifecycle.Incoming {
			e.arrivedAt = time.Now()
		}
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
func (e *executor) performAction(ctx context.Context, next lifecycle.Action, available action.Handlers) (lifecycle.Event, error) {
	if next.Evidence != lifecycle.NoEvidence {
		slog.Debug("destructive action", "tenant_id", e.id, "action", next.Kind, "evidence", next.Evidence)
	}
	switch next.Kind {
	case lifecycle.JoinStream, lifecycle.Load:
		e.local.ReclaimLog() // Each of these actions attaches the log.
	default:
	}
	if perform := available[next.Kind]; perform != nil {
		return perform(ctx)
	}
	var err error
	switch tenant := e.getTenant(); next.Kind {
	case lifecycle.LeaveStream:
		err = e.target.AbandonArrival(ctx)
	case lifecycle.RetireCopy:
		err = e.local.Retire(ctx)
	case lifecycle.DiscardCopy:
		err = e.local.DiscardCreation()
	case lifecycle.Unload:
		if e.setTenant(nil); tenant != nil {
			tenant.close(e.host.newNotOwnerError(e.id))
			e.keepManifestOfFailedMove(tenant)
			e.host.registry.changes.recordChange(e.id)
		}
	case lifecycle.OpenDatabase, lifecycle.EndSessions:
		e.performAfterTask(next.Kind, tenant)
	default:
		panic(fmt.Sprintf("the %s of tenant %s has no handler for action %q", e.GetState().Task, e.id, next.Kind))
	}
	return action.ClassifyError(err)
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

func (e *executor) newRefusal(reason lifecycle.Reason) error {
	code, name := failure.Conflict, e.id.String()
	if reason == lifecycle.NotServed {
		code = failure.NotOwner
	}
	if e.tenant != nil {
		name = strconv.Quote(e.tenant.name)
	}
	return failure.Errorf(code, "tenant %s on node %s: %w", name, e.host.Config.NodeID, action.RefusalError(reason))
}

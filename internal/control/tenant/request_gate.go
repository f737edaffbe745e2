package tenant

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const (
	// resumeTimeout is how long a request waits for a paused tenant.
	resumeTimeout  = 5 * time.Second
	bindingTimeout = 5 * time.Second
)

// AdmitRequest waits while requests are paused, and returns failure.NotOwner if the tenant's name refers to another
// tenant. A route cannot show that: a deletion reaches the store, and frees the name, before this node learns of it.
func (t *Tenant) AdmitRequest(ctx context.Context) error {
	if err := t.requests.waitUntilOpen(ctx); err != nil || !t.IsDeleted() {
		return err
	}
	// This tenant may have rewritten a lost name before its live successor.
	findSuccessor := t.host.Router.FindOwnerDuringRebuild
	nameErr := t.checkDeletedName(ctx)
	if failure.CodeOf(nameErr) == failure.TenantNotFound {
		findSuccessor = t.host.Router.FindLiveTenant // The store has lost the name, which may be that of a successor.
	} else if nameErr != nil {
		return nameErr
	}
	live, found, err := findSuccessor(ctx, t.name)
	if found && live.Tenant != t.id {
		return t.newReusedNameError(live.Tenant)
	}
	// A cached route makes the last owner load the tombstone again.
	return cmp.Or(err, nameErr, catalog.CheckNotPurged(t.getBackup().Manifest()))
}

func (t *Tenant) newReusedNameError(successor chain.TenantID) error {
	return failure.Errorf(failure.NotOwner, "the name %q now refers to tenant %s, expected %s", t.name, successor, t.id)
}

// checkDeletedName returns nil if the store binds the name of this deleted tenant to it.
func (t *Tenant) checkDeletedName(ctx context.Context) error {
	ctx, cancel := progress.WithStallTimeout(ctx, bindingTimeout)
	defer cancel()
	switch bound, err := catalog.ResolveName(ctx, t.host.Store, t.name); {
	case failure.CodeOf(err) == failure.Internal, failure.CodeOf(err) == failure.Unavailable:
		// The entry node then drops its route and asks its peers, one of which may serve a new tenant of the name.
		return failure.Errorf(failure.NotOwner, "tenant %s is deleted, and its name %q may have been reused: %v", t.id, t.name, err)
	case err == nil && bound != t.id:
		// A route that was read from a rolled-back binding leads here again. After an error, so does the next request.
		_ = catalog.UndoNameRollback(ctx, t.host.Store, t.name)
		return t.newReusedNameError(bound)
	default:
		return err
	}
}

// newDeletedWhileWaitingError makes the API route a request again, which then meets AdmitRequest.
func (t *Tenant) newDeletedWhileWaitingError() error {
	return failure.Errorf(failure.NotOwner, "tenant %q (%s) was deleted while the request waited", t.name, t.id)
}

// requestGate makes a tenant's requests wait while it is detached, and fails them once it is unloaded.
type requestGate struct {
	name string

	mutex sync.Mutex
	// resumed is not nil while requests are paused, and is closed to resume them.
	resumed   chan struct{}
	closedErr error
	// confirmRead is set by allowReads, for the rest of the tenant's time on this node.
	confirmRead atomic.Pointer[func(context.Context) error]
}

// allowReads admits SQL sessions although requests are paused. They cannot write, and confirm precedes each response.
func (g *requestGate) allowReads(confirm func(context.Context) error) {
	g.confirmRead.Store(&confirm)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.resumed != nil {
		close(g.resumed) // The waiters check again.
		g.resumed = make(chan struct{})
	}
}

func (g *requestGate) isReadOnly() bool { return g.confirmRead.Load() != nil }

func (g *requestGate) newPausedError() error {
	return failure.Errorf(failure.Unavailable, "tenant %q is being moved or deleted", g.name)
}

func (g *requestGate) pause() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.resumed == nil {
		g.resumed = make(chan struct{})
	}
}

func (g *requestGate) resume() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.resumed != nil {
		close(g.resumed)
		g.resumed = nil
	}
}

func (g *requestGate) close(cause error) {
	g.mutex.Lock()
	g.closedErr = cause
	g.mutex.Unlock()
	g.resume()
}

func (g *requestGate) getState() (resumed <-chan struct{}, closedErr error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.resumed, g.closedErr
}

func (g *requestGate) getClosedError() error {
	_, err := g.getState()
	return err
}

func (g *requestGate) admitsSessions() bool {
	resumed, err := g.getState()
	return (resumed == nil || g.isReadOnly()) && err == nil
}

// waitUntilOpen returns nil at a moment when no handoff of the tenant has started.
func (g *requestGate) waitUntilOpen(ctx context.Context) error { return g.waitForAdmission(ctx, false) }

// waitForAdmission is waitUntilOpen. For a session it also returns nil once reads are allowed.
func (g *requestGate) waitForAdmission(ctx context.Context, isSession bool) error {
	var timeout <-chan time.Time
	for {
		resumed, err := g.getState()
		if resumed == nil || err != nil || isSession && g.isReadOnly() {
			return err
		}
		if timeout == nil {
			timeout = time.After(resumeTimeout)
		}
		select {
		case <-resumed:
			continue
		case <-timeout:
		case <-ctx.Done():
		}
		return g.newPausedError()
	}
}

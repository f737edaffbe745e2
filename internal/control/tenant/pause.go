package tenant

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// sessionDrainTimeout is how long open sessions may continue after a pause starts.
	sessionDrainTimeout = 400 * time.Millisecond
	resumeTimeout       = 5 * time.Second
	pollInterval        = 5 * time.Millisecond
	retryInterval       = 500 * time.Millisecond
)

// beginChange excludes other moves, deletions and in-place restores until endChange.
func (t *Tenant) beginChange() error {
	if !t.changing.CompareAndSwap(false, true) {
		return failure.Errorf(failure.Conflict, "a move, deletion or restore of tenant %q is in progress", t.name)
	}
	return nil
}

func (t *Tenant) endChange() { t.changing.Store(false) }

// pauseRequests makes new requests wait, and ends the open sessions.
func (t *Tenant) pauseRequests() {
	t.mutex.Lock()
	database := t.database
	t.database, t.resumed = nil, make(chan struct{})
	t.userCount++
	t.mutex.Unlock()
	defer t.releasePages()
	if database == nil {
		return
	}
	for deadline := time.Now().Add(sessionDrainTimeout); database.SessionCount() > 0 && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	database.Close()
}

func (t *Tenant) resumeRequests() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.resumed != nil {
		close(t.resumed)
		t.resumed = nil
	}
}

func (t *Tenant) getPauseState() (resumed <-chan struct{}, closedErr error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.resumed, t.closedErr
}

// waitUntilResumed returns nil at a moment when no handoff of the tenant has started.
func (t *Tenant) waitUntilResumed(ctx context.Context) error {
	for {
		resumed, err := t.getPauseState()
		if resumed == nil || err != nil {
			return err
		}
		select {
		case <-resumed:
			continue
		case <-time.After(resumeTimeout):
		case <-ctx.Done():
		}
		return failure.Errorf(failure.Unavailable, "tenant %q is being moved or deleted", t.name)
	}
}

// commitChange applies the idempotent change to the manifest. Whether requests
// may resume depends on the outcome, so it retries until that is known.
func (t *Tenant) commitChange(change func(*manifest.Manifest)) error {
	return t.manager.retryStoreErrors(func(ctx context.Context) error {
		return t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
			change(next)
			return nil
		})
	})
}

// retryStoreErrors repeats attempt until it has a definite result or the manager closes.
func (m *Manager) retryStoreErrors(attempt func(context.Context) error) error {
	for {
		err := markOutcomeUnknown(attempt(m.lifetime))
		if failure.CodeOf(err) != failure.OutcomeUnknown || !contextutil.Sleep(m.lifetime, retryInterval) {
			return err
		}
		slog.Warn("a store change is retried until its outcome is known", "error", err)
	}
}

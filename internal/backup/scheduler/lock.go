package scheduler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
)

// errLockHeld reports that a job has yielded its slot while it waited for a Lock.
var errLockHeld = errors.New("other work of the tenant holds the lock")

// Lock excludes jobs and requests of one tenant from each other. Its waiters are served in order.
// The nil Lock excludes nothing.
type Lock chan struct{}

// NewLock returns a free Lock.
func NewLock() Lock { return make(Lock, 1) }

// Run calls work while it holds the lock. It returns the error of ctx if that ends first.
func (l Lock) Run(ctx context.Context, work func() error) error {
	if l == nil {
		return work()
	}
	if err := l.acquireLock(ctx); err != nil {
		return err
	}
	defer l.Release()
	if err := ctx.Err(); err != nil {
		return err
	}
	return work()
}

// acquireLock reports its wait as a failing write, because the holder may be retrying one without limit.
func (l Lock) acquireLock(ctx context.Context) error {
	if l.TryAcquire() {
		return nil
	}
	waitContext, endWait := context.WithCancel(ctx)
	defer endWait()
	// A timer in the select below would cost the waiter its position.
	go func() {
		for startedAt := time.Now(); contextutil.Sleep(waitContext, time.Second); {
			progress.RecordWriteFailure(ctx, startedAt, errLockHeld)
		}
	}()
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		if progress.HasYielded(ctx) {
			return fmt.Errorf("%w: %w", errLockHeld, ctx.Err())
		}
		return ctx.Err()
	}
}

// TryAcquire takes the lock if it is free.
func (l Lock) TryAcquire() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// Release frees the lock after a successful TryAcquire.
func (l Lock) Release() { <-l }

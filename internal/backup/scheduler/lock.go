package scheduler

import "context"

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
	select {
	case l <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer l.Release()
	if err := ctx.Err(); err != nil {
		return err
	}
	return work()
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

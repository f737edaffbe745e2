package register

import (
	"context"
	"errors"
	"sync"
)

// ErrWithdrawn reports a change that was not sent, because its Withdrawal came first.
var ErrWithdrawn = errors.New("the change was withdrawn before it was sent")

// Withdrawal gives a definite outcome to changes that have only read so far. It is safe for concurrent use.
type Withdrawal struct {
	mutex               sync.Mutex
	isSent, isWithdrawn bool
}

type withdrawalKey struct{}

// WithWithdrawal returns a context whose changes, of any register, the Withdrawal covers.
func WithWithdrawal(ctx context.Context) (context.Context, *Withdrawal) {
	withdrawal := new(Withdrawal)
	return context.WithValue(ctx, withdrawalKey{}, withdrawal), withdrawal
}

// TryWithdraw returns true if no change has been sent. None is sent afterwards.
func (w *Withdrawal) TryWithdraw() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isWithdrawn = !w.isSent
	return w.isWithdrawn
}

// beginSending precedes the first write of a change.
func beginSending(ctx context.Context) error {
	w, found := ctx.Value(withdrawalKey{}).(*Withdrawal)
	if !found {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isWithdrawn {
		return ErrWithdrawn
	}
	w.isSent = true
	return nil
}

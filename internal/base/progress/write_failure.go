package progress

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// minYieldDelay is how long a write must have failed before its work yields.
const minYieldDelay = 2 * time.Second

// ErrYielded is the cause with which a context of WithYield ends.
var ErrYielded = errors.New("the upload yields its slot to waiting work")

type writeFailureKey struct{}

// WithYield returns the context of work that holds one of a few slots. It ends with ErrYielded if one of the work's
// writes keeps failing while hasWaiter is true. The write must have failed for longer than the work ran before it,
// so a short fault does not discard a long upload. An enclosing WithYield still applies.
func WithYield(ctx context.Context, hasWaiter func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	startedAt := time.Now()
	return context.WithValue(ctx, writeFailureKey{}, func(failingSince time.Time, cause error) {
		RecordWriteFailure(ctx, failingSince, cause)
		if time.Since(failingSince) >= max(minYieldDelay, failingSince.Sub(startedAt)) && hasWaiter() {
			cancel(fmt.Errorf("%w: %s", ErrYielded, cause.Error()))
		}
	}), func() { cancel(nil) }
}

// RecordWriteFailure states that a write under ctx has failed with cause, and has not advanced after failingSince.
func RecordWriteFailure(ctx context.Context, failingSince time.Time, cause error) {
	if callback, ok := ctx.Value(writeFailureKey{}).(func(time.Time, error)); ok {
		callback(failingSince, cause)
	}
}

// HasYielded reports whether ctx has ended with ErrYielded.
func HasYielded(ctx context.Context) bool { return errors.Is(context.Cause(ctx), ErrYielded) }

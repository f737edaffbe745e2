// Package contextutil holds waits that a context can end.
package contextutil

import (
	"context"
	"time"
)

// Sleep reports whether duration passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return WaitForEvent(ctx, time.After(duration))
}

// WaitForEvent reports whether it received from events before ctx ended.
func WaitForEvent[T any](ctx context.Context, events <-chan T) bool {
	select {
	case <-events:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

package stream

import (
	"context"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// waitUntilDue returns once the time from getDeadline has passed. It calls
// getDeadline again whenever changed is notified. The zero time means never.
func waitUntilDue(ctx context.Context, changed contextutil.Signal, getDeadline func() time.Time) error {
	for ctx.Err() == nil {
		var expired <-chan time.Time
		if deadline := getDeadline(); !deadline.IsZero() {
			if time.Until(deadline) <= 0 {
				return nil
			}
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-changed:
		case <-expired:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// retryForever repeats operation until it succeeds, returns a backoff.Permanent
// error, or ctx ends. Delays stay short because they add to the lag after an outage.
func retryForever[T any](ctx context.Context, key string, operation func() (T, error)) (T, error) {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = 25*time.Millisecond, 500*time.Millisecond
	logLimiter := rate.Sometimes{Interval: time.Minute}
	return backoff.Retry(ctx, operation, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, _ time.Duration) {
			logLimiter.Do(func() { slog.Warn("retrying a stream write", "key", key, "error", err) })
		}))
}

package action

import (
	"context"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/failure"
)

// RetryInterval is the delay before a failed action is repeated.
const RetryInterval = 500 * time.Millisecond

// RetryUntilDefinite repeats attempt until its outcome is known or ctx ends.
func RetryUntilDefinite(ctx context.Context, attempt func(context.Context) error) (err error) {
	// Retry's own error is the cause of ctx, which would hide that the last attempt may take effect.
	_, _ = backoff.Retry(ctx, func() (struct{}, error) {
		if err = MarkOutcomeUnknown(attempt(ctx)); failure.CodeOf(err) != failure.OutcomeUnknown {
			return struct{}{}, nil
		}
		return struct{}{}, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(RetryInterval)), backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, _ time.Duration) {
			slog.Warn("a change is retried until its outcome is known", "error", err)
		}))
	return err
}

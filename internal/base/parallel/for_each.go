package parallel

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// ForEach calls work for each of values, at most concurrency at once, and returns the first error, which cancels the rest.
func ForEach[T any](ctx context.Context, values []T, concurrency int, work func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, value := range values {
		group.Go(func() (err error) {
			defer RecoverPanic(&err)
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(ctx, value)
		})
	}
	return group.Wait()
}

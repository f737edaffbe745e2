package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
)

const pollRetryTimeout = 15 * time.Second

// awaitOperation polls the operation at path until it finishes and decodes its result.
func (c *Client) awaitOperation(ctx context.Context, path string, result any) error {
	for {
		operation, err := c.pollOperation(ctx, path)
		switch {
		case err != nil:
			// The cause is not wrapped: ErrNotSent of a poll says nothing about the operation.
			return failure.Errorf(failure.OutcomeUnknown, "%s may still be running or may have completed: %s", path, err.Error())
		case operation.Error != nil:
			return operation.Error
		case operation.State == adminapi.OperationSucceeded:
			return json.Unmarshal(operation.Result, result)
		}
		progress.Report(ctx, cmp.Or(operation.Phase, operation.Kind), operation.CompletedBytes, operation.TotalBytes)
	}
}

func (c *Client) pollOperation(ctx context.Context, path string) (adminapi.Operation, error) {
	return backoff.Retry(ctx, func() (adminapi.Operation, error) {
		operation, err := Call[adminapi.Operation](ctx, c, http.MethodGet, path+"?wait=250ms", nil)
		if code := failure.CodeOf(err); err != nil && code != failure.Unavailable && code != failure.RateLimited {
			err = backoff.Permanent(err)
		}
		return operation, err
	}, backoff.WithMaxElapsedTime(pollRetryTimeout))
}

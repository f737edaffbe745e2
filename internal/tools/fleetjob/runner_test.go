package fleetjob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestRetryCallRepeatsAfterBacklogFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := Runner{RetryTimeout: time.Minute, Connect: func() (*client.Client, error) { return &client.Client{}, nil }}
		callCount := 0
		_, err := retryCall(t.Context(), &runner, func(*client.Client) (struct{}, error) {
			if callCount++; callCount < 3 {
				return struct{}{}, failure.Errorf(failure.BacklogFull, "the node log is full")
			}
			return struct{}{}, nil
		})
		require.NoError(t, err)
		require.Equal(t, 3, callCount)
	})
}

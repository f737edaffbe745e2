package objectstore

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

func TestUniformlySlowReadsAreNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newSimulatedEndpoint()
		countAttempts := func(latency time.Duration) int {
			var count atomic.Int64
			for range 50 {
				_, err := executeCall(t.Context(), target, target.newReadOptions(MethodGet, "key"), func(ctx context.Context) (bool, error) {
					count.Add(1)
					return contextutil.Sleep(ctx, latency), nil
				})
				require.NoError(t, err)
			}
			return int(count.Load())
		}
		assert.Greater(t, countAttempts(time.Second), 50)
		assert.Equal(t, 50, countAttempts(time.Second))
		countAttempts(30 * time.Millisecond)
		assert.Equal(t, readHedgeAfter, target.newReadOptions(MethodGet, "key").hedgeAfter)
	})
}

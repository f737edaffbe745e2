package objectstore

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLongRequestsOfABurstDial(t *testing.T) {
	for requestDuration, expectedCount := range map[time.Duration]int32{5 * time.Millisecond: 3, time.Second: 32} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount atomic.Int32
			dial := paceDials(func(context.Context, string, string) (net.Conn, error) {
				dialCount.Add(1)
				return nil, net.ErrClosed
			})
			ctx, cancel := context.WithTimeout(t.Context(), requestDuration)
			defer cancel()
			startTime := time.Now()
			var requests sync.WaitGroup
			for range 32 {
				requests.Go(func() { _, _ = dial(ctx, "", "") })
			}
			requests.Wait()
			require.Equal(t, expectedCount, dialCount.Load())
			require.LessOrEqual(t, time.Since(startTime), maxDialDelay)
		})
	}
}

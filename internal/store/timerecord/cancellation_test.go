package timerecord

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestFlushThatWaitsForAnotherEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New()
		store.SetHook(func(context.Context, memstore.Request, func() error) error {
			return failure.Errorf(failure.Unavailable, "injected outage")
		})
		nodeRanges := []clock.UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}
		recorder := NewRecorder(store, fakeClock{clock.NewBounded(nil), &nodeRanges})
		recorder.ObserveCommit(chain.TenantID{1}, 110, 110)
		flushWithTimeout := func(timeout time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			recorder.FlushRanges(ctx)
		}
		go flushWithTimeout(time.Minute)
		synctest.Wait()
		startTime := time.Now()
		flushWithTimeout(time.Second)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestReadsBeyondTheRateAreDelayedAndThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readsPerSecond = 4
		store := memstore.New()
		_, err := store.Put(t.Context(), "key", []byte{1}, objectstore.PutOptions{})
		require.NoError(t, err)
		limited, startTime := limitReadRate(store, readsPerSecond*minReadChargeBytes), time.Now()
		readByte := func() error {
			return objectstore.ReadRangeVerified(t.Context(), limited, "key", 0, make([]byte, 1),
				func([]byte) error { return nil })
		}
		var reads sync.WaitGroup
		var successCount atomic.Int64
		for range 100 {
			reads.Go(func() {
				if err := readByte(); err == nil {
					successCount.Add(1)
				} else {
					assert.Equal(t, failure.RateLimited, failure.CodeOf(err))
				}
			})
		}
		reads.Wait()
		// One read is due exactly at its deadline.
		require.InDelta(t, readsPerSecond*(1+maxReadDelay.Seconds()), successCount.Load(), 1)
		require.NoError(t, readByte())
		require.Equal(t, maxReadDelay+time.Second/readsPerSecond, time.Since(startTime), "a refusal has no cost")
	})
}

func TestDelayedReadEndsWithTheDeadlineOfItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New()
		_, err := store.Put(t.Context(), "key", []byte{1}, objectstore.PutOptions{})
		require.NoError(t, err)
		limited := limitReadRate(store, minReadChargeBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		for _, expected := range []error{nil, context.DeadlineExceeded} {
			err := objectstore.ReadRangeVerified(ctx, limited, "key", 0, make([]byte, 1), func([]byte) error { return nil })
			require.ErrorIs(t, err, expected)
		}
	})
}

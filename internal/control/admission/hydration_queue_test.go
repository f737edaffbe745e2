package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// startHydration sends sizeBytes to started at each attempt. An attempt takes a minute.
func startHydration(t *testing.T, queue *HydrationQueue, sizeBytes int64, isStandby bool, started chan<- int64) {
	hydrate := func(ctx context.Context) error {
		started <- sizeBytes
		contextutil.Sleep(ctx, time.Minute)
		return ctx.Err()
	}
	go func() {
		for queue.RunHydration(t.Context(), sizeBytes, func() bool { return isStandby }, hydrate) != nil {
			if !contextutil.Sleep(t.Context(), time.Second) {
				return
			}
		}
	}()
	synctest.Wait()
}

func TestOwnersPreemptAndOvertakeStandbys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, started := NewHydrationQueue(0), make(chan int64, 4)
		startHydration(t, queue, 1<<30, true, started)
		startHydration(t, queue, 9<<30, false, started)
		require.Len(t, started, 2, "the owner does not wait for the standby")
		startHydration(t, queue, 60<<30, false, started)
		time.Sleep(time.Hour)
		require.Equal(t, []int64{1 << 30, 9 << 30, 60 << 30, 1 << 30}, []int64{<-started, <-started, <-started, <-started})
		synctest.Wait() // It orders the last hydration before this read.
		require.Equal(t, NewHydrationQueue(0).freeBytes, queue.freeBytes)
	})
}

func TestSmallHydrationsOvertakeLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, started := NewHydrationQueue(0), make(chan int64, 4)
		for _, sizeBytes := range []int64{60 << 30, 9 << 30, 1 << 30, 30 << 20} {
			startHydration(t, queue, sizeBytes, false, started)
		}
		require.Len(t, started, 2, "a small one runs beside one large one")
		time.Sleep(time.Hour)
		require.Equal(t, []int64{60 << 30, 30 << 20, 1 << 30, 9 << 30}, []int64{<-started, <-started, <-started, <-started})
	})
}

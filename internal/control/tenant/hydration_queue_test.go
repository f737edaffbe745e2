package tenant

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallHydrationsOvertakeLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, started := newHydrationQueue(0), make(chan int64, 4)
		for _, sizeBytes := range []int64{60 << 30, 9 << 30, 1 << 30, 30 << 20} {
			go func() {
				release, _ := queue.acquireMemory(t.Context(), sizeBytes)
				started <- sizeBytes
				time.Sleep(time.Minute)
				release()
			}()
			synctest.Wait()
		}
		require.Len(t, started, 2, "a small one runs beside one large one")
		time.Sleep(time.Hour)
		require.Equal(t, []int64{60 << 30, 30 << 20, 1 << 30, 9 << 30}, []int64{<-started, <-started, <-started, <-started})
	})
}

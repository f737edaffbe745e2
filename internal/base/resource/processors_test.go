package resource

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachNonPreemptibleGoroutineAddsAProcessorWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nonPreemptibleCount atomic.Int64
		settings := make(chan int, 100)
		go AdjustProcessors(t.Context(), 2, nonPreemptibleCount.Load, func(count int) int {
			settings <- count
			return 0
		})
		for _, count := range []int64{0, 8, 8, 10_000, 0} {
			nonPreemptibleCount.Store(count)
			time.Sleep(time.Second)
		}
		require.Len(t, settings, 3)
		require.Equal(t, []int{10, 2 + maxAddedProcessors, 2}, []int{<-settings, <-settings, <-settings})
	})
}

package timeslice

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The runtime also polls every 10 ms, and so may end any one wait early.
func TestIdleWaiterFollowsTheGoroutinesThatYield(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	idle := NewIdleWaiter()
	defer idle.Close()
	const roundCount = 200
	completeCount := 0
	for range roundCount {
		var isComplete atomic.Bool
		go func() {
			for range 5 {
				runtime.Gosched()
			}
			isComplete.Store(true)
		}()
		if idle.WaitUntilIdle(); isComplete.Load() {
			completeCount++
		}
	}
	require.Greater(t, completeCount, roundCount/2)
}

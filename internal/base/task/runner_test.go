package task_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/task"
)

// startLoop counts the finished runs of a job that takes a second and repeats after a minute.
func startLoop(ctx context.Context, name string) *atomic.Int32 {
	runCount := new(atomic.Int32)
	go func() {
		for range task.Repeat(ctx, name, time.Minute) {
			time.Sleep(time.Second)
			runCount.Add(1)
		}
	}()
	synctest.Wait()
	return runCount
}

func TestLoopRepeatsUntilItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		plain, controlled := startLoop(ctx, "audit"), startLoop(task.WithRunner(ctx, new(task.Runner)), "audit")
		time.Sleep(150 * time.Second)
		cancel()
		time.Sleep(time.Hour)
		require.EqualValues(t, 2, plain.Load())
		require.EqualValues(t, 2, controlled.Load())
	})
}

func TestPauseWaitsForTheRunningJobAndHoldsLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := new(task.Runner)
		ctx, cancel := context.WithCancel(task.WithRunner(t.Context(), runner))
		paused, other := startLoop(ctx, "audit"), startLoop(ctx, "scrub")
		time.Sleep(time.Minute + time.Millisecond)
		resume := runner.Pause(ctx, "audit")
		require.EqualValues(t, 1, paused.Load())
		time.Sleep(150 * time.Second)
		require.EqualValues(t, 1, paused.Load())
		require.EqualValues(t, 3, other.Load())
		resume()
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 2, paused.Load())

		runner.Pause(ctx, "audit")
		cancel()
		runner.RunJob(ctx, "audit", func() { t.Error("a paused job has run") })
	})
}

func TestRunNowWaitsForOneRunOfEveryLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := new(task.Runner)
		ctx := task.WithRunner(t.Context(), runner)
		first, second := startLoop(ctx, "audit"), startLoop(ctx, "audit")
		for expected := range int32(3) {
			require.Equal(t, []int32{expected, expected}, []int32{first.Load(), second.Load()})
			require.Equal(t, 2, runner.RunNow(ctx, "audit"))
		}
		require.Zero(t, runner.RunNow(ctx, "unknown"))
	})
}

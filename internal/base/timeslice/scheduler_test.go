package timeslice_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// pollInterval is the simulated computation between two polls.
const pollInterval = 20 * time.Microsecond

type fixture struct {
	*timeslice.Scheduler
	ctx            context.Context
	workers        sync.WaitGroup
	computingCount atomic.Int64
}

// runWithScheduler also checks that the end of the context ends every wait and frees every slot.
func runWithScheduler(t *testing.T, coreCount int, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		pool := resource.NewPool(resource.CPU, int64(coreCount))
		f := &fixture{Scheduler: timeslice.NewScheduler(coreCount, pool), ctx: ctx}
		defer func() {
			cancel()
			f.workers.Wait()
			assert.Zero(t, pool.GetUsage().Reserved)
		}()
		test(t, f)
	})
}

// compute runs a Task for duration, and returns how long it waited in addition.
func (f *fixture) compute(group *timeslice.Group, duration time.Duration, isLockHolder bool) time.Duration {
	var task timeslice.Task
	startTime := time.Now()
	task.Start(f.ctx, group)
	defer task.Finish()
	if isLockHolder {
		task.MarkLockHolder()
	}
	for range duration / pollInterval {
		if task.Poll(); f.ctx.Err() != nil {
			break
		}
		f.computingCount.Add(1)
		time.Sleep(pollInterval)
		f.computingCount.Add(-1)
	}
	return time.Since(startTime) - duration
}

func (f *fixture) startScans(count int) *timeslice.Group {
	group := f.NewGroup()
	for range count {
		f.workers.Go(func() { f.compute(group, time.Hour, false) })
	}
	time.Sleep(10 * time.Millisecond)
	return group
}

func TestLongTasksLeaveCoresFree(t *testing.T) {
	for coreCount, expectedSlotCount := range map[int]int64{1: 1, 2: 1, 4: 3, 8: 6} {
		runWithScheduler(t, coreCount, func(t *testing.T, f *fixture) {
			for range 4 {
				f.startScans(128)
			}
			for range 100 {
				time.Sleep(time.Millisecond)
				synctest.Wait()
				require.Equal(t, expectedSlotCount, f.computingCount.Load())
			}
		})
	}
}

func TestSpareCoresAreLentUntilAShortTaskRuns(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		requireComputingAfter := func(delay time.Duration, expectedCount int64) {
			time.Sleep(delay)
			synctest.Wait()
			require.Equal(t, expectedCount, f.computingCount.Load())
		}
		f.startScans(4)
		requireComputingAfter(time.Second, 2)
		require.Zero(t, f.compute(f.NewGroup(), 100*time.Microsecond, false))
		requireComputingAfter(3*time.Millisecond, 1)
		requireComputingAfter(900*time.Millisecond, 1)
		requireComputingAfter(200*time.Millisecond, 2)
	})
}

func TestShortTaskOfAQuietGroupNeverWaits(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		f.startScans(128)
		require.Zero(t, f.compute(f.NewGroup(), 300*time.Microsecond, false))
	})
}

func TestShareDependsOnNeitherTaskCountNorIdleTime(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, f *fixture) {
		quiet := f.NewGroup()
		f.startScans(128)
		time.Sleep(time.Second)
		require.InEpsilon(t, 200*time.Millisecond, f.compute(quiet, 200*time.Millisecond, false), 0.05)
	})
}

func TestLongTasksDelayNeitherTheLockHolderNorShortTasksOfTheirGroup(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		group := f.startScans(32)
		time.Sleep(time.Second)
		require.Zero(t, f.compute(group, 300*time.Microsecond, true))
		require.LessOrEqual(t, f.compute(group, 300*time.Microsecond, false), 4*time.Millisecond)
		require.LessOrEqual(t, f.compute(group, 100*time.Millisecond, true), 204*time.Millisecond)
	})
}

func TestOverloadedGroupFinishesSomeTasksEarly(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		group := f.NewGroup()
		var finishedCount atomic.Int64
		for range 128 {
			f.workers.Go(func() {
				f.compute(group, 50*time.Millisecond, false)
				finishedCount.Add(1)
			})
		}
		time.Sleep(2 * time.Second) // Round robin would finish none.
		require.GreaterOrEqual(t, finishedCount.Load(), int64(16))
	})
}

func TestOverloadedGroupStartsFewTasks(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		group := f.NewGroup()
		var startedCount atomic.Int64
		for range 512 {
			f.workers.Go(func() {
				var task timeslice.Task
				task.Start(f.ctx, group)
				defer task.Finish()
				task.Poll()
				for startedCount.Add(1); f.ctx.Err() == nil; task.Poll() {
					time.Sleep(pollInterval)
				}
			})
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		require.InDelta(t, 33, startedCount.Load(), 1)
		require.Zero(t, f.compute(group, 300*time.Microsecond, true), "the lock holder")
	})
}

// repeatQueries lets each client of one Group repeat a Task of 20 ms for a minute, in which one slot can finish 3,000.
func (f *fixture) repeatQueries(clientCount int, timeout time.Duration) (finishedCount, timeoutCount *atomic.Int64) {
	group, endTime := f.NewGroup(), time.Now().Add(time.Minute)
	finishedCount, timeoutCount = new(atomic.Int64), new(atomic.Int64)
	for range clientCount {
		f.workers.Go(func() {
			for time.Now().Before(endTime) {
				ctx, cancel := context.WithTimeout(f.ctx, timeout)
				var task timeslice.Task
				task.Start(ctx, group)
				counter := finishedCount
				for range 20 {
					if task.Poll(); ctx.Err() != nil {
						counter = timeoutCount
						break
					}
					time.Sleep(time.Millisecond)
				}
				counter.Add(1)
				task.Finish()
				cancel()
			}
		})
		time.Sleep(timeout / time.Duration(clientCount))
	}
	f.workers.Wait()
	return finishedCount, timeoutCount
}

func TestNoTaskTimesOutIfAllCanFinishInArrivalOrder(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		_, timeoutCount := f.repeatQueries(200, 15*time.Second)
		require.Zero(t, timeoutCount.Load())
	})
}

func TestQueueThatNeverDrainsStillFinishesTasks(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		finishedCount, _ := f.repeatQueries(512, 5*time.Second)
		require.Greater(t, finishedCount.Load(), int64(2500))
	})
}

func TestQuietGroupDoesNotWaitForAllBusyOnesAfterAPause(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		for range 40 {
			f.startScans(1)
		}
		time.Sleep(time.Second)
		quiet := f.NewGroup()
		release, err := quiet.AcquireSlot(f.ctx)
		require.NoError(t, err)
		time.Sleep(15 * time.Millisecond)
		release()
		require.LessOrEqual(t, f.compute(quiet, time.Millisecond, false), 2*time.Millisecond)
	})
}

func TestTasksThatNeverPollAreBoundedAndKeepNoSlot(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		group := f.startScans(1) // Its queue makes the others start with a slot.
		f.startScans(1)
		var startedCount atomic.Int64
		for range 128 {
			f.workers.Go(func() {
				var task timeslice.Task
				task.Start(f.ctx, group)
				defer task.Finish()
				task.Poll()
				startedCount.Add(1)
				<-f.ctx.Done()
			})
		}
		time.Sleep(time.Second)
		require.InDelta(t, 2, startedCount.Load(), 1)
		require.LessOrEqual(t, f.compute(f.NewGroup(), 100*time.Millisecond, false), 104*time.Millisecond)
	})
}

func TestReleasedTaskHoldsNoSlot(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		var task timeslice.Task
		task.Start(f.ctx, f.NewGroup())
		defer task.Finish()
		for range 100 {
			task.Poll()
			time.Sleep(pollInterval)
		}
		task.Release()
		require.Zero(t, f.compute(f.NewGroup(), 10*time.Millisecond, false))
	})
}

func TestDiskReadsOfShortTasksOverlap(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, f *fixture) {
		group, startTime := f.NewGroup(), time.Now()
		for range 64 {
			f.workers.Go(func() {
				var task timeslice.Task
				task.Start(f.ctx, group)
				defer task.Finish()
				for range 10 {
					task.BeginRead()
					time.Sleep(time.Millisecond)
					task.EndRead()
				}
			})
			synctest.Wait()
		}
		f.workers.Wait()
		require.Equal(t, 10*time.Millisecond, time.Since(startTime))
	})
}

func TestDatabasesOfOneOwnerShareAGroupUntilAllHaveClosedIt(t *testing.T) {
	scheduler := timeslice.NewScheduler(2, nil)
	source := scheduler.OpenGroup("owner")
	require.Same(t, source, scheduler.OpenGroup("owner"))
	source.Close()
	require.Same(t, source, scheduler.OpenGroup("owner"))
	source.Close()
	source.Close()
	require.NotSame(t, source, scheduler.OpenGroup("owner"))
}

package scheduler_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestQueueBoundsConcurrencyAndKeepsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, completed := scheduler.NewQueue(1), make(chan int)
		for index := range 5 {
			queue.Submit(nil, func() { completed <- index })
		}
		for expected := range 5 {
			synctest.Wait()
			running, waiting := queue.CountJobs()
			require.Equal(t, []int{1, 4 - expected}, []int{running, waiting})
			require.Equal(t, expected, <-completed)
		}
	})
}

func TestExplicitWorkTakesTurnsWithLongStatements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := timeslice.NewScheduler(2, nil)
		budget := scheduler.NewBudget(1, 0, cores.OpenGroup("backup"))
		releaseStatement, err := cores.OpenGroup("tenant").AcquireSlot(t.Context())
		require.NoError(t, err)
		startTime := time.Now()
		time.AfterFunc(2*time.Millisecond, releaseStatement)
		for _, class := range []scheduler.Class{scheduler.LogCompaction, scheduler.Explicit} {
			require.Zero(t, time.Since(startTime))
			release, err := budget.AcquireCPU(scheduler.WithClass(t.Context(), class), 0)
			require.NoError(t, err)
			release()
		}
		require.Equal(t, 2*time.Millisecond, time.Since(startTime))
	})
}

func TestBackgroundWorkCannotTakeTheCPUOfOtherClasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := scheduler.NewBudget(1, 0, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, class := range []scheduler.Class{scheduler.Background, scheduler.LogCompaction, scheduler.Explicit} {
			_, err := budget.AcquireCPU(scheduler.WithClass(ctx, class), 0)
			require.NoError(t, err)
		}
		_, err := budget.AcquireCPU(ctx, 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestBandwidthIsLimitedAndSharedEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := scheduler.NewBudget(1, 1<<20, nil).LimitStore(memstore.New())
		measurePut := func(class scheduler.Class, key string, mebibytes int) time.Duration {
			start := time.Now()
			_, err := store.Put(scheduler.WithClass(t.Context(), class), key, make([]byte, mebibytes<<20), objectstore.PutOptions{})
			assert.NoError(t, err)
			return time.Since(start)
		}
		largeDuration := make(chan time.Duration)
		go func() { largeDuration <- measurePut(scheduler.Background, "large", 20) }()
		synctest.Wait()
		require.Zero(t, measurePut(scheduler.Explicit, "explicit", 5))
		require.Equal(t, 2*time.Second, measurePut(scheduler.LogCompaction, "small", 1))
		require.Equal(t, 20*time.Second, <-largeDuration)
	})
}

func TestNextRunDependsOnlyOnTenantAndPeriod(t *testing.T) {
	tenant, now := chain.NewTenantID(), chain.Now()
	next := scheduler.FindNextRun(tenant, time.Hour, now)
	require.True(t, now < next && next <= now.Add(time.Hour))
	require.Equal(t, next, scheduler.FindNextRun(tenant, time.Hour, next-1))
	require.Equal(t, next.Add(time.Hour), scheduler.FindNextRun(tenant, time.Hour, next))
}

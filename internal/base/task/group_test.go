package task_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/task"
)

func TestCloseCancelsAndWaitsForAdmittedTasksAndRefusesLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, startTime := task.NewGroup(t.Context()), time.Now()
		group.Go(func(ctx context.Context) {
			<-ctx.Done()
			time.Sleep(time.Second)
		})
		ctx, end, ok := group.Begin(t.Context())
		require.True(t, ok)
		go func() {
			<-ctx.Done()
			time.Sleep(2 * time.Second)
			end()
		}()

		group.Close()
		require.Equal(t, 2*time.Second, time.Since(startTime))

		_, _, ok = group.Begin(t.Context())
		require.False(t, ok)
		group.Go(func(context.Context) { t.Error("a task started after Close") })
		synctest.Wait()
	})
}

package progress_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/progress"
)

func TestStallTimeoutExpiresOnlyAfterTheLastStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancelOuter := progress.WithStallTimeout(t.Context(), 2*time.Second)
		defer cancelOuter()
		inner, cancelInner := progress.WithStallTimeout(outer, time.Hour)
		defer cancelInner()
		for range 10 {
			time.Sleep(time.Second)
			progress.RecordStep(inner)
		}
		lastStepTime := time.Now()
		for range 4 {
			progress.ExpectStepDuration(inner, time.Second)
			time.Sleep(time.Second)
		}
		derived, cancelDerived := context.WithCancel(inner)
		defer cancelDerived()
		<-derived.Done()
		require.Equal(t, 5*time.Second, time.Since(lastStepTime))
		require.ErrorIs(t, derived.Err(), context.DeadlineExceeded)
	})
}

func TestCancelledStallTimeoutIsNoTimeout(t *testing.T) {
	ctx, cancel := progress.WithStallTimeout(t.Context(), time.Hour)
	cancel()
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

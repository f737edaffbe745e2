package progress_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/progress"
)

func TestWorkYieldsOnlyToAWaiterAndAfterALongFailure(t *testing.T) {
	for _, test := range []struct {
		workDuration, failureDuration time.Duration
		hasWaiter, expectsYield       bool
	}{
		{0, time.Second, true, false},
		{0, 3 * time.Second, true, true},
		{0, time.Hour, false, false},
		{time.Minute, 30 * time.Second, true, false},
		{time.Minute, 2 * time.Minute, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := progress.WithYield(t.Context(), func() bool { return test.hasWaiter })
			defer cancel()
			time.Sleep(test.workDuration)
			failingSince := time.Now()
			time.Sleep(test.failureDuration)
			progress.RecordWriteFailure(ctx, failingSince, io.ErrUnexpectedEOF)
			require.Equal(t, test.expectsYield, progress.HasYielded(ctx), "%+v", test)
		})
	}
}

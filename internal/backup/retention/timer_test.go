package retention

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

func TestMonotonicProofAllowsForASlew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = time.Minute
		var timer Timer
		createdAt := chain.Now()
		readRanges := func(context.Context) ([]clock.UncertainRange, error) { return nil, nil }
		findCutoff := func(period time.Duration) chain.Time { return chain.Now().Add(-time.Hour - period) }
		requireElapsed := func(expected bool) {
			require.Equal(t, expected, timer.MeasureRemainder(findCutoff, createdAt, period) <= 0)
			hasElapsed, err := timer.ConfirmElapsed(t.Context(), readRanges, findCutoff, createdAt, period)
			require.NoError(t, err)
			require.Equal(t, expected, hasElapsed)
		}
		requireElapsed(false)
		time.Sleep(period + 5*time.Second)
		requireElapsed(false)
		time.Sleep(time.Second)
		requireElapsed(true)
	})
}

package clock

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestExpiryFollowsAJumpSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{}
		bounded := errors.newBounded()
		errors.exchangeMessages(bounded, func() { require.Equal(t, chain.Now(), bounded.GetExpiryTime()) })
		errors.machine, errors.store = time.Hour, time.Hour
		errors.exchangeMessages(bounded, func() {})
		for _, expectedDelay := range []time.Duration{time.Hour, time.Hour / 2, 0, 0} {
			assert.InDelta(t, expectedDelay, time.Duration(bounded.Now()-bounded.GetExpiryTime()), float64(time.Second))
			time.Sleep(catchUpDivisor * time.Hour / 2)
		}
	})
}

func TestCutoffCountsNoJumpAsElapsedTime(t *testing.T) {
	for label, test := range map[string]struct {
		jumps       []time.Duration
		expectedLag time.Duration
	}{
		"forward":               {[]time.Duration{time.Minute, time.Hour}, time.Hour + time.Minute},
		"reverted":              {[]time.Duration{time.Minute, time.Hour, -time.Hour}, time.Minute},
		"both reverted at once": {[]time.Duration{time.Minute, time.Hour, -2 * time.Hour}, 0},
		"after a correction":    {[]time.Duration{-time.Minute, time.Hour}, time.Hour},
		"more than are kept":    {slices.Repeat([]time.Duration{time.Hour}, 2*maxJumpCount), 2 * maxJumpCount * time.Hour},
	} {
		t.Run(label, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bounded := NewBounded(chain.Now)
				for _, size := range test.jumps {
					bounded.jumps.addJump(size)
				}
				time.Sleep(month - time.Second)
				assert.Equal(t, chain.Now().Add(-month-test.expectedLag), bounded.FindCutoff(month))
				time.Sleep(time.Second)
				assert.Equal(t, chain.Now().Add(-month), bounded.FindCutoff(month))
			})
		})
	}
}

func TestSingleNodeOutlastsABriefStepOfAMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{}
		bounded := errors.newBounded()
		for _, step := range []time.Duration{0, month, 0} {
			errors.machine, errors.store = step, step
			errors.exchangeMessages(bounded, func() { require.Zero(t, measureError(bounded)) })
			assert.InDelta(t, step, bounded.MeasureUncertainty(), float64(Resolution))
		}
	})
}

func TestReadingsFromBeforeASuspensionStopVoting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{peers: make([]time.Duration, maxPeerCount)}
		bounded := errors.newBounded()
		errors.exchangeMessages(bounded, func() {})
		*errors = clockErrors{machine: time.Minute, store: time.Minute}
		mislabeled := bounded.Now()
		errors.exchangeMessages(bounded, func() {})
		assert.Equal(t, time.Minute, measureError(bounded))
		ranges := bounded.ListUncertainRanges()
		expected := UncertainRange{First: mislabeled, Last: mislabeled, Offset: time.Minute, Until: mislabeled.Add(time.Minute)}
		assert.True(t, ranges[len(ranges)-1].Covers(expected), "%+v", ranges)
	})
}

package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestDriftDuringAnOutageIsNoStepOfTheStore(t *testing.T) {
	for _, peerCount := range []int{0, 2} {
		for outage, isUncertain := range map[time.Duration]bool{2 * time.Second: false, 10 * time.Second: true, 50 * time.Second: true} {
			synctest.Test(t, func(t *testing.T) {
				errors := &clockErrors{peers: make([]time.Duration, peerCount)}
				bounded := errors.newBounded()
				errors.exchangeMessages(bounded, func() {})
				outageStart := chain.Now()
				time.Sleep(outage)
				errors.store = -4 * time.Second
				errors.exchangeMessages(bounded, func() {})
				ranges := bounded.ListUncertainRanges()
				if !isUncertain {
					require.Empty(t, ranges)
					return
				}
				require.Len(t, ranges, 1)
				require.LessOrEqual(t, ranges[0].First, outageStart)
				require.LessOrEqual(t, ranges[0].Offset, errors.store)
			})
		}
	}
}

package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestAlternatingStoreClocksMakeOneLastingDispute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{peers: make([]time.Duration, 2)}
		bounded := errors.newBounded()
		errors.exchangeMessages(bounded, func() {})
		for index := range 200 {
			time.Sleep(100 * time.Millisecond)
			bounded.ObserveStore(time.Now(), time.Now(), time.Now().Add(time.Duration(index%2)*5*time.Second).Truncate(time.Second))
		}
		lastDisputedTime := chain.Now()
		for range 3 {
			errors.exchangeMessages(bounded, func() {})
		}
		require.Zero(t, bounded.MeasureUncertainty())
		ranges := bounded.ListUncertainRanges()
		require.Less(t, len(ranges), 10)
		last := ranges[len(ranges)-1]
		require.False(t, last.IsProvisional())
		require.GreaterOrEqual(t, last.Last, lastDisputedTime)
		require.GreaterOrEqual(t, last.Offset, 5*time.Second)
	})
}

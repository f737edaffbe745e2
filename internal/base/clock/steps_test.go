package clock

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func isAffected(bounded *Bounded, timestamp chain.Time) bool {
	return slices.ContainsFunc(bounded.ListUncertainRanges(), func(uncertain UncertainRange) bool { return uncertain.Affects(timestamp) })
}

func TestStepOfEveryPeerLeavesNoTimestampUncertainAfterItsReturn(t *testing.T) {
	for _, step := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				errors := &clockErrors{peers: make([]time.Duration, 2)}
				bounded := errors.newBounded()
				errors.exchangeMessages(bounded, func() {})
				errors.peers = []time.Duration{step, step}
				errors.exchangeMessages(bounded, func() {})
				duringStep := chain.Now()
				require.Equal(t, step > 0, isAffected(bounded, duringStep), "only a step forward may be a pause of the node and the store")
				errors.exchangeMessages(bounded, func() {})
				errors.peers = make([]time.Duration, 2)
				errors.exchangeMessages(bounded, func() {})
				require.False(t, isAffected(bounded, duringStep))
				require.Zero(t, measureError(bounded))
			})
		})
	}
}

func TestNodesThatRunFastAtAnyRateDuringAnOutageRecordUncertainTimes(t *testing.T) {
	const outage = 50 * time.Second
	for _, lead := range []time.Duration{7 * time.Second, 25 * time.Second, 45 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				errors := &clockErrors{peers: make([]time.Duration, 2)}
				bounded := errors.newBounded()
				errors.exchangeMessages(bounded, func() {})
				time.Sleep(outage)
				errors.store = -lead // The simulated time is that of the nodes.
				errors.exchangeMessages(bounded, func() {})
				require.GreaterOrEqual(t, bounded.BoundError().Ahead, lead-Resolution)
				require.True(t, isAffected(bounded, chain.Now().Add(-lead)))
			})
		})
	}
}

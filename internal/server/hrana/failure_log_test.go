package hrana

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailureAffectsOnlyEarlierDeliveriesOnItsConnectionUntilItIsEvicted(t *testing.T) {
	log := newFailureLog()
	isAffected := func(delivery Delivery) bool {
		return log.AnswerQuery(FailureQuery{Delivery: delivery, Baton: 1}) != Failure{}
	}
	earlier, other := log.BeginDelivery(1, 7), log.BeginDelivery(2, 7)
	log.Record(NewFailure(FailureKey{Connection: 1}))
	later := log.BeginDelivery(1, 7)
	require.True(t, isAffected(earlier))
	require.False(t, isAffected(other))
	for index := range uint64(maxLoggedFailures) {
		log.Record(NewFailure(FailureKey{Baton: index + 2}))
	}
	require.True(t, isAffected(earlier))
	require.False(t, isAffected(later))
	require.True(t, isAffected(newFailureLog().BeginDelivery(2, 7)), "a delivery by an earlier process")
}

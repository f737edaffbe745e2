package clock

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestSlowAnswerOfTheStoreConfirmsNoCommitAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 5 * time.Second
		bounded := NewBounded(nil)
		bounded.ObserveStore(time.Now(), time.Now(), time.Now())
		time.Sleep(time.Second)
		commitTime := bounded.Now()
		time.Sleep(time.Second)
		sent := time.Now()
		time.Sleep(pause)
		bounded.ObserveStore(sent, time.Now(), sent.Add(pause))
		bounded.ObserveStore(time.Now(), time.Now(), time.Now().Add(pause))
		ranges := bounded.ListUncertainRanges()
		require.Len(t, ranges, 1)
		require.True(t, ranges[0].Covers(UncertainRange{First: commitTime, Last: commitTime, Offset: pause}), "%+v", ranges)
	})
}

func TestConfirmationEndsOnceTheMachineAndTheStoreAreEarlier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machineError := time.Minute
		bounded := NewBounded(func() chain.Time { return chain.Now().Add(machineError) })
		bounded.ContinueConfirmedTime(bounded.Now())
		isPresentAffected := func() bool {
			time.Sleep(time.Second)
			bounded.ObserveStore(time.Now(), time.Now(), time.Now())
			return slices.ContainsFunc(bounded.ListUncertainRanges(), func(uncertain UncertainRange) bool {
				return uncertain.Offset < 0 && uncertain.Affects(chain.Now())
			})
		}
		require.False(t, isPresentAffected())
		machineError = 0
		require.True(t, isPresentAffected())
		require.Equal(t, chain.Now(), bounded.Now())
	})
}

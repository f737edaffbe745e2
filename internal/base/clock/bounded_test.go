package clock

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	roundTrip = 20 * time.Millisecond
	month     = 31 * 24 * time.Hour
)

// clockErrors holds how far each machine's clock is ahead of the simulated time.
type clockErrors struct {
	machine, store time.Duration
	peers          []time.Duration
}

func (e *clockErrors) newBounded() *Bounded {
	return NewBounded(func() chain.Time { return chain.Now().Add(e.machine) })
}

// exchangeMessages has bounded hear from every machine several times, at varying fractions of a second.
func (e *clockErrors) exchangeMessages(bounded *Bounded, afterEachAnswer func()) {
	for range 40 {
		sent := time.Now()
		time.Sleep(roundTrip / 2)
		answered := time.Now()
		time.Sleep(roundTrip / 2)
		bounded.ObserveStore(sent, time.Now(), answered.Add(e.store).Truncate(time.Second))
		afterEachAnswer()
		for index, peerError := range e.peers {
			bounded.ObservePeer(fmt.Sprint(index), sent, time.Now(), chain.TimeOf(answered.Add(peerError)))
			afterEachAnswer()
		}
		time.Sleep(110 * time.Millisecond)
	}
}

func measureError(bounded *Bounded) time.Duration { return time.Duration(bounded.Now() - chain.Now()) }

func TestNoSingleClockMovesARunningNode(t *testing.T) {
	steps := map[string]func(*clockErrors, time.Duration){
		"machine": func(errors *clockErrors, step time.Duration) { errors.machine = step },
		"store":   func(errors *clockErrors, step time.Duration) { errors.store = step },
		"peer": func(errors *clockErrors, step time.Duration) {
			if len(errors.peers) > 0 {
				errors.peers[0] = step
			}
		},
	}
	for name, applyStep := range steps {
		for peerCount := range 4 {
			for _, step := range []time.Duration{300 * time.Millisecond, -2 * time.Second, time.Minute, time.Hour, month, -month} {
				t.Run(fmt.Sprintf("%s/peers=%d/%s", name, peerCount, step), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						errors := &clockErrors{peers: make([]time.Duration, peerCount)}
						bounded := errors.newBounded()
						requireExact := func() { require.Zero(t, measureError(bounded)) }
						errors.exchangeMessages(bounded, requireExact)
						for _, current := range []time.Duration{step, 0} {
							applyStep(errors, current)
							requireExact()
							errors.exchangeMessages(bounded, requireExact)
							assert.Equal(t, errors.machine, bounded.MeasureMachineError())
						}
					})
				})
			}
		}
	}
}

func TestStartingNodeTakesTheTimeOfTheMajority(t *testing.T) {
	for name, errors := range map[string]*clockErrors{
		"machine ahead":         {machine: month, peers: []time.Duration{0}},
		"machine behind":        {machine: -month, peers: []time.Duration{0, 0}},
		"machine and peer":      {machine: time.Hour, peers: []time.Duration{-time.Minute, 0}},
		"store ahead":           {store: time.Minute, peers: []time.Duration{0, 0}},
		"single node, a minute": {machine: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bounded := errors.newBounded()
				errors.exchangeMessages(bounded, func() {})
				assert.LessOrEqual(t, measureError(bounded).Abs(), tolerance)
				assert.NoError(t, bounded.CheckUndisputed())
			})
		})
	}
}

func TestUndecidableDisputeIsReportedAndUsesTheEarlierTime(t *testing.T) {
	for _, errors := range []*clockErrors{{machine: month}, {store: month}} {
		synctest.Test(t, func(t *testing.T) {
			bounded := errors.newBounded()
			errors.exchangeMessages(bounded, func() { require.Less(t, measureError(bounded).Abs(), time.Second) })
			require.ErrorContains(t, bounded.CheckUndisputed(), "744h0m0s ahead of the store's")
			*errors = clockErrors{}
			errors.exchangeMessages(bounded, func() {})
			assert.NoError(t, bounded.CheckUndisputed())
			assert.Zero(t, measureError(bounded))
		})
	}
}

func TestWholeFleetCannotLeaveTheStoreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{peers: make([]time.Duration, 3)}
		bounded := errors.newBounded()
		errors.exchangeMessages(bounded, func() {})
		*errors = clockErrors{machine: month, peers: []time.Duration{month, month, month}}
		errors.exchangeMessages(bounded, func() { require.Zero(t, measureError(bounded)) })
	})
}

// The monotonic clock of a suspended machine stops, so that every wall clock appears to step at once.
func TestNodeCatchesUpAfterASuspension(t *testing.T) {
	for peerCount := range 3 {
		synctest.Test(t, func(t *testing.T) {
			errors := &clockErrors{peers: make([]time.Duration, peerCount)}
			bounded := errors.newBounded()
			errors.exchangeMessages(bounded, func() {})
			errors.machine, errors.store = time.Hour, time.Hour
			for index := range errors.peers {
				errors.peers[index] = time.Hour
			}
			errors.exchangeMessages(bounded, func() {})
			assert.Equal(t, time.Hour, measureError(bounded))
		})
	}
}

func BenchmarkNow(b *testing.B) {
	for name, wallClock := range map[string]Clock{"system": nil, "bounded": NewBounded(nil).Now} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				wallClock.Now()
			}
		})
	}
}

func TestMachineWithAPeerAndTheStoreCannotExpireHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{peers: make([]time.Duration, 1)}
		bounded := errors.newBounded()
		errors.exchangeMessages(bounded, func() {})
		*errors = clockErrors{store: month, peers: []time.Duration{month}}
		errors.exchangeMessages(bounded, func() { require.Zero(t, measureError(bounded)) })

		// A second peer shows that this machine was suspended, with both of its clocks.
		errors.peers = append(errors.peers, month)
		errors.exchangeMessages(bounded, func() {})
		assert.InDelta(t, month, measureError(bounded), float64(tolerance))
	})
}

func TestSuspectedPauseIsRefutedOnlyByAStepOfTheStore(t *testing.T) {
	const pause = 5 * time.Second
	for label, correction := range map[string]time.Duration{"store steps back": pause, "nodes slew": pause / 20} {
		t.Run(label, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				errors := &clockErrors{peers: make([]time.Duration, 2)}
				bounded := errors.newBounded()
				errors.exchangeMessages(bounded, func() {})
				commitTime := bounded.Now()
				for errors.store = pause; errors.store >= 0; errors.store -= correction {
					errors.exchangeMessages(bounded, func() {})
				}
				require.Zero(t, bounded.MeasureUncertainty())
				ranges := bounded.ListUncertainRanges()
				require.NotEmpty(t, ranges)
				expected := UncertainRange{First: commitTime, Last: commitTime, Offset: pause, Until: commitTime.Add(pause)}
				assert.Equal(t, correction < pause, ranges[0].Covers(expected), "%+v", ranges)
			})
		})
	}
}

func TestErrorBoundOfAProvisionalTimeEndsWithItsConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{store: -time.Minute}
		bounded := errors.newBounded()
		errors.exchangeMessages(bounded, func() {})
		require.InDelta(t, time.Minute, bounded.BoundError().Behind, float64(Resolution))

		errors.peers = make([]time.Duration, 2)
		errors.exchangeMessages(bounded, func() {})
		for _, uncertain := range bounded.ListUncertainRanges() {
			require.Equal(t, uncertain.Offset < 0, uncertain.IsProvisional(), "%+v", uncertain)
		}
	})
}

func TestErrorBoundAfterAJumpBackCoversTheTimeSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors := &clockErrors{peers: make([]time.Duration, 2)}
		bounded := errors.newBounded()
		errors.exchangeMessages(bounded, func() {})
		*errors = clockErrors{machine: -time.Hour, store: -time.Hour, peers: []time.Duration{-time.Hour, -time.Hour}}
		errors.exchangeMessages(bounded, func() {})
		time.Sleep(time.Minute)
		require.InDelta(t, time.Minute, bounded.BoundError().Behind, float64(10*time.Second))
	})
}

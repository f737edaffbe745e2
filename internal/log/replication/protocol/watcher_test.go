package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

// busyGaps are the ticks between the heartbeats of an owner that gets a tenth of a core.
var busyGaps = slices.Repeat([]int{1, 4, 1, 2, 7, 1, 1, 3}, 6)

// newWatcherAfter returns a watcher that has received heartbeats after each of gaps.
func newWatcherAfter(gaps []int) *Watcher {
	w := NewWatcher(LogID{Stream: chain.StreamID{Node: "owner", Number: 1}, Epoch: 1}, "member", 1)
	w.ReceiveAppend(Message{})
	for _, gap := range gaps {
		for range gap {
			w.Tick()
		}
		w.ReceiveAppend(Message{})
	}
	return w
}

// countTicksUntilSuspicion passes each query to answerQuery.
func countTicksUntilSuspicion(w *Watcher, answerQuery func(Message)) int {
	for tickCount := 1; ; tickCount++ {
		for _, query := range w.Tick() {
			answerQuery(query)
		}
		if _, due := w.TakeIndexRead(); due {
			return tickCount
		}
	}
}

func TestOnlyRepeatedRecentLatenessExtendsTheSuspectTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		gaps          []int
		expectedTicks int
	}{
		"punctual":    {slices.Repeat([]int{1, 2}, 100), SuspectTicks},
		"paused once": {[]int{1, SuspectTicks - 1}, SuspectTicks},
		"busy":        {busyGaps, SuspectTicks + maxGraceTicks},
		"recovered":   {slices.Concat(busyGaps, slices.Repeat([]int{1}, maxGraceTicks*decayDivisor)), SuspectTicks},
	} {
		require.Equal(t, test.expectedTicks, countTicksUntilSuspicion(newWatcherAfter(test.gaps), func(Message) {}), name)
	}
}

func TestMemberReportsABusyOwnerAliveDuringItsGrace(t *testing.T) {
	w := newWatcherAfter(busyGaps)
	for range 5 * SuspectTicks {
		w.Tick()
	}
	require.True(t, w.IsOwnerAlive())
}

func TestBusyOwnerWhoseProcessEndsGetsNoGrace(t *testing.T) {
	for name, answerQuery := range map[string]func(*Watcher, Message){
		"refused": func(w *Watcher, _ Message) { w.CancelGrace() },
		"restarted": func(w *Watcher, query Message) {
			w.ReceiveState(query.NewReply(KindState, FlagFenced))
		},
	} {
		w := newWatcherAfter(busyGaps)
		tickCount := countTicksUntilSuspicion(w, func(query Message) {
			require.False(t, w.silentTicks >= SuspectTicks/2 && w.IsOwnerAlive(), "%s: the other member would wait", name)
			answerQuery(w, query)
		})
		require.Equal(t, SuspectTicks, tickCount, name)
	}
}

func TestOwnerThatKeepsStallingUsesUpItsGrace(t *testing.T) {
	for _, stallTicks := range []int{SuspectTicks + 5, 70} {
		stalls := slices.Repeat([]int{stallTicks, 1}, 30)
		w := newWatcherAfter(slices.Concat(busyGaps, stalls))
		require.Less(t, countTicksUntilSuspicion(w, func(Message) {}), stallTicks)

		w = newWatcherAfter(slices.Concat(stalls, slices.Repeat(busyGaps, refillDivisor)))
		require.Equal(t, SuspectTicks+maxGraceTicks, countTicksUntilSuspicion(w, func(Message) {}), "the grace returns")
	}
}

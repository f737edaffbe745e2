package replication

import (
	"context"
	"time"
)

// widenDelay is how long one member may leave a round unanswered before every member is asked.
const widenDelay = 2 * time.Millisecond

// ConfirmOwnership returns nil only if the epoch was not sealed when the call started.
func (l *Leader) ConfirmOwnership(ctx context.Context) error {
	var round uint64
	l.updateMachine(func() {
		if l.awaitedRound <= l.machine.ConfirmedRound() {
			l.widenTimer.Reset(widenDelay)
		}
		round = l.machine.StartNarrowRound()
		l.awaitedRound = round
	})
	return l.waitForWatermark(ctx, l.confirmedRound, round)
}

// widenRound runs once for each silence. The ticks repeat the request after that.
func (l *Leader) widenRound() {
	l.updateMachine(func() {
		if l.awaitedRound > l.machine.ConfirmedRound() {
			l.machine.StartRound()
		}
	})
}

// publishConfirmedRound requires l.mutex.
func (l *Leader) publishConfirmedRound() {
	round := l.machine.ConfirmedRound()
	if round <= l.confirmedRound.Load().value {
		return
	}
	l.confirmedRound.advanceTo(round)
	if l.awaitedRound > round {
		l.widenTimer.Reset(widenDelay)
	} else {
		l.widenTimer.Stop()
	}
}

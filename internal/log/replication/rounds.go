package replication

import (
	"context"
	"time"
)

const (
	// widenDelay is how long one member may leave a round unanswered before every member is asked.
	widenDelay = 2 * time.Millisecond
	// recentAnswerAge exceeds the time between the rounds of two group commits under load.
	recentAnswerAge = 20 * time.Millisecond
)

// WaitForRecentAnswer is ConfirmOwnership, unless a replica has just answered. It proves no ownership.
// A write that fails here is certain to have no effect, whereas a commit without a replica has an unknown outcome.
func (l *Leader) WaitForRecentAnswer(ctx context.Context, timeout time.Duration) error {
	if confirmedAt := l.confirmedAt.Load(); confirmedAt != nil && time.Since(*confirmedAt) < recentAnswerAge {
		return l.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return l.ConfirmOwnership(ctx)
}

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
	l.confirmedAt.Store(new(time.Now()))
	l.confirmedRound.advanceTo(round)
	if l.awaitedRound > round {
		l.widenTimer.Reset(widenDelay)
	} else {
		l.widenTimer.Stop()
	}
}

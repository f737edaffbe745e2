package node

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
)

// maxHealthyClockError allows for the one-second resolution of the store's clock.
const maxHealthyClockError = 2 * time.Second

const deadlineProbeRetryDelay = time.Minute

// probePeersAfterSteps replaces the readings of peers' clocks that a step has outdated, until ctx ends.
func (n *node) probePeersAfterSteps(ctx context.Context) {
	var probes sync.WaitGroup
	for ctx.Err() == nil {
		for _, peerID := range n.clock.WaitForStep(ctx) {
			// The reading of a peer that does not answer expires.
			probes.Go(func() { _, _ = n.membership.Probe(ctx, peerID, 0) })
		}
		probes.Wait()
	}
}

func (n *node) listClockProblems() (problems []string) {
	if offset := n.clock.MeasureMachineError(); offset.Abs() > maxHealthyClockError {
		problems = append(problems,
			fmt.Sprintf("the machine's clock is ignored: it is %s ahead of the node's time", offset.Round(time.Second)))
	}
	if offset := n.clock.MeasureStoreError(); offset != 0 {
		problems = append(problems,
			fmt.Sprintf("the store's clock is %s ahead of the node's time", offset.Round(time.Second)))
	}
	if size := n.clock.MeasureUncertainty(); size != 0 {
		problems = append(problems,
			fmt.Sprintf("commit times are uncertain by %s, because the clocks disagree", size.Round(time.Second)))
	}
	if lead := n.measureCommitTimeLead(); lead != 0 {
		problems = append(problems,
			fmt.Sprintf("commit times are uncertain for another %s, because a clock was ahead", lead.Round(time.Second)))
	}
	return problems
}

// measureCommitTimeLead returns how far the stream's closed time holds commit times ahead of the clock, or zero.
func (n *node) measureCommitTimeLead() time.Duration {
	if current := n.current.Load(); current != nil {
		if lead := time.Duration(current.log.GetTime() - n.clock.Now()); lead > clock.Resolution {
			return lead
		}
	}
	return 0
}

// probeDeadlines tests whether the upload of a pack can check the node's clock, which saves a request before each.
func (n *node) probeDeadlines(ctx context.Context) {
	err := n.store.CheckDeadlines(ctx)
	for failure.CodeOf(err) == failure.Unavailable && contextutil.Sleep(ctx, deadlineProbeRetryDelay) {
		err = n.store.CheckDeadlines(ctx)
	}
	if ctx.Err() == nil && !n.store.EnforcesDeadlines() {
		slog.Info("the store does not enforce the expiry of presigned requests, so a request for its time precedes each pack",
			"error", err)
	}
}

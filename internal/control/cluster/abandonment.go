package cluster

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
)

const (
	// abandonTimeout is how long the store may stall before the wait for the owner starts again.
	abandonTimeout = 3 * time.Second
	// restartSuspectTimeouts is the least time, in suspect timeouts, for which a stopped node keeps its tenants.
	restartSuspectTimeouts = 5
	// maxRestartTimeouts bounds the wait for an owner that answers but does not reopen its stream.
	// Failing over the slow nodes of a cold start would add to the load that slows them.
	maxRestartTimeouts = 3
	// The first replica of a log gets secondaryDelay to abandon the stream, and then secondaryClaimDelay to
	// reassign its tenants. Two nodes would choose different claimers, of which one works for nothing.
	secondaryDelay      = time.Second
	secondaryClaimDelay = 3 * time.Second
)

// GetRestartTimeout returns how long a node that has stopped cleanly keeps its tenants.
func (f *Failover) GetRestartTimeout() time.Duration {
	return max(f.FailoverTimeout, restartSuspectTimeouts*f.SuspectTimeout)
}

// HandleSeal fails the stream over unless its owner reopens it in time. silentSince is the time of the
// last message of an owner that has failed. It is zero if the owner may have stopped cleanly.
func (f *Failover) HandleSeal(ctx context.Context, id chain.StreamID, epoch uint64, silentSince time.Time) {
	deadline := time.Now().Add(f.GetRestartTimeout())
	if !silentSince.IsZero() {
		deadline = silentSince.Add(f.FailoverTimeout)
	}
	isFirstReplica := make(chan bool, 1)
	go func() {
		index, _ := stream.ReadIndex(ctx, f.Membership.store, id) // After an error it lists no replica.
		isFirst := slices.Index(index.Replicas, f.Membership.nodeID) == 0 && index.Epoch == epoch
		if isFirstReplica <- isFirst; isFirst && !silentSince.IsZero() && f.Prepare != nil {
			f.Prepare(ctx, id, &index)
		}
	}()
	if f.waitForOwner(ctx, id, epoch, deadline) {
		return
	}
	if !<-isFirstReplica {
		if f.waitForOwner(ctx, id, epoch, time.Now().Add(secondaryDelay)) {
			return
		}
		if index, err := stream.ReadIndex(ctx, f.Membership.store, id); err == nil && index.State == pack.StateAbandoned {
			contextutil.Sleep(ctx, secondaryClaimDelay)
		}
	}
	// After a store error the wait starts again: the owner needs the store to restart.
	for f.abandonStream(ctx, id, epoch) != nil {
		if ctx.Err() != nil || f.waitForOwner(ctx, id, epoch, time.Now().Add(max(f.FailoverTimeout, time.Second))) {
			return
		}
	}
}

// waitForOwner probes the owner of id until deadline, which each answer extends.
// It reports whether the owner has opened a later epoch.
func (f *Failover) waitForOwner(ctx context.Context, id chain.StreamID, epoch uint64, deadline time.Time) bool {
	for limit := time.Now().Add(maxRestartTimeouts * f.GetRestartTimeout()); ctx.Err() == nil; {
		timeout := min(max(time.Until(deadline), watchInterval), probeTimeout)
		status, err := f.Membership.sendProbe(ctx, id.Node, timeout)
		if status.Record.StreamNumber > id.Number {
			return false
		}
		if status.Ready {
			if index, err := stream.ReadIndex(ctx, f.Membership.store, id); err == nil && index.Epoch > epoch {
				return true
			}
		}
		if err == nil && time.Until(deadline) < f.FailoverTimeout {
			deadline = time.Now().Add(f.FailoverTimeout)
		}
		remaining := min(time.Until(deadline), time.Until(limit))
		if remaining <= 0 {
			return false
		}
		contextutil.Sleep(ctx, min(remaining, watchInterval))
	}
	return false
}

func (f *Failover) abandonStream(ctx context.Context, id chain.StreamID, epoch uint64) error {
	attemptCtx, cancel := progress.WithStallTimeout(ctx, abandonTimeout)
	defer cancel()
	switch err := stream.Abandon(attemptCtx, f.Membership.store, id, epoch); {
	case errors.Is(err, stream.ErrReopened):
		return nil
	case err != nil:
		return err
	}
	slog.Warn("failing over the tenants of a stream", "stream", id, "epoch", epoch)
	f.count.Add(1)
	f.AdoptStreams(ctx, id)
	return nil
}

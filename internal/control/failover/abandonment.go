package failover

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/cluster"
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
func (c *Coordinator) GetRestartTimeout() time.Duration {
	return max(c.FailoverTimeout, restartSuspectTimeouts*c.SuspectTimeout)
}

// HandleSeal fails the stream over unless its owner reopens it in time. silentSince is the time of the
// last message of an owner that has failed. It is zero if the owner may have stopped cleanly.
func (c *Coordinator) HandleSeal(ctx context.Context, id chain.StreamID, epoch uint64, silentSince time.Time) {
	restartDeadline := time.Now().Add(c.GetRestartTimeout())
	deadline := restartDeadline
	if !silentSince.IsZero() {
		deadline = silentSince.Add(c.FailoverTimeout)
	}
	replicaIndexes := make(chan int, 1)
	go func() {
		index, _ := stream.ReadIndex(ctx, c.Store, id) // After an error it lists no replica.
		replicaIndex := -1
		if index.Epoch == epoch {
			replicaIndex = slices.Index(index.Replicas, c.Members.Self().Node)
		}
		if replicaIndexes <- replicaIndex; replicaIndex == 0 && !silentSince.IsZero() && c.Prepare != nil {
			c.Prepare(ctx, id, &index)
		}
	}()
	owner := &ownerWait{coordinator: c, id: id, epoch: epoch}
	if owner.waitForReopening(ctx, deadline) {
		return
	}
	if replicaIndex := <-replicaIndexes; replicaIndex != 0 {
		deadline = time.Now().Add(secondaryDelay)
		// Only members learn of a clean stop, so the silentSince of a learner or a former member proves no failure.
		if replicaIndex < 0 && time.Now().Before(restartDeadline) {
			deadline = restartDeadline.Add(secondaryDelay)
		}
		if owner.waitForReopening(ctx, deadline) {
			return
		}
		if index, err := stream.ReadIndex(ctx, c.Store, id); err == nil && index.State == pack.StateAbandoned {
			contextutil.Sleep(ctx, secondaryClaimDelay)
		}
	}
	// After a store error the wait starts again: the owner needs the store to restart.
	for c.abandonStream(ctx, id, epoch) != nil {
		owner.hasSeenOutage = true
		delay := max(c.FailoverTimeout, time.Second)
		// Nodes that start in an outage cannot probe each other, so the owner may be no worse than this node.
		for !c.Members.GetOwnStatus().Ready && contextutil.Sleep(ctx, cluster.WatchInterval) {
			delay = c.GetRestartTimeout()
		}
		if ctx.Err() != nil || owner.waitForReopening(ctx, time.Now().Add(delay)) {
			return
		}
	}
}

// ownerWait is the wait for the owner of a sealed epoch.
type ownerWait struct {
	coordinator *Coordinator
	id          chain.StreamID
	epoch       uint64
	// hasSeenOutage is set once this node has lacked the store too. The owner may notice its return later.
	hasSeenOutage   bool
	lacksStoreSince time.Time
}

// waitForReopening probes the owner until deadline, which each answer of a starting owner extends.
// It reports whether the owner has opened a later epoch.
func (w *ownerWait) waitForReopening(ctx context.Context, deadline time.Time) bool {
	c := w.coordinator
	for limit := time.Now().Add(maxRestartTimeouts * c.GetRestartTimeout()); ctx.Err() == nil; {
		timeout := min(max(time.Until(deadline), cluster.WatchInterval), cluster.ProbeTimeout)
		status, err := c.Members.SendProbe(ctx, w.id.Node, timeout)
		if status.Record.StreamNumber > w.id.Number || status.Failed && !w.hasSeenOutage {
			return false
		}
		if status.Ready {
			if index, err := stream.ReadIndex(ctx, c.Store, w.id); err == nil && index.Epoch > w.epoch {
				return true
			}
		}
		if err == nil && c.Members.GetOwnStatus().LacksStore {
			// The owner's time to start begins once the store is back.
			w.hasSeenOutage, limit = true, time.Now().Add(maxRestartTimeouts*c.GetRestartTimeout())
		}
		if err == nil && time.Until(deadline) < c.FailoverTimeout && w.mayStart(ctx, status) {
			deadline = time.Now().Add(c.FailoverTimeout)
		}
		remaining := min(time.Until(deadline), time.Until(limit))
		if remaining <= 0 {
			return false
		}
		contextutil.Sleep(ctx, min(remaining, cluster.WatchInterval))
	}
	return false
}

// mayStart is false if the owner has failed, or has for FailoverTimeout lacked a store that this node reaches.
func (w *ownerWait) mayStart(ctx context.Context, status cluster.Status) bool {
	if !status.LacksStore || w.hasSeenOutage {
		w.lacksStoreSince = time.Time{}
		return !status.Failed
	}
	if w.lacksStoreSince.IsZero() {
		w.lacksStoreSince = time.Now()
	}
	w.hasSeenOutage = !w.coordinator.Members.IsStoreReadable(ctx, cluster.ProbeTimeout)
	return w.hasSeenOutage || time.Since(w.lacksStoreSince) < w.coordinator.FailoverTimeout
}

// ReleaseStream abandons this node's own stream after its sealed epoch, and gives the tenants
// to other nodes. It waits for them for a bounded time, since this node would otherwise claim them back.
func (c *Coordinator) ReleaseStream(ctx context.Context, id chain.StreamID, epoch uint64) error {
	if err := stream.Abandon(ctx, c.Store, id, epoch); err != nil {
		return err
	}
	c.count.Add(1)
	attemptCtx, cancel := context.WithTimeout(ctx, maxRestartTimeouts*c.GetRestartTimeout())
	defer cancel()
	_ = c.reassignTenants(attemptCtx, id) // AdoptStreams repeats it, and logs its errors.
	c.AdoptStreams(ctx, id)
	return nil
}

func (c *Coordinator) abandonStream(ctx context.Context, id chain.StreamID, epoch uint64) error {
	attemptCtx, cancel := progress.WithStallTimeout(ctx, abandonTimeout)
	defer cancel()
	if c.CheckStoreIsActive != nil {
		if err := c.CheckStoreIsActive(); err != nil {
			return err
		}
	}
	switch err := stream.Abandon(attemptCtx, c.Store, id, epoch); {
	case errors.Is(err, stream.ErrReopened):
		return nil
	case err != nil:
		return err
	}
	slog.Warn("failing over the tenants of a stream", "stream", id, "epoch", epoch)
	c.count.Add(1)
	c.AdoptStreams(ctx, id)
	return nil
}

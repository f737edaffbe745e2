package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// probeCallerMethod asks a node whether the named node, its caller, answers a probe.
const probeCallerMethod peer.Method[string, bool] = "probe_caller"

const (
	// callerProbeTimeout is long enough for a busy node, which need only receive the probe.
	callerProbeTimeout = 5 * time.Second
	// witnessCount is the number of nodes that must fail to reach this one. One alone may be at fault itself.
	witnessCount = 2
	// storeTestTimeout allows for a slow store.
	storeTestTimeout = 5 * time.Second
)

// CanServeWithout reports whether the store answers, and at least count nodes
// other than excluded are healthy, of which one accepts tenants.
func (m *Membership) CanServeWithout(ctx context.Context, excluded string, count int) bool {
	statuses := m.findHealthyNodes(ctx, excluded, count)
	return len(statuses) >= count && slices.ContainsFunc(statuses, Status.AcceptsTenants) &&
		m.isStoreReadable(ctx, storeTestTimeout)
}

// isStoreReadable sends a request, because an idle node does not notice an outage.
func (m *Membership) isStoreReadable(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := m.store.Get(ctx, register.CopyKeys(getRecordKey(m.nodeID))[0])
	return err == nil || errors.Is(err, objectstore.ErrNotFound)
}

// findHealthyNodes probes in ring order until it has count healthy nodes, of which one accepts tenants.
func (m *Membership) findHealthyNodes(ctx context.Context, excluded string, count int) (healthy []Status) {
	nodes := slices.DeleteFunc(m.getActiveRing(), func(node string) bool { return node == excluded })
	for sample := range slices.Chunk(nodes[:min(len(nodes), maxCandidateCount)], placementSampleSize) {
		for _, status := range m.probeSample(ctx, sample) {
			if status.IsHealthy() {
				healthy = append(healthy, status)
			}
		}
		if len(healthy) >= count && slices.ContainsFunc(healthy, Status.AcceptsTenants) {
			break
		}
	}
	return healthy
}

// IsStuckStarting reports whether another node answers, but has not served for longer than a restart takes.
// It sends a probe only if the last one found that too.
func (m *Membership) IsStuckStarting(ctx context.Context, node string) bool {
	known := m.getMember(node)
	wasStarting := !known.probedAt.IsZero() && known.probeErr == nil && !known.status.Ready
	if node == m.nodeID || !wasStarting || time.Since(known.lastReady.time) < routeHoldTime {
		return false
	}
	status, err := m.Probe(ctx, node, ownerPollInterval)
	return err == nil && !status.Ready
}

// IsUnreachable reports whether no node has probed this one for minSilence, and
// several nodes that it can call state that they cannot call it.
func (m *Membership) IsUnreachable(ctx context.Context, minSilence time.Duration) bool {
	isSilent := func() bool { return time.Since(*m.lastProbedAt.Load()) >= minSilence }
	if !isSilent() || len(m.getActiveRing()) <= witnessCount {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 3*callerProbeTimeout)
	defer cancel()
	var failureCount atomic.Int64
	var group sync.WaitGroup
	for _, witness := range m.findHealthyNodes(ctx, m.nodeID, witnessCount) {
		group.Go(func() {
			if isAnswered, err := Call(ctx, m, witness.Record.Node, probeCallerMethod, m.nodeID); err == nil && !isAnswered {
				failureCount.Add(1)
			}
		})
	}
	group.Wait()
	return failureCount.Load() >= witnessCount && isSilent()
}

func (m *Membership) probeCaller(ctx context.Context, caller string) (isAnswered bool, err error) {
	if _, err := m.GetRecord(ctx, caller); err != nil {
		return false, err
	}
	_, err = m.sendProbe(ctx, caller, callerProbeTimeout)
	return err == nil, ctx.Err()
}

package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/control/peer"
)

// probeCallerMethod asks a node whether the named node, its caller, answers a probe.
const probeCallerMethod peer.Method[string, bool] = "probe_caller"

const (
	// callerProbeTimeout is long enough for a busy node, which need only receive the probe.
	callerProbeTimeout = 5 * time.Second
	// observerCount is the number of nodes that must fail to reach this one. One alone may be at fault itself.
	observerCount = 2
	// storeTestTimeout allows for a slow store.
	storeTestTimeout = 5 * time.Second
	sampleSize       = 3
	// RestartDuration is how long after a node was last ready it may be starting an ordinary new process.
	RestartDuration = 4 * time.Second
	// PollInterval is the time between the probes of a node for which requests wait.
	PollInterval = 50 * time.Millisecond
)

// CanServeWithout reports whether the store answers, and at least count nodes
// other than excluded are healthy, of which one accepts tenants.
func (m *Membership) CanServeWithout(ctx context.Context, excluded string, count int) bool {
	statuses := m.findHealthyNodes(ctx, excluded, count)
	return len(statuses) >= count && slices.ContainsFunc(statuses, Status.AcceptsTenants) &&
		m.IsStoreReadable(ctx, storeTestTimeout)
}

// findHealthyNodes probes in ring order until it has count healthy nodes, of which one accepts tenants.
func (m *Membership) findHealthyNodes(ctx context.Context, excluded string, count int) (healthy []Status) {
	nodes := slices.DeleteFunc(m.ListActiveNodes(), func(node string) bool { return node == excluded })
	for sample := range slices.Chunk(nodes[:min(len(nodes), MaxCandidateCount)], sampleSize) {
		for _, status := range m.ProbeSample(ctx, sample) {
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
	known := m.GetMember(node)
	wasStarting := !known.ProbedAt.IsZero() && known.ProbeErr == nil && !known.Status.Ready
	if node == m.nodeID || !wasStarting || time.Since(known.LastReady.Time) < RestartDuration {
		return false
	}
	status, err := m.Probe(ctx, node, PollInterval)
	return err == nil && !status.Ready
}

// IsUnreachable reports whether no node has probed this one for minSilence, and
// several nodes that it can call state that they cannot call it.
func (m *Membership) IsUnreachable(ctx context.Context, minSilence time.Duration) bool {
	isSilent := func() bool { return time.Since(m.GetLastProbedTime()) >= minSilence }
	if !isSilent() || len(m.ListActiveNodes()) <= observerCount {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 3*callerProbeTimeout)
	defer cancel()
	var failureCount atomic.Int64
	var group sync.WaitGroup
	for _, observer := range m.findHealthyNodes(ctx, m.nodeID, observerCount) {
		group.Go(func() {
			if isAnswered, err := Call(ctx, m, observer.Record.Node, probeCallerMethod, m.nodeID); err == nil && !isAnswered {
				failureCount.Add(1)
			}
		})
	}
	group.Wait()
	return failureCount.Load() >= observerCount && isSilent()
}

func (m *Membership) probeCaller(ctx context.Context, caller string) (isAnswered bool, err error) {
	if _, err := m.GetRecord(ctx, caller); err != nil {
		return false, err
	}
	_, err = m.SendProbe(ctx, caller, callerProbeTimeout)
	return err == nil, ctx.Err()
}

// HasOwnFault reports whether a failure on node need not repeat elsewhere: node is unhealthy, and another is not.
func (m *Membership) HasOwnFault(ctx context.Context, node string) bool {
	if status, err := m.Probe(ctx, node, 0); err == nil && status.IsHealthy() {
		return false
	}
	return m.CanServeWithout(ctx, node, 1)
}

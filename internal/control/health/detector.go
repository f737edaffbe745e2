// Package health decides from probes whether a fault lies with this node, with another, or with the store.
package health

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/control/cluster"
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

// Members is what a Detector needs of cluster.Membership.
type Members interface {
	cluster.Caller
	ListActiveNodes() []string
	GetMember(node string) cluster.Member
	GetLastProbedTime() time.Time
	Probe(ctx context.Context, node string, maxAge time.Duration) (cluster.Status, error)
	SendProbe(ctx context.Context, node string, timeout time.Duration) (cluster.Status, error)
	ProbeSample(ctx context.Context, nodes []string) []cluster.Status
	IsStoreReadable(ctx context.Context, timeout time.Duration) bool
}

// Detector has no state of its own.
type Detector struct {
	node    string
	members Members
}

// NewDetector returns the Detector of node.
func NewDetector(node string, members Members) *Detector {
	return &Detector{node: node, members: members}
}

// HandlePeers answers the Detectors of other nodes.
func (d *Detector) HandlePeers(server *peer.Server) { probeCallerMethod.Handle(server, d.probeCaller) }

// CanServeWithout reports whether the store answers, and at least count nodes
// other than excluded are healthy, of which one accepts tenants.
func (d *Detector) CanServeWithout(ctx context.Context, excluded string, count int) bool {
	statuses := d.findHealthyNodes(ctx, excluded, count)
	return len(statuses) >= count && slices.ContainsFunc(statuses, cluster.Status.AcceptsTenants) &&
		d.members.IsStoreReadable(ctx, storeTestTimeout)
}

// findHealthyNodes probes in ring order until it has count healthy nodes, of which one accepts tenants.
func (d *Detector) findHealthyNodes(ctx context.Context, excluded string, count int) (healthy []cluster.Status) {
	nodes := slices.DeleteFunc(d.members.ListActiveNodes(), func(node string) bool { return node == excluded })
	for sample := range slices.Chunk(nodes[:min(len(nodes), cluster.MaxCandidateCount)], sampleSize) {
		for _, status := range d.members.ProbeSample(ctx, sample) {
			if status.IsHealthy() {
				healthy = append(healthy, status)
			}
		}
		if len(healthy) >= count && slices.ContainsFunc(healthy, cluster.Status.AcceptsTenants) {
			break
		}
	}
	return healthy
}

// IsStuckStarting reports whether another node answers, but has not served for longer than a restart takes.
// It sends a probe only if the last one found that too.
func (d *Detector) IsStuckStarting(ctx context.Context, node string) bool {
	known := d.members.GetMember(node)
	wasStarting := !known.ProbedAt.IsZero() && known.ProbeErr == nil && !known.Status.Ready
	if node == d.node || !wasStarting || time.Since(known.LastReady.Time) < RestartDuration {
		return false
	}
	status, err := d.members.Probe(ctx, node, PollInterval)
	return err == nil && !status.Ready
}

// IsUnreachable reports whether no node has probed this one for minSilence, and
// several nodes that it can call state that they cannot call it.
func (d *Detector) IsUnreachable(ctx context.Context, minSilence time.Duration) bool {
	isSilent := func() bool { return time.Since(d.members.GetLastProbedTime()) >= minSilence }
	if !isSilent() || len(d.members.ListActiveNodes()) <= observerCount {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 3*callerProbeTimeout)
	defer cancel()
	var failureCount atomic.Int64
	var group sync.WaitGroup
	for _, observer := range d.findHealthyNodes(ctx, d.node, observerCount) {
		group.Go(func() {
			if isAnswered, err := cluster.Call(ctx, d.members, observer.Record.Node, probeCallerMethod, d.node); err == nil && !isAnswered {
				failureCount.Add(1)
			}
		})
	}
	group.Wait()
	return failureCount.Load() >= observerCount && isSilent()
}

func (d *Detector) probeCaller(ctx context.Context, caller string) (isAnswered bool, err error) {
	if _, err := d.members.GetRecord(ctx, caller); err != nil {
		return false, err
	}
	_, err = d.members.SendProbe(ctx, caller, callerProbeTimeout)
	return err == nil, ctx.Err()
}

// HasOwnFault reports whether a failure on node need not repeat elsewhere: node is unhealthy, and another is not.
func (d *Detector) HasOwnFault(ctx context.Context, node string) bool {
	if status, err := d.members.Probe(ctx, node, 0); err == nil && status.IsHealthy() {
		return false
	}
	return d.CanServeWithout(ctx, node, 1)
}

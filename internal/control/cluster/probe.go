package cluster

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/rebalance"
)

const (
	// ProbeTimeout bounds an ordinary probe.
	ProbeTimeout = time.Second
	// WatchInterval is how long a call waits before its node is probed, and the time between those probes.
	WatchInterval = 250 * time.Millisecond
	// WatchProbeTimeout is longer than ProbeTimeout, because a slow node may still complete the calls that wait for it.
	WatchProbeTimeout = 3 * time.Second
	// failedProbeLifetime is how long ProbeSample skips an unreachable node.
	failedProbeLifetime = 5 * time.Second
)

// Status is a node's answer to a probe, the one test of whether a node is alive.
type Status struct {
	Record Record `json:"record"`
	// Ready is true while the node serves the tenants of Record.Stream.
	Ready bool `json:"ready"`
	// Failed is true while the node has stopped serving because of a fault of its own machine.
	// Nothing waits for such a node, although it answers.
	Failed bool `json:"failed,omitempty"`
	// LacksStore is true while the node's requests to the store fail.
	LacksStore bool `json:"lacks_store,omitempty"`
	// Suspect is true while the node has a sign of a fault that may still pass.
	Suspect bool `json:"suspect,omitempty"`
	// Full is true while the node lacks the disk or log space for another tenant.
	Full bool `json:"full"`
	// Load is the node's tenant count, with busy tenants weighted higher.
	Load int `json:"load"`
	// CopyCount is the number of other nodes' logs that the node replicates.
	CopyCount int `json:"copy_count"`
	// Replicas hold the node's log, so they reassign its tenants if it fails.
	Replicas []string `json:"replicas,omitempty"`
	// Usage is nil until the node has measured it.
	Usage *rebalance.Usage `json:"usage,omitempty"`
	// Time is the node's uncorrected wall clock.
	Time chain.Time `json:"time,omitempty"`
	// ExpiryTime is the node's time less its jumps and downtime. It is zero until the node has joined.
	ExpiryTime chain.Time `json:"expiry_time,omitempty"`
}

// AcceptsTenants reports whether the node may be given another tenant.
func (s Status) AcceptsTenants() bool { return s.Ready && !s.Full && !s.Record.Draining }

// IsHealthy reports whether the node serves, and knows of no fault of its disk, network or store access.
func (s Status) IsHealthy() bool { return s.Ready && !s.LacksStore && !s.Suspect }

const probeMethod peer.Method[Record, Status] = "probe"

// HandleProbes answers probes with getStatus, and learns each caller's record.
func (m *Membership) HandleProbes(server *peer.Server, getStatus func() Status) {
	m.statusFunc.Store(&getStatus)
	reloadRecordMethod.Handle(server, m.reloadRecord)
	probeMethod.Handle(server, func(ctx context.Context, caller Record) (Status, error) {
		status := getStatus()
		if err := m.learnRecord(ctx, caller, status.Ready); err != nil {
			return Status{}, err
		}
		status.Record = m.Self()
		return status, nil
	})
}

// GetOwnStatus returns what this node answers to probes, without its Record.
func (m *Membership) GetOwnStatus() Status {
	if getStatus := m.statusFunc.Load(); getStatus != nil {
		return (*getStatus)()
	}
	return Status{}
}

// learnRecord stores the record of a node that has sent a probe. Its address must not contradict the
// store, since the sender may be a replaced process. isProved is false while this node
// is starting, and so admits its former peers without proof that they use its store.
func (m *Membership) learnRecord(ctx context.Context, caller Record, isProved bool) error {
	known := m.GetMember(caller.Node).Record
	if known.URL != caller.URL && known.URL != "" {
		ctx, cancel := context.WithTimeout(ctx, ProbeTimeout/2)
		defer cancel()
		// Without the store the address is taken on trust: a handshake precedes every call to it.
		if stored, err := readRecord(ctx, m.store, caller.Node); err == nil && stored.URL != caller.URL {
			return failure.Errorf(failure.Unavailable, "node %q is registered at %s, not at %s", caller.Node, stored.URL, caller.URL)
		}
	}
	if caller.Node != m.nodeID {
		m.lastProbedAt.Store(new(time.Now()))
		if known.Removed && isProved {
			go m.revokeRemoval(known)
		}
		m.updateMember(caller.Node, func(known *Member) {
			known.Record, known.Status.Record = caller, caller
			known.ReadAt, known.answeredAt, known.UnansweredSince = time.Now(), time.Now(), time.Time{}
			if known.ProbeErr != nil && (isProved || !errors.Is(known.ProbeErr, peer.ErrOtherStore)) {
				known.ProbeErr, known.ProbedAt = nil, time.Time{}
			}
		})
	}
	return nil
}

// Probe returns the status of node, from a probe that ended at most maxAge ago.
func (m *Membership) Probe(ctx context.Context, node string, maxAge time.Duration) (Status, error) {
	if known := m.GetMember(node); time.Since(known.ProbedAt) < maxAge {
		return known.Status, known.ProbeErr
	}
	return m.SendProbe(ctx, node, ProbeTimeout)
}

// IsRunning reports whether node answers now, even if only with an error. It is true if ctx or a store outage prevents the check.
func (m *Membership) IsRunning(ctx context.Context, node string) bool {
	record, err := m.GetContactRecord(ctx, node)
	if err != nil {
		return ctx.Err() != nil || failure.CodeOf(err) == failure.Unavailable
	}
	return m.checkUnreachable(ctx, record) != nil
}

// SendProbe is Probe without a cached result.
func (m *Membership) SendProbe(ctx context.Context, node string, timeout time.Duration) (Status, error) {
	record, err := m.GetContactRecord(ctx, node)
	if err != nil {
		return Status{}, err
	}
	probeCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sentAt := time.Now()
	m.updateMember(node, func(known *Member) {
		if known.UnansweredSince.IsZero() {
			known.UnansweredSince = sentAt
		}
	})
	status, err := probeMethod.Call(probeCtx, m.client, record.Address, m.Self())
	receivedAt := time.Now()
	if err != nil && ctx.Err() != nil {
		return status, err
	}
	hasAnswered := err == nil // An outdated node gets no tenant and no log, but the requests for those that it has.
	if err == nil && node != m.nodeID {
		if m.CacheRecord(status.Record); record.Removed {
			go m.revokeRemoval(record)
		}
		err = m.checkFormat(status.Record)
	}
	m.updateMember(node, func(known *Member) {
		known.Status, known.ProbeErr, known.ProbedAt = status, err, receivedAt
		if hasAnswered {
			known.answeredAt, known.UnansweredSince = receivedAt, time.Time{}
		}
		if err == nil && status.Ready {
			known.LastReady = ReadyState{receivedAt, status.Replicas}
		}
	})
	if err == nil && node != m.nodeID {
		if status.Time != 0 && m.OnPeerTime != nil {
			m.OnPeerTime(node, sentAt, receivedAt, status.Time)
		}
	}
	return status, err
}

// GetUnansweredDuration returns for how long node has left probes unanswered.
func (m *Membership) GetUnansweredDuration(node string) time.Duration {
	if since := m.GetMember(node).UnansweredSince; !since.IsZero() {
		return time.Since(since)
	}
	return 0
}

// watchNode returns a context that ends once the process at address has answered no probe for timeout,
// or reports that it has failed.
// A call may take any time, and the kernel of a paused node still accepts its bytes, so no fixed
// timeout can replace this. A call that ends within WatchInterval causes no probe.
func (m *Membership) watchNode(ctx context.Context, address peer.Address, timeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(WatchInterval, func() {
		for startTime := time.Now(); ctx.Err() == nil; contextutil.Sleep(ctx, WatchInterval) {
			known := m.GetMember(address.Node)
			// After a change of address, the answers are those of another process.
			isReplaced := known.Record.URL != "" && known.Record.URL != address.URL
			switch isOverdue := time.Since(startTime) > timeout; {
			case isOverdue && (isReplaced || m.GetUnansweredDuration(address.Node) > timeout):
				cancel(failure.Errorf(failure.Unavailable, "node %s has not answered a probe for %s", address.Node, timeout))
			case isOverdue && known.Status.Failed && known.ProbedAt.After(startTime):
				cancel(failure.Errorf(failure.Unavailable, "node %s has stopped serving because of a fault of its machine", address.Node))
			case time.Since(known.ProbedAt) >= getWatchProbeInterval(known):
				m.StartSharedProbe(address.Node)
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// getWatchProbeInterval is longer for a node that answers. Every other node may wait for a slow one, and their probes slow it further.
func getWatchProbeInterval(known Member) time.Duration {
	if known.ProbeErr == nil && known.Status.Ready {
		return ProbeTimeout
	}
	return WatchInterval
}

// StartSharedProbe starts a probe of node, unless one is running for another call. The channel receives its result.
func (m *Membership) StartSharedProbe(node string) <-chan singleflight.Result {
	return m.watchProbes.DoChan(node, func() (any, error) {
		// The context of a call would show this probe's connections to its httptrace hooks.
		ctx, cancel := context.WithTimeout(context.Background(), 2*WatchProbeTimeout)
		defer cancel()
		return m.SendProbe(ctx, node, WatchProbeTimeout)
	})
}

// ProbeSample returns the zero Status for each unreachable node.
func (m *Membership) ProbeSample(ctx context.Context, nodes []string) []Status {
	statuses := make([]Status, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		if known := m.GetMember(node); known.ProbeErr == nil || time.Since(known.ProbedAt) > failedProbeLifetime {
			group.Go(func() { statuses[index], _ = m.Probe(ctx, node, 0) })
		}
	}
	group.Wait()
	return statuses
}

// GetLastProbedTime returns when another node last probed this one.
func (m *Membership) GetLastProbedTime() time.Time { return *m.lastProbedAt.Load() }

// ShareProbes is ProbeSample with probes that its callers share for WatchInterval. It does not wait longer for a node.
func (m *Membership) ShareProbes(ctx context.Context, nodes []string) []Status {
	statuses := make([]Status, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			if time.Since(m.GetMember(node).ProbedAt) >= WatchInterval {
				select {
				case <-m.StartSharedProbe(node):
				case <-time.After(WatchInterval - m.GetUnansweredDuration(node)):
				case <-ctx.Done():
				}
			}
			// A node that is only slow keeps its last answer for ProbeTimeout.
			if known := m.GetMember(node); known.ProbeErr == nil && time.Since(known.ProbedAt) < ProbeTimeout {
				statuses[index] = known.Status
			}
		})
	}
	group.Wait()
	return statuses
}

package cluster

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/rebalance"
)

const (
	probeTimeout = time.Second
	// watchInterval is how long a call waits before its node is probed, and the time between those probes.
	watchInterval = 250 * time.Millisecond
	// watchProbeTimeout is longer than probeTimeout, because a slow node may still complete the calls that wait for it.
	watchProbeTimeout = 3 * time.Second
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
	listClaimersMethod.Handle(server, m.claimers.listClaimers)
	probeCallerMethod.Handle(server, m.probeCaller)
	probeMethod.Handle(server, func(ctx context.Context, caller Record) (Status, error) {
		status := getStatus()
		if err := m.learnRecord(ctx, caller, status.Ready); err != nil {
			return Status{}, err
		}
		status.Record = m.Self()
		return status, nil
	})
}

// getOwnStatus returns what this node answers to probes, without its Record.
func (m *Membership) getOwnStatus() Status {
	if getStatus := m.statusFunc.Load(); getStatus != nil {
		return (*getStatus)()
	}
	return Status{}
}

// learnRecord stores the record of a node that has sent a probe. Its address must not contradict the
// store, since the sender may be a replaced process. isProved is false while this node
// is starting, and so admits its former peers without proof that they use its store.
func (m *Membership) learnRecord(ctx context.Context, caller Record, isProved bool) error {
	known := m.getMember(caller.Node).record
	if known.URL != caller.URL && known.URL != "" {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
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
		m.updateMember(caller.Node, func(known *member) {
			known.record, known.status.Record = caller, caller
			known.readAt, known.answeredAt, known.unansweredSince = time.Now(), time.Now(), time.Time{}
			if known.probeErr != nil && (isProved || !errors.Is(known.probeErr, peer.ErrOtherStore)) {
				known.probeErr, known.probedAt = nil, time.Time{}
			}
		})
	}
	return nil
}

// Probe returns the status of node, from a probe that ended at most maxAge ago.
func (m *Membership) Probe(ctx context.Context, node string, maxAge time.Duration) (Status, error) {
	if known := m.getMember(node); time.Since(known.probedAt) < maxAge {
		return known.status, known.probeErr
	}
	return m.sendProbe(ctx, node, probeTimeout)
}

func (m *Membership) sendProbe(ctx context.Context, node string, timeout time.Duration) (Status, error) {
	record, err := m.getContactRecord(ctx, node)
	if err != nil {
		return Status{}, err
	}
	probeCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sentAt := time.Now()
	m.updateMember(node, func(known *member) {
		if known.unansweredSince.IsZero() {
			known.unansweredSince = sentAt
		}
	})
	status, err := probeMethod.Call(probeCtx, m.client, record.Address, m.Self())
	receivedAt := time.Now()
	if err != nil && ctx.Err() != nil {
		return status, err
	}
	hasAnswered := err == nil // An outdated node gets no tenant and no log, but the requests for those that it has.
	if err == nil && node != m.nodeID {
		if m.storeRecord(status.Record); record.Removed {
			go m.revokeRemoval(record)
		}
		err = m.checkFormat(status.Record)
	}
	m.updateMember(node, func(known *member) {
		known.status, known.probeErr, known.probedAt = status, err, receivedAt
		if hasAnswered {
			known.answeredAt, known.unansweredSince = receivedAt, time.Time{}
		}
		if err == nil && status.Ready {
			known.lastReady = readyState{receivedAt, status.Replicas}
		}
	})
	if err == nil && node != m.nodeID {
		if status.Time != 0 && m.OnPeerTime != nil {
			m.OnPeerTime(node, sentAt, receivedAt, status.Time)
		}
	}
	return status, err
}

// getUnansweredDuration returns for how long node has left probes unanswered.
func (m *Membership) getUnansweredDuration(node string) time.Duration {
	if since := m.getMember(node).unansweredSince; !since.IsZero() {
		return time.Since(since)
	}
	return 0
}

// watchNode returns a context that ends once the process at address has answered no probe for timeout,
// or reports that it has failed.
// A call may take any time, and the kernel of a paused node still accepts its bytes, so no fixed
// timeout can replace this. A call that ends within watchInterval causes no probe.
func (m *Membership) watchNode(ctx context.Context, address peer.Address, timeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(watchInterval, func() {
		for startTime := time.Now(); ctx.Err() == nil; contextutil.Sleep(ctx, watchInterval) {
			known := m.getMember(address.Node)
			// After a change of address, the answers are those of another process.
			isReplaced := known.record.URL != "" && known.record.URL != address.URL
			switch isOverdue := time.Since(startTime) > timeout; {
			case isOverdue && (isReplaced || m.getUnansweredDuration(address.Node) > timeout):
				cancel(failure.Errorf(failure.Unavailable, "node %s has not answered a probe for %s", address.Node, timeout))
			case isOverdue && known.status.Failed && known.probedAt.After(startTime):
				cancel(failure.Errorf(failure.Unavailable, "node %s has stopped serving because of a fault of its machine", address.Node))
			case time.Since(known.probedAt) >= watchInterval:
				m.startSharedProbe(address.Node)
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// startSharedProbe starts a probe of node, unless one is running for another call. The channel receives its result.
func (m *Membership) startSharedProbe(node string) <-chan singleflight.Result {
	return m.watchProbes.DoChan(node, func() (any, error) {
		// The context of a call would show this probe's connections to its httptrace hooks.
		ctx, cancel := context.WithTimeout(context.Background(), 2*watchProbeTimeout)
		defer cancel()
		return m.sendProbe(ctx, node, watchProbeTimeout)
	})
}

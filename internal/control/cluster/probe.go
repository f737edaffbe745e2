package cluster

import (
	"context"
	"net"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	probeTimeout = time.Second
	// maxFailedProbes is the number of consecutive failed probes after which a call is cancelled.
	maxFailedProbes = 5
)

// Status is a node's answer to a probe.
type Status struct {
	Record Record `json:"record"`
	// Ready is true while the node serves the tenants of Record.Stream.
	Ready bool `json:"ready"`
	// Full is true while the node lacks the disk or log space for another tenant.
	Full bool `json:"full"`
	// Load is the node's tenant count, with busy tenants weighted higher.
	Load int `json:"load"`
	// CopyCount is the number of other nodes' logs that the node replicates.
	CopyCount int `json:"copy_count"`
	// Time is the node's uncorrected wall clock. Nodes of the first release omit it.
	Time chain.Time `json:"time,omitempty"`
}

const probeMethod peer.Method[Record, Status] = "probe"

// HandleProbes answers probes with getStatus, and learns each caller's record.
func (m *Membership) HandleProbes(server *peer.Server, getStatus func() Status) {
	probeMethod.Handle(server, func(_ context.Context, caller Record) (Status, error) {
		if caller.Node != m.nodeID {
			m.updateMember(caller.Node, func(known *member) { *known = member{record: caller, readAt: time.Now()} })
		}
		status := getStatus()
		status.Record = m.Self()
		return status, nil
	})
}

// Probe returns the status of node, from a probe that ended at most maxAge ago.
func (m *Membership) Probe(ctx context.Context, node string, maxAge time.Duration) (Status, error) {
	if known := m.getMember(node); time.Since(known.probedAt) < maxAge {
		return known.status, known.probeErr
	}
	record, err := m.GetRecord(ctx, node)
	if err != nil {
		return Status{}, err
	}
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sentAt := time.Now()
	status, err := probeMethod.Call(probeCtx, m.client, record.Address, m.Self())
	if err == nil && node != m.nodeID {
		m.storeRecord(status.Record)
		if status.Time != 0 && m.OnPeerTime != nil {
			m.OnPeerTime(node, sentAt, time.Now(), status.Time)
		}
	}
	if ctx.Err() == nil {
		m.updateMember(node, func(known *member) { known.status, known.probeErr, known.probedAt = status, err, time.Now() })
	}
	return status, err
}

// Call invokes method on node. It may take any time, but fails once node stops answering probes.
func Call[Request, Response any](
	ctx context.Context, membership *Membership, node string, method peer.Method[Request, Response], request Request,
) (response Response, err error) {
	record, err := membership.GetRecord(ctx, node)
	if err != nil {
		return response, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(membership.waitUntilUnreachable(ctx, node)) }()
	return method.Call(ctx, membership.client, record.Address, request)
}

func (m *Membership) waitUntilUnreachable(ctx context.Context, node string) error {
	for failedCount := 0; failedCount < maxFailedProbes && contextutil.Sleep(ctx, probeTimeout); {
		if _, err := m.Probe(ctx, node, probeTimeout); err != nil {
			failedCount++
		} else {
			failedCount = 0
		}
	}
	return failure.Errorf(failure.Unavailable, "node %s stopped answering", node)
}

// Dial opens a replication connection to node.
func (m *Membership) Dial(ctx context.Context, node string) (net.Conn, error) {
	record, err := m.GetRecord(ctx, node)
	if err != nil {
		return nil, err
	}
	connection, err := m.client.Dial(ctx, record.Address)
	m.updateMember(node, func(known *member) {
		if err == nil && known.probeErr != nil {
			known.probedAt = time.Time{} // The failed probe left no status to reuse.
		}
		known.probeErr = err
	})
	return connection, err
}

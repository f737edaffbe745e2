package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	// silentPeerRetryPeriod is how long an attempt that has timed out is repeated. A paused or
	// unreachable node fails each attempt at the greeting, within 2 s.
	silentPeerRetryPeriod = 2 * time.Second
	// silentPeerTimeout bounds the wait for a node that answers the greeting, but whose handshake waits for a store.
	// It keeps a restart within the 10 s for which a stopped node retains its tenants.
	silentPeerTimeout = 6 * time.Second
)

// WaitForSilentPeers follows Join, whose probes can end before their handshakes do. It probes again the neighbors
// among formerPeers that have not shown which store they use, and returns once one of them works on another store.
// It does not wait while a neighbor serves this store, since that node could fail this one over meanwhile.
func (m *Membership) WaitForSilentPeers(ctx context.Context, formerPeers []string) {
	peers := m.GetReachability()
	if slices.ContainsFunc(peers.AnsweredNodes, func(node string) bool { return m.GetMember(node).Status.Ready }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, silentPeerTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, node := range selectNeighbors(m.ListActiveNodes()[1:]) {
		if slices.Contains(formerPeers, node) && !slices.Contains(peers.AnsweredNodes, node) && !slices.Contains(peers.OtherStoreNodes, node) {
			group.Go(func() {
				if status, err := m.probeSilentPeer(ctx, node); err == nil && status.Ready || errors.Is(err, peer.ErrOtherStoreInUse) {
					cancel()
				}
			})
		}
	}
	group.Wait()
}

// probeSilentPeer is Probe with a handshake that ProbeTimeout does not limit.
func (m *Membership) probeSilentPeer(ctx context.Context, node string) (status Status, err error) {
	record, err := m.GetRecord(ctx, node)
	if err != nil {
		return status, err
	}
	for startTime := time.Now(); ; {
		if err = m.client.Connect(ctx, record.Address); err == nil || errors.Is(err, peer.ErrOtherStore) {
			status, err = m.Probe(ctx, node, 0) // This records the result of the handshake for GetReachability.
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || time.Since(startTime) >= silentPeerRetryPeriod {
			return status, err
		}
	}
}

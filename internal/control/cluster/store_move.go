package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
)

// StoreCheck is how far a node has compared its store with its data directory. Earlier releases report none.
type StoreCheck string

// The values of StoreCheck.
const (
	// StorePending precedes the comparison.
	StorePending StoreCheck = "pending"
	// StoreAssumed is the state of a process that began with nothing to compare, such as an empty disk.
	StoreAssumed StoreCheck = "assumed"
	// StoreMatched means that the store has everything that this node wrote.
	StoreMatched StoreCheck = "matched"
	// StoreConfirmed means that it has matched, and that the node has joined the cluster there.
	StoreConfirmed StoreCheck = "confirmed"
)

// CheckStoreIsAgreed returns nil once this node, whose data directory matches a store at a new URL, may work there:
// another node has confirmed the store, or every node that may own tenants has accepted it. formerPeers adds to the
// listed nodes, since an incomplete copy may lack their records.
func (m *Membership) CheckStoreIsAgreed(ctx context.Context, formerPeers []string) error {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.getActiveRing(), formerPeers))))
	confirmsStore := func(node string) bool {
		status := m.getMember(node).status
		return status.StoreCheck == StoreConfirmed || status.StoreCheck == "" && status.Ready
	}
	if slices.ContainsFunc(nodes, confirmsStore) {
		return nil
	}
	var mutex sync.Mutex
	nodesByCheck := map[StoreCheck][]string{}
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			if check := m.probeStoreCheck(ctx, node); m.mayOwnTenants(ctx, node) {
				mutex.Lock()
				defer mutex.Unlock()
				nodesByCheck[check] = append(nodesByCheck[check], node)
			}
			return nil
		})
	}
	_ = group.Wait()
	switch pendingNodes := slices.Sorted(slices.Values(nodesByCheck[StorePending])); {
	case slices.ContainsFunc(nodes, confirmsStore):
	case len(pendingNodes) > 0:
		return fmt.Errorf("nodes %q have not accepted this store", pendingNodes)
	case len(nodesByCheck[StoreMatched]) == 0:
		return errors.New("every tenant of this store has failed over to nodes that began on empty disks, as in a rehearsal")
	}
	return nil
}

func (m *Membership) probeStoreCheck(ctx context.Context, node string) StoreCheck {
	if node == m.nodeID {
		return StoreMatched
	}
	if status, err := m.Probe(ctx, node, probeTimeout); err == nil && status.StoreCheck != "" {
		return status.StoreCheck
	}
	return StorePending
}

// mayOwnTenants is true unless the store shows that node is removed, or that its newest stream is abandoned.
func (m *Membership) mayOwnTenants(ctx context.Context, node string) bool {
	record, err := m.GetRecord(ctx, node)
	if err != nil || record.Removed {
		return err != nil
	}
	index, err := stream.ReadIndex(ctx, m.store, record.Stream())
	return err != nil || index.State != pack.StateAbandoned
}

// GetPeerReachability is GetReachability without the nodes whose answer was peer.ErrUnrelatedStore.
func (m *Membership) GetPeerReachability() Reachability {
	result := m.GetReachability()
	result.OtherStoreNodes = slices.DeleteFunc(result.OtherStoreNodes, func(node string) bool {
		return errors.Is(m.getMember(node).probeErr, peer.ErrUnrelatedStore)
	})
	return result
}

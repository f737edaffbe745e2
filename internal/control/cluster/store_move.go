package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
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
// another node of its cluster has confirmed the store, or every node that may own tenants has accepted it. formerPeers adds
// to the listed nodes, since an incomplete copy may lack their records. formerIDs are the directory's location ids.
func (m *Membership) CheckStoreIsAgreed(ctx context.Context, formerPeers []string, formerIDs []peer.LocationID) error {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.getActiveRing(), formerPeers))))
	if slices.ContainsFunc(nodes, func(node string) bool {
		return m.classifyStatus(ctx, m.getMember(node).status, formerIDs) == StoreConfirmed
	}) {
		return nil
	}
	var mutex sync.Mutex
	nodesByCheck := map[StoreCheck][]string{}
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			if check := m.probeStoreCheck(ctx, node, formerIDs); check == StoreConfirmed || m.mayOwnTenants(ctx, node) {
				mutex.Lock()
				defer mutex.Unlock()
				nodesByCheck[check] = append(nodesByCheck[check], node)
			}
			return nil
		})
	}
	_ = group.Wait()
	addedNodes := slices.DeleteFunc(slices.Sorted(slices.Values(nodesByCheck[StoreAssumed])), func(node string) bool {
		return slices.Contains(formerPeers, node)
	})
	// A former peer that has not served since it began on an empty disk has taken no tenant.
	mayHaveServed := func(node string) bool {
		status := m.getMember(node).status
		return status.Ready || status.StoreCheck != StoreAssumed
	}
	assumedNodes := nodesByCheck[StoreAssumed]
	hasOnlyReplacedDisks := len(assumedNodes) > 0 && len(addedNodes) == 0 && !slices.ContainsFunc(assumedNodes, mayHaveServed)
	switch pendingNodes := slices.Sorted(slices.Values(nodesByCheck[StorePending])); {
	case len(nodesByCheck[StoreConfirmed]) > 0:
	case len(pendingNodes) > 0:
		return fmt.Errorf("nodes %q have not accepted this store", pendingNodes)
	case len(nodesByCheck[StoreMatched]) == 0 && !hasOnlyReplacedDisks:
		return errors.New("every tenant of this store has failed over to nodes that began on empty disks, as in a rehearsal")
	case m.mayHaveTakenTenant(ctx, addedNodes):
		return fmt.Errorf("nodes %q, which this node does not know, began on empty disks and have taken over tenants, as in a rehearsal", addedNodes)
	}
	return nil
}

// CheckNoMoveIsPending precedes the first epoch of an empty disk, which cannot check a copy of the bucket itself.
// It returns an error while a neighbor has yet to accept the store, unless another has confirmed it or serves there.
func (m *Membership) CheckNoMoveIsPending(ctx context.Context) (pendingErr error) {
	neighbors := selectNeighbors(m.getActiveRing()[1:])
	isJoined := func(node string) bool {
		status := m.getMember(node).status
		return status.Ready || status.StoreCheck == StoreConfirmed
	}
	if !slices.ContainsFunc(neighbors, isJoined) {
		m.probeNodes(ctx, neighbors)
	}
	for _, node := range neighbors {
		known := m.getMember(node)
		check := known.status.StoreCheck
		if known.probeErr == nil && check != "" && check != StorePending {
			m.updateMember(node, func(known *member) { known.wasMatched = check == StoreMatched })
		}
		switch {
		case isJoined(node):
			return nil
		case check == StorePending || check == StoreMatched:
			pendingErr = fmt.Errorf("data_dir is new, and node %q is still checking this store; see its /healthz", node)
		case check == "" && known.wasMatched:
			pendingErr = fmt.Errorf("data_dir is new, and node %q has not accepted this store and no longer answers; start it again", node)
		}
	}
	return pendingErr
}

// mayHaveTakenTenant is false if addedNodes have no tenants but those that one of them has created.
func (m *Membership) mayHaveTakenTenant(ctx context.Context, addedNodes []string) bool {
	hasChangedOwner := map[chain.TenantID]bool{}
	for _, node := range addedNodes {
		status := m.getMember(node).status
		if status.Load == 0 {
			continue
		}
		index, err := stream.ReadPublishedIndex(ctx, m.store, status.Record.Stream())
		if err != nil {
			return true
		}
		for id, tenant := range index.Tenants {
			if tenant.OwnershipEpoch > 1 {
				hasChangedOwner[id] = true
			}
		}
	}
	return len(hasChangedOwner) > 0 && slices.ContainsFunc(m.getRing(), func(node string) bool {
		return !slices.Contains(addedNodes, node) && m.mayHaveOwnedAny(ctx, node, hasChangedOwner)
	})
}

// mayHaveOwnedAny is false if no stream of node lists one of tenants. An abandoned stream lists its tenants for ever.
func (m *Membership) mayHaveOwnedAny(ctx context.Context, node string, tenants map[chain.TenantID]bool) bool {
	record, err := readOrRebuildRecord(ctx, m.store, node)
	for id := record.Stream(); err == nil && id.Number > 0; id.Number-- {
		var listed []chain.TenantID
		listed, err = ListStreamTenants(ctx, m.store, id)
		if slices.ContainsFunc(listed, func(tenant chain.TenantID) bool { return tenants[tenant] }) {
			return true
		}
	}
	return err != nil
}

func (m *Membership) probeStoreCheck(ctx context.Context, node string, formerIDs []peer.LocationID) StoreCheck {
	if node == m.nodeID {
		return StoreMatched
	}
	status, err := m.Probe(ctx, node, probeTimeout)
	if err != nil {
		return StorePending
	}
	return m.classifyStatus(ctx, status, formerIDs)
}

// classifyStatus returns what status means to a data directory with formerIDs. A node that began on a copy with
// an empty disk confirms that copy after a restart, but knows none of formerIDs.
func (m *Membership) classifyStatus(ctx context.Context, status Status, formerIDs []peer.LocationID) StoreCheck {
	if status.StoreCheck == "" && status.Ready {
		return StoreConfirmed
	}
	if status.StoreCheck != StoreConfirmed {
		return cmp.Or(status.StoreCheck, StorePending)
	}
	switch isUnrelated, err := m.client.IsUnrelatedTo(ctx, status.Record.Address, formerIDs); {
	case err != nil:
		return StorePending
	case isUnrelated:
		return StoreAssumed
	}
	return StoreConfirmed
}

// mayOwnTenants is isRequiredForMove, and true after an error.
func (m *Membership) mayOwnTenants(ctx context.Context, node string) bool {
	record, err := m.GetRecord(ctx, node)
	if err != nil {
		return true
	}
	isRequired, err := m.isRequiredForMove(ctx, record)
	return isRequired || err != nil
}

// isRequiredForMove is true unless the node of record is removed, or the store shows that its newest stream is abandoned.
func (m *Membership) isRequiredForMove(ctx context.Context, record Record) (bool, error) {
	if record.Removed {
		return false, nil
	}
	index, err := stream.ReadIndex(ctx, m.store, record.Stream())
	if stream.IsIndexLost(err) {
		return true, nil
	}
	return err == nil && index.State != pack.StateAbandoned, err
}

// ListProvedPeers returns, in ring order, the nodes that have answered or sent a probe, and so have used this node's store.
func (m *Membership) ListProvedPeers() (nodes []string) {
	for _, node := range m.getRing()[1:] {
		if known := m.getMember(node); !known.answeredAt.IsZero() && known.probeErr == nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetPeerReachability is GetReachability without the nodes whose answer was peer.ErrUnrelatedStore.
func (m *Membership) GetPeerReachability() Reachability {
	result := m.GetReachability()
	result.OtherStoreNodes = slices.DeleteFunc(result.OtherStoreNodes, func(node string) bool {
		return errors.Is(m.getMember(node).probeErr, peer.ErrUnrelatedStore)
	})
	return result
}

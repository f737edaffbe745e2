package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

// ErrNodeIDInUse reports that another process runs with this node's id on the same store.
// Each would fence the other for ever, and their two disks would count as one log copy.
var ErrNodeIDInUse = errors.New("another process uses this node_id")

// ReadOwnRecord returns this node's stored record, or the zero Record if there is none or it is destroyed.
func (m *Membership) ReadOwnRecord(ctx context.Context) (Record, error) {
	record, err := readRecord(ctx, m.store, m.nodeID)
	if failure.IsDamage(err) || failure.CodeOf(err) == failure.NotFound {
		return Record{}, nil
	}
	return record, err
}

// CheckNodeIDIsFree returns ErrNodeIDInUse if another process of this store answers at the address in stored,
// a result of ReadOwnRecord. A process of another store is the original of a node that runs on a copy.
func (m *Membership) CheckNodeIDIsFree(ctx context.Context, stored Record) error {
	probeCtx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	if stored.URL == "" || !m.client.IsOtherProcessAt(probeCtx, stored.Address) {
		return nil
	}
	switch err := m.client.Connect(ctx, stored.Address); {
	case err == nil:
		return fmt.Errorf("%w: node %q answers at %s; stop it, or give this node another node_id", ErrNodeIDInUse, m.nodeID, stored.URL)
	case errors.Is(err, peer.ErrOtherStore):
		return nil
	default:
		return fmt.Errorf("find out whether the node %q at %s uses this store: %w", m.nodeID, stored.URL, err)
	}
}

// WatchAddresses returns a function that fails unless every message that node has sent since this call, over
// a connection of Dial or within this process, came from the address and the process in its stored record.
func (m *Membership) WatchAddresses(ctx context.Context, nodes []string) (checkAddress func(node string) error) {
	urls, listConnections := map[string]string{}, map[string]func() []net.Conn{}
	for _, node := range nodes {
		record, _ := m.GetRecord(ctx, node) // checkAddress fails if it reads a record that this call could not.
		urls[node], listConnections[node] = record.URL, m.watchConnections(node)
	}
	return func(node string) error {
		stored, err := readRecord(ctx, m.store, node)
		if failure.IsDamage(err) || failure.CodeOf(err) == failure.NotFound {
			return nil
		}
		if err != nil || stored.URL == "" {
			return err
		}
		if node == m.nodeID {
			return m.checkOwnRecord(stored)
		}
		if stored.URL != urls[node] {
			m.CacheRecord(stored)
			return newAddressError(stored.Address, urls[node])
		}
		for _, connection := range listConnections[node]() {
			if err := checkProcess(stored, peer.GetLineage(connection)); err != nil {
				_ = connection.Close() // The next attempt dials the URL again. The connection may be closed already.
				return err
			}
		}
		return nil
	}
}

// checkOwnRecord returns ErrNodeIDInUse if stored is the record of another process.
func (m *Membership) checkOwnRecord(stored Record) error {
	if stored.URL != m.Self().URL || stored.ProcessID != "" && stored.ProcessID != m.processID {
		return fmt.Errorf("%w: node %q has been started again at %s", ErrNodeIDInUse, m.nodeID, stored.URL)
	}
	return nil
}

func newAddressError(current peer.Address, formerURL string) error {
	return failure.Errorf(failure.Unavailable, "node %s is at %s, expected %s", current.Node, current.URL, formerURL)
}

// Reachability is what the latest probes of the other nodes have found.
type Reachability struct {
	// AnsweredNodes lists, in ring order, the nodes that answered, which proves that they use this node's store.
	AnsweredNodes []string
	// OtherStoreNodes lists the nodes at whose registered address a node of another store answered.
	OtherStoreNodes []string
	// JoinedElsewhereNodes lists those of OtherStoreNodes that work on that store, and do not just wait.
	JoinedElsewhereNodes []string
	// ClonedStoreNodes lists those of OtherStoreNodes that belong to this node's cluster there.
	ClonedStoreNodes []string
}

// GetReachability returns the Reachability of the other nodes, without I/O.
func (m *Membership) GetReachability() (result Reachability) {
	for _, node := range m.ListKnownNodes()[1:] {
		switch known := m.GetMember(node); {
		case errors.Is(known.ProbeErr, peer.ErrOtherStore):
			result.OtherStoreNodes = append(result.OtherStoreNodes, node)
			if !errors.Is(known.ProbeErr, peer.ErrUnrelatedStore) {
				result.ClonedStoreNodes = append(result.ClonedStoreNodes, node)
			}
			if errors.Is(known.ProbeErr, peer.ErrOtherStoreInUse) {
				result.JoinedElsewhereNodes = append(result.JoinedElsewhereNodes, node)
			}
		case known.ProbeErr == nil && !known.ProbedAt.IsZero():
			result.AnsweredNodes = append(result.AnsweredNodes, node)
		}
	}
	return result
}

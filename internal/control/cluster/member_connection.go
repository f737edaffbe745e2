package cluster

import (
	"context"
	"net"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
)

// memberConnection records which process its bytes come from, and delivers
// no more of them once its node is known to have another address.
type memberConnection struct {
	net.Conn
	membership *Membership
	address    peer.Address
}

// readRun counts consecutive reads from one of a node's connections. A member refers only to the last
// run, so an earlier one lasts as long as a watch that began before its end. Membership.mutex guards it.
type readRun struct {
	connection net.Conn
	readCount  uint64
	next       *readRun
}

func (c memberConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if previous := c.membership.GetMember(c.address.Node).lastReads.connection; count > 0 && previous != c.Conn {
		if err := c.membership.checkSuccession(c.address, peer.GetLineage(previous), peer.GetLineage(c.Conn)); err != nil {
			return 0, err
		}
	}
	c.membership.updateMember(c.address.Node, func(known *Member) {
		switch {
		case known.Record.URL != c.address.URL:
			count, err = 0, newAddressError(known.Record.Address, c.address.URL)
		case count == 0:
		case known.lastReads.connection == c.Conn:
			known.lastReads.readCount++
		default:
			run := &readRun{connection: c.Conn, readCount: 1}
			known.lastReads.next, known.lastReads = run, run
		}
	})
	return count, err
}

// watchConnections returns a function that lists the connections to node that have delivered bytes since this call.
func (m *Membership) watchConnections(node string) (listConnections func() []net.Conn) {
	var first *readRun
	var initialCount uint64
	m.updateMember(node, func(known *Member) { first, initialCount = known.lastReads, known.lastReads.readCount })
	return func() (connections []net.Conn) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for run := first; run != nil; run = run.next {
			if run != first || run.readCount > initialCount {
				connections = append(connections, run.connection)
			}
		}
		return connections
	}
}

// checkProcess fails if stored shows that the process with lineage has been replaced.
func checkProcess(stored Record, lineage peer.Lineage) error {
	// Every release from formatgate.MinPeerFormat states a lineage.
	if len(lineage) == 0 && stored.MaxFormat >= formatgate.MinPeerFormat && stored.Version > recordVersion {
		return newProcessError(stored.Address, "of an earlier release", stored.ProcessID)
	}
	if stored.ProcessID == "" || len(lineage) == 0 || lineage.Continues(stored.ProcessID) {
		return nil
	}
	return newProcessError(stored.Address, lineage[0], stored.ProcessID)
}

func newProcessError(address peer.Address, processID, expectedID string) error {
	return failure.Errorf(failure.Unavailable, "process %s answers as node %s at %s, expected process %s; stop the one that was replaced",
		processID, address.Node, address.URL, expectedID)
}

// checkSuccession fails if a new connection to address leads to a replaced process. An owner would count the acknowledgements
// of that process, and a recovery the verified copy of its replacement. A reconnection or a restart needs no store read.
func (m *Membership) checkSuccession(address peer.Address, previous, lineage peer.Lineage) error {
	if len(previous) == 0 || len(lineage) == 0 || lineage.Continues(previous[0]) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), WatchInterval)
	defer cancel()
	stored, err := readRecord(ctx, m.store, address.Node)
	if err == nil {
		return checkProcess(stored, lineage)
	}
	// A process that has never had the store is missing from its successor's lineage, but they share the earlier ones.
	isSibling := slices.ContainsFunc(lineage, previous.Continues)
	// The cached record covers a store that is slow, or has failed since the registration.
	if !previous.Continues(lineage[0]) && (isSibling || checkProcess(m.GetMember(address.Node).Record, lineage) == nil) {
		return nil
	}
	return newProcessError(address, lineage[0], previous[0])
}

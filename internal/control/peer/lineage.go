package peer

import (
	"net"
	"slices"
)

const (
	// lineageHeader carries the Lineage of the process that accepts a connection.
	lineageHeader    = "Bilberry-Process-Lineage"
	maxLineageLength = 16
)

// Lineage is the id of a process, followed by those of the earlier processes on its data directory, the latest first.
// It tells a restarted process, which may not have registered yet, from one that another has replaced at its URL.
// It is empty for a process of a release that does not state it.
type Lineage []string

// Continues reports whether l is the process processID, or a later one on its data directory.
func (l Lineage) Continues(processID string) bool { return slices.Contains(l, processID) }

// SetPredecessor sets the Lineage that the data directory has recorded, and returns that of this process.
func (l *Location) SetPredecessor(predecessor Lineage) Lineage {
	l.mutex.Lock()
	l.predecessor = predecessor[:min(len(predecessor), maxLineageLength-1)]
	l.mutex.Unlock()
	return l.getLineage()
}

func (l *Location) getLineage() Lineage {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return append(Lineage{string(l.processID)}, l.predecessor...)
}

// GetProcessID returns the id by which this process identifies itself to other nodes.
func (c *Client) GetProcessID() string { return string(c.location.processID) }

type dialedConnection struct {
	net.Conn
	lineage Lineage
}

// GetLineage returns the Lineage of the process that has accepted connection, or nil unless that is a result of Client.Dial.
func GetLineage(connection net.Conn) Lineage {
	if dialed, isDialed := connection.(*dialedConnection); isDialed {
		return dialed.lineage
	}
	return nil
}

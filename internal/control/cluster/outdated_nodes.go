package cluster

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
)

// An earlier release that starts under a new id cannot read the raised records, so it would contact no upgraded node,
// and form a cluster with others like it. Each node therefore registers an alias in a record of version 1. The starting
// node probes that alias, which raises the caller's record. It then cannot record its stream, and never serves.

const (
	// aliasPrefix precedes a node's id in its alias. No node id starts with it. Releases up to format 4 list it.
	// Later ones need no alias, because they obey the min_format of the cluster record.
	aliasPrefix = "~"
	// retainedAliasPrefixes are those of formats 3 and 4, whose aliases an upgraded cluster retains.
	retainedAliasPrefixes = "_-"
)

func isAlias(node string) bool {
	return strings.IndexAny(node, aliasPrefix+retainedAliasPrefixes) == 0
}

// outdatedNodeLifetime is how long after its last answer an outdated node counts as running.
const outdatedNodeLifetime = time.Minute

// RegisterAlias writes this node's alias if the store lacks it. It does nothing until the gate allows formatgate.RecordFormat.
func (m *Membership) RegisterAlias(ctx context.Context) error {
	if !m.FormatGate.Allows(formatgate.RecordFormat) {
		return nil
	}
	return m.writeAlias(ctx)
}

func (m *Membership) writeAlias(ctx context.Context) error {
	alias := Record{Address: peer.Address{Node: aliasPrefix + m.nodeID, URL: m.Self().URL}, Draining: true, Removed: true}
	_, err := writeRecord(ctx, m.store, alias, func(Record) error { return nil })
	return err
}

// HandleAliasProbes makes server answer the probes of this node's alias.
func (m *Membership) HandleAliasProbes(server *peer.Server) {
	probeMethod.Handle(server.AddAlias(aliasPrefix+m.nodeID), func(ctx context.Context, caller Record) (Status, error) {
		format := m.FormatGate.GetFormat()
		if caller.MaxFormat < format {
			// The caller may give up on its probe, and then still waits for a log replica.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordLifetime)
			defer cancel()
			err := m.raiseRecord(ctx, caller.Address, format)
			slog.Error("a node of an earlier release has started, and is refused until it is upgraded", "outdated_node", caller.Node, "error", err)
		}
		return Status{}, failure.Errorf(failure.Unavailable, "the cluster writes format %d; upgrade node %s", format, caller.Node)
	})
}

// raiseRecord keeps every release before format from writing the record of the node at address again.
func (m *Membership) raiseRecord(ctx context.Context, address peer.Address, format int) error {
	record, err := readRecord(ctx, m.store, address.Node)
	if err != nil || record.Address != address {
		return err
	}
	raised := record
	raised.Version = max(record.Version, format)
	_, err = writeRecord(ctx, m.store, raised, func(stored Record) error {
		if stored != record && stored != raised {
			return failure.Errorf(failure.Conflict, "node %s has just changed its record", address.Node)
		}
		return nil
	})
	return err
}

// ListOutdatedNodes returns the running nodes that cannot read a format that this node writes, without I/O.
func (m *Membership) ListOutdatedNodes() (nodes []string) {
	for _, node := range m.ListKnownNodes()[1:] {
		if known := m.GetMember(node); time.Since(known.answeredAt) < outdatedNodeLifetime && m.checkFormat(known.Record) != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

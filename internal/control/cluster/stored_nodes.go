package cluster

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ListKnownNodes returns this node's id and then those of the others that it has heard of, removed ones too, without I/O.
func (m *Membership) ListKnownNodes() []string { return m.getRing() }

// AddKnownNodes adds nodes, which another node has heard of, to ListKnownNodes. It reports whether any was new.
func (m *Membership) AddKnownNodes(nodes []string) bool {
	previousCount := len(m.getRing())
	for _, node := range nodes {
		m.updateMember(node, func(*member) {})
	}
	return len(m.getRing()) > previousCount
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

// HasNodeOfRecordFormat reports whether one of the first listed nodes has registered under a release that keeps a cluster record.
func HasNodeOfRecordFormat(ctx context.Context, store objectstore.Store) (bool, error) {
	nodes, err := listNodeIDs(ctx, store)
	if err != nil {
		return false, err
	}
	for _, node := range nodes[:min(len(nodes), 2*neighborCount)] {
		record, err := readRecord(ctx, store, node)
		if err != nil && !failure.IsDamage(err) && failure.CodeOf(err) != failure.NotFound {
			return false, err
		}
		if record.Version >= formatgate.RecordFormat {
			return true, nil
		}
	}
	return false, nil
}

// ListNodeIDs returns the ids of the nodes that a listing of store finds, removed ones too.
func ListNodeIDs(ctx context.Context, store objectstore.Store) ([]string, error) {
	return listNodeIDs(ctx, store)
}

// ReadOrRebuildRecord returns the record of node, or describes it by its streams if the store has lost that.
func ReadOrRebuildRecord(ctx context.Context, store objectstore.Store, node string) (Record, error) {
	return readOrRebuildRecord(ctx, store, node)
}

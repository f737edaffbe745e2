package cluster

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// AddKnownNodes adds nodes, which another node has heard of, to ListKnownNodes. It reports whether any was new.
func (m *Membership) AddKnownNodes(nodes []string) bool {
	previousCount := len(m.ListKnownNodes())
	for _, node := range nodes {
		m.updateMember(node, func(*Member) {})
	}
	return len(m.ListKnownNodes()) > previousCount
}

// ListProvedPeers returns, in ring order, the nodes that have answered or sent a probe, and so have used this node's store.
func (m *Membership) ListProvedPeers() (nodes []string) {
	for _, node := range m.ListKnownNodes()[1:] {
		if known := m.GetMember(node); !known.answeredAt.IsZero() && known.ProbeErr == nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// HasNodeOfRecordFormat reports whether one of the first listed nodes has registered under a release that keeps a cluster record.
func HasNodeOfRecordFormat(ctx context.Context, store objectstore.Store) (bool, error) {
	nodes, err := ListNodeIDs(ctx, store)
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

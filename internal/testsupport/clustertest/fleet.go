// Package clustertest joins cluster.Memberships in memory.
package clustertest

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/testsupport/peertest"
)

// Fleet is a peertest.Network whose nodes are registered and answer probes.
type Fleet struct {
	*peertest.Network
	statuses sync.Map // node id to cluster.Status
}

// NewFleet returns a Fleet without nodes.
func NewFleet() *Fleet { return &Fleet{Network: peertest.NewNetwork()} }

// SetStatus sets the answer of node to probes.
func (f *Fleet) SetStatus(node *cluster.Membership, status cluster.Status) {
	f.statuses.Store(node.Self().Node, status)
}

// JoinNode adds a node that is ready.
func (f *Fleet) JoinNode(t *testing.T) *cluster.Membership {
	address, client := f.AddNode(t.Context())
	membership := cluster.NewMembership(f.Store, client, cluster.Record{Address: address})
	f.SetStatus(membership, cluster.Status{Ready: true})
	membership.HandleProbes(f.Servers[address.Node], func() cluster.Status {
		value, _ := f.statuses.Load(address.Node)
		status, _ := value.(cluster.Status)
		return status
	})
	_, err := membership.Register(t.Context(), func(*cluster.Record) {})
	require.NoError(t, err)
	require.NoError(t, membership.Join(t.Context()))
	return membership
}

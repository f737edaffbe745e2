package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/peertest"
)

type memoryFleet struct {
	*peertest.Network
	copyCounts map[string]int
}

func newMemoryFleet() *memoryFleet {
	return &memoryFleet{Network: peertest.NewNetwork(), copyCounts: map[string]int{}}
}

func (f *memoryFleet) addNode(t *testing.T, domain string) *Membership {
	address, client := f.AddNode(t.Context())
	membership := NewMembership(f.Store, client, Record{Address: address, FailureDomain: domain})
	membership.HandleProbes(f.Servers[address.Node], func() Status {
		return Status{Ready: true, CopyCount: f.copyCounts[address.Node]}
	})
	_, err := membership.Register(t.Context(), func(*Record) {})
	require.NoError(t, err)
	require.NoError(t, membership.Join(t.Context()))
	return membership
}

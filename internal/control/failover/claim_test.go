package failover

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

func TestLossAuthorizationAppliesToOneOwnership(t *testing.T) {
	fleet := clustertest.NewFleet()
	membership := fleet.JoinNode(t)
	unclaimed := fleet.CreateTenant(t, "shop", chain.StreamID{Node: "failed", Number: 1}).Manifest
	var received ClaimRequest
	ClaimMethod.Handle(fleet.Servers[membership.Self().Node], func(_ context.Context, request ClaimRequest) (struct{}, error) {
		received = request
		return struct{}{}, nil
	})
	require.NoError(t, newCoordinator(fleet, membership).Reassigner.ClaimDamagedTenant(t.Context(), unclaimed))

	owner := unclaimed.Owner
	assert.True(t, received.AcceptsLossOf(owner))
	assert.False(t, received.AcceptsLossOf(manifest.Ownership{Stream: owner.Stream, Epoch: owner.Epoch + 1}))
	assert.False(t, received.AcceptsLossOf(manifest.Ownership{Stream: membership.Self().Stream(), Epoch: owner.Epoch}))
	encoded, err := json.Marshal(received)
	require.NoError(t, err)
	assert.NotContains(t, string(encoded), "accepts_loss", "the first release applies that key to any owner")
}

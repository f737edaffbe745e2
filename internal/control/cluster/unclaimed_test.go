package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestLostIndexHidesNoTenantOfItsStream(t *testing.T) {
	for _, isCorrupt := range []bool{true, false} {
		fleet := newMemoryFleet()
		membership := fleet.addNode(t, "")
		record := Record{StreamNumber: 3}
		record.Node = "failed"
		obsolete, needed := chain.StreamID{Node: "failed", Number: 1}, chain.StreamID{Node: "failed", Number: 2}
		_, err := stream.OpenEpoch(t.Context(), fleet.store, record.Stream(), 1, nil)
		require.NoError(t, err)
		if isCorrupt {
			corruptRegister(t, fleet.store, pack.IndexKey(obsolete))
			corruptRegister(t, fleet.store, pack.IndexKey(needed))
		}
		createTenant(t, fleet, "served", record.Stream())
		waiting := createTenant(t, fleet, "waiting", needed).Manifest

		unclaimed, err := membership.ListUnclaimedTenants(t.Context(), record)
		require.NoError(t, err)
		require.Len(t, unclaimed, 1)
		assert.Equal(t, waiting.Tenant, unclaimed[0].Tenant)
	}
}

func TestAcceptedLossHidesNoTenantWhoseAttachmentWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, fleet, id := t.Context(), newMemoryFleet(), chain.StreamID{Node: "failed", Number: 1}
		_, err := stream.OpenEpoch(ctx, fleet.store, id, 1, nil)
		require.NoError(t, err)
		joined := createTenant(t, fleet, "joined", id).Manifest.Tenant
		_, err = stream.BeginRecovery(ctx, fleet.store, id, 1)
		require.NoError(t, err)
		readNothing := func(_, _ uint64) nodelog.Entries { return nodelog.ReadEntries(nil, 0, 0) }
		require.NoError(t, stream.Seal(ctx, fleet.store, id, 1, 0, readNothing, stream.SealOptions{LacksQuorum: true}))

		tenants, err := ListStreamTenants(ctx, fleet.store, id)
		require.NoError(t, err)
		assert.Equal(t, []chain.TenantID{joined}, tenants)
	})
}

func TestListTenantIDsSkipsOnlyTheObjectsOfALargeTenant(t *testing.T) {
	store, expected := memstore.New(), []chain.TenantID{{1}, {2}, {3}}
	for index, objectCount := range []int{1, 1500, 1} {
		for number := range objectCount {
			_, err := store.Put(t.Context(), fmt.Sprint(expected[index].KeyPrefix(), "segments/", number), nil, objectstore.PutOptions{})
			require.NoError(t, err)
		}
	}
	tenants, err := catalog.ListTenantIDs(t.Context(), store)
	require.NoError(t, err)
	assert.Equal(t, expected, tenants)
}

func TestNodeWithADestroyedRecordIsFailedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		id := chain.StreamID{Node: "failed", Number: 2}
		_, err := stream.OpenEpoch(t.Context(), fleet.store, id, 1, nil)
		require.NoError(t, err)
		corruptRegister(t, fleet.store, getRecordKey(id.Node))
		var recovered []chain.StreamID
		failover := &Failover{Membership: fleet.addNode(t, ""), FailoverTimeout: time.Second}
		failover.Recover = func(_ context.Context, id chain.StreamID) error {
			recovered = append(recovered, id)
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		failover.WatchSuccessors(ctx)
		assert.Equal(t, []chain.StreamID{id}, recovered)
	})
}

func TestLossConsentAppliesToOneOwnership(t *testing.T) {
	fleet := newMemoryFleet()
	membership := fleet.addNode(t, "")
	unclaimed := createTenant(t, fleet, "shop", chain.StreamID{Node: "failed", Number: 1}).Manifest
	var received ClaimRequest
	ClaimMethod.Handle(fleet.servers[membership.nodeID], func(_ context.Context, request ClaimRequest) (struct{}, error) {
		received = request
		return struct{}{}, nil
	})
	require.NoError(t, membership.ClaimDamagedTenant(t.Context(), unclaimed))

	owner := unclaimed.Owner
	assert.True(t, received.AcceptsLossOf(owner))
	assert.False(t, received.AcceptsLossOf(manifest.Ownership{Stream: owner.Stream, Epoch: owner.Epoch + 1}))
	assert.False(t, received.AcceptsLossOf(manifest.Ownership{Stream: membership.Self().Stream(), Epoch: owner.Epoch}))
	encoded, err := json.Marshal(received)
	require.NoError(t, err)
	assert.NotContains(t, string(encoded), "accepts_loss", "the first release applies that key to any owner")
}

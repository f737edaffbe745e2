package ownership

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/peertest"
)

func TestLostIndexHidesNoTenantOfItsStream(t *testing.T) {
	for _, isCorrupt := range []bool{true, false} {
		network := peertest.NewNetwork()
		newest := chain.StreamID{Node: "failed", Number: 3}
		obsolete, needed := chain.StreamID{Node: "failed", Number: 1}, chain.StreamID{Node: "failed", Number: 2}
		_, err := stream.OpenEpoch(t.Context(), network.Store, newest, 1, nil)
		require.NoError(t, err)
		if isCorrupt {
			peertest.CorruptRegister(t, network.Store, pack.IndexKey(obsolete))
			peertest.CorruptRegister(t, network.Store, pack.IndexKey(needed))
		}
		network.CreateTenant(t, "served", newest)
		waiting := network.CreateTenant(t, "waiting", needed).Manifest

		unclaimed, err := ListUnclaimedTenants(t.Context(), network.Store, newest)
		require.NoError(t, err)
		require.Len(t, unclaimed, 1)
		assert.Equal(t, waiting.Tenant, unclaimed[0].Tenant)
	}
}

func TestAcceptedLossHidesNoTenantWhoseAttachmentWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, network, id := t.Context(), peertest.NewNetwork(), chain.StreamID{Node: "failed", Number: 1}
		_, err := stream.OpenEpoch(ctx, network.Store, id, 1, nil)
		require.NoError(t, err)
		joined := network.CreateTenant(t, "joined", id).Manifest.Tenant
		_, err = stream.BeginRecovery(ctx, network.Store, id, 1)
		require.NoError(t, err)
		readNothing := func(_, _ uint64) nodelog.Entries { return nodelog.ReadEntries(nil, 0, 0) }
		require.NoError(t, stream.Seal(ctx, network.Store, id, 1, 0, readNothing, stream.SealOptions{LacksQuorum: true}))

		tenants, err := ListStreamTenants(ctx, network.Store, id)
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

package routing

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

func TestNameCheckAsksNodesThatRegisterNothingOnlyDuringAnUpgrade(t *testing.T) {
	for _, isLossKnown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fleet, id := clustertest.NewFleet(), chain.NewTenantID()
			owner, entry := fleet.JoinNode(t), fleet.JoinNode(t)
			var callCount atomic.Int64
			LocateMethod.Handle(fleet.Servers[owner.Self().Node], func(context.Context, string) (chain.TenantID, error) {
				callCount.Add(1)
				return id, nil
			})
			router := newRouter(fleet, entry)
			if isLossKnown {
				router.ReportStoreLoss()
			}
			location, found, err := router.FindLiveTenant(t.Context(), "orders")
			require.NoError(t, err)
			require.True(t, found)
			assert.Equal(t, Location{id, owner.Self().Address}, location)

			entry.FormatGate.OpenFor(formatgate.RecordFormat)
			_, found, err = newRouter(fleet, entry).FindLiveTenant(t.Context(), "orders")
			require.NoError(t, err)
			assert.False(t, found)
			assert.EqualValues(t, 1, callCount.Load())
		})
	}
}

func TestNameCheckReadsTheIndexOfASilentNodeOfAnEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, fleet := t.Context(), clustertest.NewFleet()
		// The node has no handler for LocateMethod, so it neither confirms nor denies a name.
		owner, entry := fleet.JoinNode(t), fleet.JoinNode(t)
		record := owner.Self()
		record.MaxFormat = formatgate.MinPeerFormat
		entry.CacheRecord(record)
		created := fleet.CreateTenant(t, "orders", record.Stream())
		next := created.Manifest.Clone()
		next.Retention.Period = 1
		_, err := catalog.SwapManifest(ctx, fleet.Store, created, next)
		require.NoError(t, err)
		index := pack.Index{State: pack.StateOpen, Epoch: 1, Tenants: map[chain.TenantID]pack.Tenant{next.Tenant: {}}}
		_, err = register.Swap(ctx, fleet.Store, pack.IndexKey(record.Stream()), register.Value{}, index.Encode())
		require.NoError(t, err)

		router := newRouter(fleet, entry)
		location, found, err := router.FindLiveTenant(ctx, "orders")
		require.NoError(t, err)
		require.True(t, found)
		assert.Equal(t, Location{next.Tenant, record.Address}, location)

		fleet.Store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			assert.False(t, strings.HasPrefix(request.Key, next.Tenant.KeyPrefix()), "the name in %s is cached", request.Key)
			return apply()
		})
		_, found, err = router.FindLiveTenant(ctx, "unused")
		require.NoError(t, err)
		assert.False(t, found)
	})
}

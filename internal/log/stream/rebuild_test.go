package stream_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func (f *fixture) rebuildIndex(tenants ...*tenantModel) {
	owned := map[chain.TenantID]stream.OwnedTenant{}
	for _, tenant := range tenants {
		owned[tenant.id] = stream.OwnedTenant{OwnershipEpoch: tenant.ownershipEpoch, Head: tenant.transactions[1][0].Position}
	}
	require.NoError(f, stream.RebuildIndex(f.Context(), f.store, streamID, owned))
}

func TestRebuiltIndexKeepsPacksAndLogAndRecordsALoss(t *testing.T) {
	for _, action := range []string{memstore.DamageDelete, memstore.DamageFlip, memstore.DamageUnreadable} {
		runWithWriter(t, func(f *fixture) {
			idle, busy := f.attachTenant(), f.attachTenant()
			f.commitTogether(idle, busy)
			f.restartWriter()
			f.writer.SetCompacted(idle.id, 1)
			f.writer.SetCompacted(busy.id, 1)
			advanceTime(2 * gcGrace)
			f.commitPacks(busy, 3)
			f.writer.stop()
			f.commit(idle)
			f.commit(busy)
			f.damageIndex(action)

			f.rebuildIndex(idle, busy)
			f.rebuildIndex()
			f.sealEpoch()
			f.openEpoch()
			advanceTime(2 * gcGrace)
			for _, tenant := range []*tenantModel{idle, busy} {
				tail := f.readTail(tenant)
				f.checkPieces(tenant, tail)
				require.Equal(f, tenant.head, tail.Head)
				require.EqualValues(f, 2, tail.Pieces[0].FirstTxid)
				require.NotNil(f, tail.Loss)
			}
			require.Len(f, f.writer.Index().Seals, 2)
		})
	}
}

func TestRebuiltIndexVouchesForNoTimeAfterATenantsLastPack(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commitTogether(tenant)
		require.NoError(f, f.store.Damage(f.commitTogether(tenant), memstore.DamageDelete))
		f.writer.stop()
		f.damageIndex(memstore.DamageDelete)
		f.rebuildIndex(tenant)
		f.sealEpoch()
		f.requireLossCovers(tenant, 1)
	})
}

func TestRebuildAfterASealRecoversTheNextEpoch(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commitPacks(tenant, 2)
		f.restartWriter()
		f.writer.stop()
		f.commit(tenant)
		f.damageIndex(memstore.DamageDelete)
		f.rebuildIndex(tenant)
		f.sealEpoch()
		tail := f.readTail(tenant)
		f.checkPieces(tenant, tail)
		require.Equal(f, tenant.head, tail.Head)
		require.EqualValues(f, 2, tail.Loss.Slot.Epoch)
	})
}

func TestRebuiltIndexKeepsTheLossOfACollectedEpoch(t *testing.T) {
	for _, isSealLost := range []bool{false, true} {
		runWithWriter(t, func(f *fixture) {
			tenant := f.attachTenant()
			f.commitPacks(tenant, 1)
			f.restartWriter()
			f.commitPacks(tenant, 1)
			f.sealWithoutQuorum(f.writer.log.End())
			f.openEpoch()
			f.writer.SetCompacted(tenant.id, 2)
			advanceTime(3 * gcGrace)
			f.writer.stop()
			original := f.writer.Index()
			if isSealLost {
				require.NoError(f, f.store.Damage(original.Seals[1].Key(streamID), memstore.DamageDelete))
			}
			f.damageIndex(memstore.DamageDelete)

			f.rebuildIndex(tenant)
			rebuilt, err := stream.ReadIndex(f.Context(), f.store, streamID)
			require.NoError(f, err)
			require.Nil(f, rebuilt.FindLoss(1))
			require.NotNil(f, rebuilt.FindLoss(2))
			require.LessOrEqual(f, rebuilt.FindLoss(2).EndOffset, original.FindLoss(2).EndOffset)
			require.EqualValues(f, 3, rebuilt.FindLatestLoss().Slot.Epoch)
		})
	}
}

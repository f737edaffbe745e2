package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// sealWithoutQuorum seals the epoch with the log below end.
func (f *fixture) sealWithoutQuorum(end uint64) {
	f.writer.stop()
	f.sealOptions.LacksQuorum = true
	require.NoError(f, f.recoverEpoch(f.writer, end))
	f.sealOptions.LacksQuorum = false
}

// requireLossCovers checks that the tail vouches for no commit after txid, and that its loss spans them all.
func (f *fixture) requireLossCovers(tenant *tenantModel, txid chain.Txid) stream.Tail {
	tail := f.readTail(tenant)
	require.Equal(f, txid, tail.Head.Txid)
	require.NotNil(f, tail.Loss)
	require.Less(f, tail.ClosedTime, tenant.transactions[txid+1][0].Time)
	require.GreaterOrEqual(f, tail.Loss.EndTime, tenant.head.Time)
	return tail
}

func TestSealWithoutQuorumRecordsLossUntilTheNextAttach(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commit(tenant)
		f.waitUntilIdle()
		f.writer.stop()
		f.writer.log.SetClockOffset(2 * time.Second)
		f.commit(tenant)
		unpublished := f.attachTenant()
		f.sealWithoutQuorum(0)
		f.openEpoch()
		for range 2 {
			f.waitUntilIdle()
			f.requireLossCovers(tenant, 1)
			require.NotNil(f, f.writer.Tail(tenant.id).Loss)
			require.NotNil(f, f.readTail(unpublished).Loss)
			f.restartWriter()
		}

		later := f.attachTenant()
		f.commitPacks(later, 1)
		require.Nil(f, f.checkComplete(later).Loss)
	})
}

func TestSealWithQuorumRecordsNoLoss(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commitPacks(tenant, 1)
		f.restartWriter()
		require.Nil(f, f.checkComplete(tenant).Loss)
		require.Nil(f, f.writer.Loss())
	})
}

func TestLostPackBoundsClosedTimeDespiteLaterPacks(t *testing.T) {
	for _, lostCount := range []uint64{1, 40} {
		runWithWriter(t, func(f *fixture) {
			tenant, other := f.attachTenant(), f.attachTenant()
			f.commit(tenant)
			mark := f.waitUntilIdle()
			f.failPuts("/index")
			f.commitPacks(tenant, int(lostCount))
			f.commitPacks(other, 3)
			f.writer.stop()
			f.store.SetHook(nil)
			for sequence := range lostCount {
				require.NoError(f, f.store.Damage(f.getPackKey(mark+1+sequence), memstore.DamageDelete))
			}
			f.sealWithoutQuorum(0)

			require.Equal(f, pack.ID{Epoch: 1, Sequence: mark + 1}, f.requireLossCovers(tenant, 1).Loss.Slot)
			f.checkComplete(other)
		})
	}
}

func TestSealWithLossKeepsPacksAfterAnUnconfirmedOne(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant, other := f.attachTenant(), f.attachTenant()
		f.commit(tenant)
		absentKey := f.getPackKey(f.waitUntilIdle() + 1)
		f.failPuts(absentKey)
		f.commitPacks(tenant, 1)
		f.commitPacks(other, 2)
		requireDamage(f, f.readTail(other).Unconfirmed, absentKey)
		f.sealWithoutQuorum(0)

		f.requireLossCovers(tenant, 1)
		f.checkComplete(other)
	})
}

func TestSealWithLossDropsLogEntriesThatFollowALostPack(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant, other := f.attachTenant(), f.attachTenant()
		f.commit(tenant)
		lostKey := f.getPackKey(f.waitUntilIdle() + 1)
		f.failPuts("/segments/")
		f.commitPacks(tenant, 1)
		f.appendParts(tenant, bulkPartCount)
		f.commit(tenant)
		end := f.writer.log.End()
		f.commitPacks(other, 2)
		f.store.SetHook(nil)
		f.writer.stop()
		require.NoError(f, f.store.Damage(lostKey, memstore.DamageDelete))
		f.sealWithoutQuorum(end)

		f.requireLossCovers(tenant, 1)
		f.checkComplete(other)
	})
}

// A copy is discarded unless it has commits above Loss.EndOffset.
func TestLossStartsAtALostPackThatTheLogDidNotReplace(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant, other := f.attachTenant(), f.attachTenant()
		f.commit(tenant)
		mark, intactEnd := f.waitUntilIdle(), f.writer.log.End()
		f.failPuts("/index")
		f.commitPacks(tenant, 1)
		copyEnd := f.writer.log.End()
		f.commitPacks(other, 3)
		f.writer.stop()
		f.store.SetHook(nil)
		require.NoError(f, f.store.Damage(f.getPackKey(mark+1), memstore.DamageDelete))
		f.sealWithoutQuorum(copyEnd)

		require.Equal(f, intactEnd, f.requireLossCovers(tenant, 1).Loss.EndOffset)
	})
}

package stream_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/log/stream/streamtest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func (f *fixture) damageIndex(action string) {
	for _, key := range f.listKeys("/index") {
		require.NoError(f, f.store.Damage(key, action))
	}
}

func TestHealIndexRepairsEitherCopy(t *testing.T) {
	for _, action := range []string{memstore.DamageDelete, memstore.DamageTruncate, memstore.DamageFlip} {
		runWithWriter(t, func(f *fixture) {
			tenant := f.attachTenant()
			f.commit(tenant)
			f.waitUntilIdle()
			for _, key := range f.listKeys("/index") {
				require.NoError(f, f.store.Damage(key, action))
				f.checkComplete(tenant)
				require.NoError(f, f.writer.HealIndex(f.Context()))
			}
			require.NoError(f, f.writer.SetReplicas(f.Context(), []string{"c"}))
		})
	}
}

func TestLiveWriterRecreatesIndexButKeepsReplicaSet(t *testing.T) {
	for _, action := range []string{memstore.DamageDelete, memstore.DamageTruncate, memstore.DamageFlip} {
		runWithWriter(t, func(f *fixture) {
			tenant := f.attachTenant()
			f.commit(tenant)
			f.putObject(f.getPackKey(f.waitUntilIdle()+1), "BBPK")
			f.damageIndex(action)
			_, err := stream.ReadTail(f.Context(), f.store, streamID, tenant.id, 1)
			require.True(f, failure.IsDamage(err))
			_, err = stream.OpenEpoch(f.Context(), f.store, streamID, 1, replicas)
			require.True(f, failure.IsDamage(err), "a lost index must not be replaced by an empty one")

			require.NoError(f, f.writer.HealIndex(f.Context()))
			f.commitPacks(tenant, 30)
			f.checkComplete(tenant)
			require.ErrorIs(f, f.writer.SetReplicas(f.Context(), []string{"c"}), stream.ErrFenced)
			recovery, err := stream.BeginRecovery(f.Context(), f.store, streamID, 1)
			require.NoError(f, err)
			require.Equal(f, replicas, recovery.Replicas)
		})
	}
}

func TestFencedWriterDoesNotRecreateIndex(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.attachTenant()
		f.waitUntilIdle()
		f.sealEpoch()
		f.damageIndex(memstore.DamageDelete)
		require.ErrorIs(f, f.writer.HealIndex(f.Context()), stream.ErrFenced)
		require.Empty(f, f.listKeys("/index"))
	})
}

func TestEpochThatAPeerHasSealedIsNotFollowedByOneWithoutLogCopies(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		// The reply to the write that opened epoch 1 was lost, and the retry comes after a peer's seal.
		f.sealEpoch()
		_, err := stream.OpenEpoch(f.Context(), f.store, streamID, 1, replicas)
		require.ErrorIs(f, err, stream.ErrNotSealed)
		index, err := stream.ReadIndex(f.Context(), f.store, streamID)
		require.NoError(f, err)
		require.EqualValues(f, 1, index.Epoch)
	})
}

func TestRollbackOfTheIndexDoesNotUndoAnAbandonment(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.sealEpoch()
		rollBack := f.saveIndex()
		require.NoError(f, stream.Abandon(f.Context(), f.store, streamID, 1))
		rollBack()
		_, err := stream.OpenEpoch(f.Context(), f.store, streamID, 2, replicas)
		require.ErrorIs(f, err, stream.ErrAbandoned)
		marker, err := f.store.Get(f.Context(), pack.AbandonmentKey(streamID))
		require.NoError(f, err)
		_, err = pack.DecodeIndex(marker.Data)
		require.NoError(f, err)
	})
}

func TestPublishedIndexHasTheReplicasThatARecoveryWaitsFor(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		require.NoError(f, f.writer.PublishPack(f.Context()))
		index, err := stream.ReadPublishedIndex(f.Context(), f.store, streamID)
		require.NoError(f, err)
		recovery, err := stream.BeginRecovery(f.Context(), f.store, streamID, 1)
		require.NoError(f, err)
		require.Contains(f, recovery.Replicas, streamtest.CopyNode)
		require.Equal(f, recovery.Replicas, index.Replicas)
	})
}

func TestReplicasChangeWhileTheLogIsNotDurable(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.writer.log.SetSyncPaused(true)
		f.attachTenant()
		require.NoError(f, f.writer.SetReplicas(f.Context(), []string{"c"}))
		require.EqualValues(f, 1, f.writer.Index().Mark)
	})
}

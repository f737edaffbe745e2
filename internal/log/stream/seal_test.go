package stream_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestSealPublishesExactlyTheUnshippedEntries(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		bulk, other := f.attachTenant(), f.attachTenant()
		f.failPuts("/segments/")
		bulkOffset := f.writer.log.End()
		f.appendParts(bulk, bulkPartCount)
		f.commit(bulk)
		f.writer.log.Detach(other.id, 1, other.head)
		f.writer.log.Attach(other.id, 1, other.head)
		f.commitPacks(other, 30)
		f.writer.stop()
		f.store.SetHook(nil)

		recovery, err := stream.BeginRecovery(f.Context(), f.store, streamID, 1)
		require.NoError(f, err)
		require.Equal(f, []any{false, replicas, bulkOffset, f.writer.log.CopyOffsets()},
			[]any{recovery.AlreadySealed, recovery.Replicas, recovery.ResumeOffset, recovery.ProvenOffsets})
		f.commit(bulk)
		f.commit(other)
		f.appendParts(other, 2)
		f.sealEpoch()
		require.NotNil(f, f.checkComplete(bulk).Pieces[0].Segment)
		require.EqualValues(f, 1, f.checkComplete(other).Pieces[0].FirstTxid)
	})
}

func TestSealReplacesDamagedPacksFromLog(t *testing.T) {
	for _, action := range []string{memstore.DamageDelete, memstore.DamageTruncate, memstore.DamageFlip} {
		for position := range uint64(3) {
			runWithWriter(t, func(f *fixture) {
				tenant := f.attachTenant()
				key := f.getPackKey(f.waitUntilIdle() + 1 + position)
				f.commitPacks(tenant, 3)
				f.checkComplete(tenant)
				require.NoError(f, f.store.Damage(key, action))
				f.restartWriter()
				require.EqualValues(f, 1, f.checkComplete(tenant).Pieces[0].FirstTxid)
			})
		}
	}
}

func TestAcceptedLossKeepsIntactPacksAndNamesLostOne(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant, other := f.attachTenant(), f.attachTenant()
		lostKey := f.getPackKey(f.waitUntilIdle() + 2)
		f.commitPacks(tenant, 3)
		f.commitPacks(other, 1)
		f.writer.stop()
		f.commit(tenant)
		require.NoError(f, f.store.Damage(lostKey, memstore.DamageDelete))
		require.NoError(f, f.recoverEpoch(f.writer, 0))

		f.checkComplete(other)
		tail := f.readTail(tenant)
		require.EqualValues(f, 3, tail.Head.Txid)
		require.Len(f, tail.Pieces, 3)
		require.Equal(f, lostKey, tail.Pieces[1].Key)
	})
}

func TestSealRejectsIncompleteLog(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.writer.stop()
		require.ErrorContains(f, f.recoverEpoch(f.writer, f.writer.log.End()+100), "entry is missing")
		tenant.head.Txid++
		f.commit(tenant)
		require.ErrorIs(f, f.recoverEpoch(f.writer, f.writer.log.End()), stream.ErrInvalidLog)
		require.ErrorIs(f, stream.Abandon(f.Context(), f.store, streamID, 1), stream.ErrNotSealed)
	})
}

func TestSealCountsOnlyOnceRecordedAndFirstSealDecides(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commitPacks(tenant, 1)
		f.writer.stop()
		f.commit(tenant)
		_, err := stream.BeginRecovery(f.Context(), f.store, streamID, 1)
		require.NoError(f, err)
		f.failPuts("/index")
		require.ErrorIs(f, f.recoverEpoch(f.writer, f.writer.log.End()), errInjected)
		require.EqualValues(f, 1, f.checkTail(tenant).Head.Txid)

		f.store.SetHook(nil)
		f.commit(tenant)
		f.sealEpoch()
		require.EqualValues(f, 2, f.checkTail(tenant).Head.Txid)
	})
}

func TestFencedWriterPublishesNothingAfterCollection(t *testing.T) {
	for _, isSealDamaged := range []bool{false, true} {
		runWithWriter(t, func(f *fixture) {
			tenant := f.attachTenant()
			f.commit(tenant)
			sealKey, fencedWriter := f.getPackKey(f.waitUntilIdle()+1), f.writer
			f.partitionWriter()
			f.sealEpoch()
			f.openEpoch()
			f.writer.SetCompacted(tenant.id, 1)
			advanceTime(2 * gcGrace)
			require.Equal(f, []string{sealKey}, f.listPacks())
			if isSealDamaged {
				require.NoError(f, f.store.Damage(sealKey, memstore.DamageFlip))
			}

			f.store.SetHook(nil)
			expected := fencedWriter.Tail(tenant.id)
			require.ErrorIs(f, fencedWriter.Flush(f.Context(), tenant.id), stream.ErrFenced)
			require.Equal(f, expected, fencedWriter.Tail(tenant.id))
			require.Equal(f, f.writer.Tail(tenant.id).ClosedTime, f.readTail(tenant).ClosedTime)
		})
	}
}

func TestRecoveryPreventsReplicaChange(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		require.NoError(f, f.writer.SetReplicas(f.Context(), []string{"a", "c"}))
		recovery, err := stream.BeginRecovery(f.Context(), f.store, streamID, 1)
		require.NoError(f, err)
		require.Equal(f, []string{"a", "c"}, recovery.Replicas)
		require.ErrorIs(f, f.writer.SetReplicas(f.Context(), replicas), stream.ErrFenced)
	})
}

func TestEitherRestartOrFailoverWins(t *testing.T) {
	for range 50 {
		runWithWriter(t, func(f *fixture) {
			_, err := stream.OpenEpoch(f.Context(), f.store, streamID, 2, replicas)
			require.ErrorIs(f, err, stream.ErrNotSealed)
			f.sealEpoch()
			f.setHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
				time.Sleep(rand.N(time.Second))
				return apply()
			})
			abandonErr := make(chan error, 1)
			go func() { abandonErr <- stream.Abandon(f.Context(), f.store, streamID, 1) }()
			if _, err := stream.OpenEpoch(f.Context(), f.store, streamID, 2, replicas); err == nil {
				require.ErrorIs(f, <-abandonErr, stream.ErrReopened)
			} else {
				require.ErrorIs(f, err, stream.ErrAbandoned)
				require.NoError(f, <-abandonErr)
			}
		})
	}
}

func TestUnreadableSlotIsNeitherTheEndNorFree(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		key := f.getPackKey(f.waitUntilIdle() + 1)
		f.commitPacks(tenant, 1)
		f.writer.stop()
		original, err := f.store.Get(f.Context(), key)
		require.NoError(f, err)
		require.NoError(f, f.store.Damage(key, memstore.DamageUnreadable))
		requireDamage(f, f.readTail(tenant).Damage, key)

		f.sealEpoch()
		require.Nil(f, f.checkComplete(tenant).Loss)
		require.NoError(f, f.store.Damage(key, memstore.DamageMakeReadable))
		current, err := f.store.Get(f.Context(), key)
		require.NoError(f, err)
		require.Equal(f, original, current)
	})
}

func TestWriterTakesAnUnreadableSlotForASeal(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		key := f.getPackKey(f.waitUntilIdle() + 1)
		f.putObject(key, "BBPK")
		require.NoError(f, f.store.Damage(key, memstore.DamageUnreadable))
		f.commit(tenant)
		require.ErrorIs(f, f.writer.waitForExit(), stream.ErrFenced)
		f.sealEpoch()
		f.checkComplete(tenant)
	})
}

// Bandwidth is limited per connection, and all tenants wait for the seal.
func TestSealUploadsALargeBacklogInSmallObjects(t *testing.T) {
	const transactionBytes, transactionCount = 1 << 20, 300
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.writer.stop()
		for range transactionCount {
			f.appendPart(tenant, transactionBytes, true)
		}
		f.sealEpoch()
		pieces := f.readTail(tenant).Pieces
		require.Len(f, pieces, 1)
		require.EqualValues(f, transactionCount, pieces[0].LastTxid)
		for _, object := range pieces[0].Segment.Objects {
			require.Less(f, object.Size, int64(8<<20))
		}
	})
}

package stream_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// commitTogether commits a transaction of each tenant into one pack and returns its key.
func (f *fixture) commitTogether(tenants ...*tenantModel) string {
	key := f.getPackKey(f.waitUntilIdle() + 1)
	f.writer.log.SetSyncPaused(true)
	for _, tenant := range tenants {
		f.commit(tenant)
	}
	f.writer.log.SetSyncPaused(false)
	f.waitUntilIdle()
	return key
}

func TestPackOutlivesItsLastStoredReferenceByGracePeriod(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		first, second := f.attachTenant(), f.attachTenant()
		key := f.commitTogether(first, second)
		f.writer.SetCompacted(first.id, 1)
		advanceTime(3 * gcGrace)
		require.Equal(f, []string{key}, f.listPacks())

		f.failPuts("/index")
		f.writer.SetCompacted(second.id, 1)
		advanceTime(3 * gcGrace)
		f.store.SetHook(nil)
		advanceTime(gcGrace - time.Second)
		require.Contains(f, f.store.Keys(), key)
		f.restartWriter()
		advanceTime(2 * time.Minute)
		require.NotContains(f, f.store.Keys(), key)
	})
}

func TestUncompactedFollowsPublicationAndCompaction(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commitPacks(tenant, 3)
		f.writer.SetCompacted(tenant.id, 2)
		require.NoError(f, f.writer.FlushIndex(f.Context()))
		f.restartWriter()
		byteCount, oldest := f.writer.Uncompacted(tenant.id)
		require.Equal(f, f.checkComplete(tenant).Pieces[0].Length, byteCount)
		require.Equal(f, tenant.head.Time, oldest)
	})
}

func TestDetachedTenantLeavesIndexOnceCompacted(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		var compactedTxid atomic.Uint64
		f.options.CompactedTxid = func(context.Context, chain.TenantID) (chain.Txid, error) {
			return chain.Txid(compactedTxid.Load()), nil
		}
		tenant := f.attachTenant()
		key := f.commitTogether(tenant)
		f.restartWriter()
		f.writer.log.Detach(tenant.id, 1, tenant.head)
		advanceTime(3 * gcGrace)
		require.Len(f, f.checkComplete(tenant).Pieces, 1)

		compactedTxid.Store(1)
		advanceTime(2 * gcGrace)
		require.False(f, f.readTail(tenant).Found)
		require.NotContains(f, f.store.Keys(), key)
	})
}

func TestAbandonedStreamIsCollectedExceptForItsSeal(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		key, mark := f.commitTogether(tenant), f.waitUntilIdle()
		f.writer.stop()
		f.sealEpoch()
		f.putObject(f.getPackKey(mark+3), "void")
		collect := func(compactedTxid chain.Txid) (bool, error) {
			defer advanceTime(gcGrace)
			return stream.CollectAbandoned(f.Context(), f.store, streamID, nil, gcGrace, func(context.Context, chain.TenantID) (chain.Txid, error) {
				return compactedTxid, nil
			}, nil)
		}
		_, err := collect(1)
		require.ErrorContains(f, err, "is sealed")
		require.NoError(f, stream.Abandon(f.Context(), f.store, streamID, 1))

		for _, compactedTxid := range []chain.Txid{0, 0, 1} {
			done, err := collect(compactedTxid)
			require.NoError(f, err)
			require.False(f, done)
		}
		require.Equal(f, []string{key, f.getPackKey(mark + 1)}, f.listKeys("/packs/"))
		f.putObject(f.getPackKey(mark+4), "void, and created after its slot was collected")
		done, err := collect(1)
		require.NoError(f, err)
		require.True(f, done)
		require.Equal(f, []string{f.getPackKey(mark + 1)}, f.listKeys("/packs/"))
		f.checkComplete(tenant)
	})
}

func TestCollectedSealKeepsItsFenceAndLosesItsData(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		runWithWriter(t, func(f *fixture) {
			tenant, fenced := f.attachTenant(), f.writer
			sealKey := f.getPackKey(f.waitUntilIdle() + 1)
			f.partitionWriter()
			f.commit(tenant)
			f.sealEpoch()
			holdsData := func() bool {
				seal, err := f.store.Get(f.Context(), sealKey)
				require.NoError(f, err)
				return bytes.Contains(seal.Data, tenant.transactions[1][0].Patches[0].Data)
			}
			collect := func(compactedTxid chain.Txid) { f.writer.SetCompacted(tenant.id, compactedTxid) }
			if isAbandoned {
				require.NoError(f, stream.Abandon(f.Context(), f.store, streamID, 1))
				collect = func(compactedTxid chain.Txid) {
					_, err := stream.CollectAbandoned(f.Context(), f.store, streamID, nil, gcGrace,
						func(context.Context, chain.TenantID) (chain.Txid, error) { return compactedTxid, nil }, nil)
					require.NoError(f, err)
				}
			} else {
				f.openEpoch()
			}
			for _, compactedTxid := range []chain.Txid{0, 0, 1} {
				require.True(f, holdsData())
				collect(compactedTxid)
				advanceTime(2 * gcGrace)
			}
			collect(1)
			require.False(f, holdsData())

			f.store.SetHook(nil)
			require.ErrorIs(f, fenced.waitForExit(), stream.ErrFenced)
			head, _, _ := fenced.Published(tenant.id)
			require.Zero(f, head.Txid)
		})
	}
}

func TestFailedSweepDoesNotRepeatDeletions(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		key := f.commitTogether(tenant)
		var deletionCount atomic.Int32
		f.setHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodList {
				return errInjected
			}
			if request.Method == objectstore.MethodDelete && request.Key == key {
				deletionCount.Add(1)
			}
			return apply()
		})
		f.writer.SetCompacted(tenant.id, 1)
		advanceTime(10 * gcGrace)
		require.EqualValues(f, 1, deletionCount.Load())
	})
}

func TestLostManifestIsNotReportedAsALostIndex(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.commitPacks(f.attachTenant(), 1)
		f.writer.stop()
		f.sealEpoch()
		require.NoError(f, stream.Abandon(f.Context(), f.store, streamID, 1))
		_, err := stream.CollectAbandoned(f.Context(), f.store, streamID, nil, gcGrace,
			func(context.Context, chain.TenantID) (chain.Txid, error) { return 0, objectstore.ErrNotFound }, nil)
		require.Error(f, err)
		require.False(f, stream.IsIndexLost(err))
	})
}

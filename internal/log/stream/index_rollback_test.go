package stream_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// saveIndex returns a function that resets both copies of the index to their current content.
func (f *fixture) saveIndex() (rollBack func()) {
	keys := register.CopyKeys(pack.IndexKey(streamID))
	saved, err := f.store.Get(f.Context(), keys[0])
	require.NoError(f, err)
	return func() {
		for _, key := range keys {
			_, err := f.store.Put(f.Context(), key, saved.Data, objectstore.PutOptions{})
			require.NoError(f, err)
		}
	}
}

// runAfterMarkerRequest calls action once, between the next request with method for the marker and its response.
func (f *fixture) runAfterMarkerRequest(method string, action func()) {
	f.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		err := apply()
		if request.Method == method && request.Key == pack.AbandonmentKey(streamID) {
			f.store.SetHook(nil)
			action()
		}
		return err
	})
}

func (f *fixture) abandonWithoutMarker() {
	f.failPuts("/abandoned")
	require.Error(f, stream.Abandon(f.Context(), f.store, streamID, 1))
	f.store.SetHook(nil)
}

func (f *fixture) isClaimable() bool {
	index, err := stream.ReadAbandonedIndex(f.Context(), f.store, streamID)
	return err == nil && index.State == pack.StateAbandoned
}

func TestClaimerStoresAMissingAbandonmentMarker(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.sealEpoch()
		rollBack := f.saveIndex()
		f.abandonWithoutMarker()
		f.failPuts("/abandoned")
		require.False(f, f.isClaimable())
		f.store.SetHook(nil)
		require.True(f, f.isClaimable())
		rollBack()
		_, err := stream.OpenEpoch(f.Context(), f.store, streamID, 2, replicas)
		require.ErrorIs(f, err, stream.ErrAbandoned)
	})
}

func TestStreamThatIsReopenedBeforeItsMarkerExistsIsNotClaimable(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.sealEpoch()
		rollBack := f.saveIndex()
		f.abandonWithoutMarker()
		f.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodPut && request.Key == pack.AbandonmentKey(streamID) {
				f.store.SetHook(nil)
				rollBack()
				_, err := stream.OpenEpoch(f.Context(), f.store, streamID, 2, replicas)
				require.NoError(f, err)
			}
			return apply()
		})
		require.False(f, f.isClaimable())
	})
}

func TestOwnerDetectsAnAbandonmentThatIsRolledBackWhileItOpensAnEpoch(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.sealEpoch()
		rollBack := f.saveIndex()
		f.runAfterMarkerRequest(objectstore.MethodHead, func() {
			require.NoError(f, stream.Abandon(f.Context(), f.store, streamID, 1))
			require.True(f, f.isClaimable())
			rollBack()
		})
		_, err := stream.OpenEpoch(f.Context(), f.store, streamID, 2, replicas)
		require.ErrorIs(f, err, stream.ErrAbandoned)
	})
}

func TestLiveWriterRewritesAnIndexOfAnEarlierEpoch(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.waitUntilIdle()
		rollBack := f.saveIndex()
		f.restartWriter()
		f.commit(tenant)
		f.waitUntilIdle()
		rollBack()
		require.NoError(f, f.writer.HealIndex(f.Context()))
		f.checkComplete(tenant)

		f.sealEpoch()
		rollBack()
		require.ErrorIs(f, f.writer.HealIndex(f.Context()), stream.ErrFenced)
	})
}

func TestCollectedEpochPreventsTheAbandonmentOfAnEarlierOne(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.writer.stop()
		f.sealEpoch()
		rollBack := f.saveIndex()
		f.openEpoch()
		require.NoError(f, f.writer.AdvanceStoredMark(f.Context()))
		advanceTime(3 * gcGrace)
		f.writer.stop()
		rollBack()
		require.ErrorIs(f, stream.Abandon(f.Context(), f.store, streamID, 1), stream.ErrReopened)
	})
}

func TestSealOfARolledBackIndexFollowsPacksThatWereUploadedConcurrently(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		rollBack := f.saveIndex()
		f.setHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodPut && strings.Contains(request.Key, "/packs/") {
				time.Sleep(3 * time.Second)
			}
			return apply()
		})
		var uploads errgroup.Group
		for range 3 {
			uploads.Go(func() error { return f.writer.PublishPack(f.Context()) })
			time.Sleep(time.Second)
		}
		require.NoError(f, uploads.Wait())
		f.store.SetHook(nil)
		require.NoError(f, f.writer.FlushIndex(f.Context()))
		advanceTime(3 * gcGrace)
		storedMark, _ := f.writer.GetMarks()
		f.writer.stop()
		rollBack()
		f.sealEpoch()
		index, err := stream.ReadIndex(f.Context(), f.store, streamID)
		require.NoError(f, err)
		require.Greater(f, index.Mark, storedMark)
		require.Empty(f, index.Losses)
	})
}

func TestSealOfARolledBackIndexFollowsTheCollectedPacks(t *testing.T) {
	for _, packCount := range []int{2, 60} {
		runWithWriter(t, func(f *fixture) {
			rollBack := f.saveIndex()
			for range packCount {
				require.NoError(f, f.writer.AdvanceStoredMark(f.Context()))
			}
			advanceTime(3 * gcGrace)
			storedMark, _ := f.writer.GetMarks()
			f.writer.stop()
			rollBack()
			f.sealEpoch()
			index, err := stream.ReadIndex(f.Context(), f.store, streamID)
			require.NoError(f, err)
			require.Greater(f, index.Mark, storedMark)
			require.Empty(f, index.Losses)
		})
	}
}

func TestRolledBackIndexHidesNoReplicaThatHasRejoined(t *testing.T) {
	for _, isRejoined := range []bool{false, true} {
		runWithWriter(t, func(f *fixture) {
			f.writer.log.SetCopyNodes(streamID.Node, "a", "b")
			require.NoError(f, f.writer.SetReplicas(f.Context(), []string{"a"}))
			rollBack, expected := f.saveIndex(), []string{"a"}
			require.NoError(f, f.writer.PublishPack(f.Context())) // The leader has not learned of the removal yet.
			if isRejoined {
				expected = []string{"a", "b"}
				require.NoError(f, f.writer.SetReplicas(f.Context(), expected))
			}
			f.writer.stop()
			rollBack()
			recovery, err := stream.BeginRecovery(f.Context(), f.store, streamID, 1)
			require.NoError(f, err)
			require.Equal(f, expected, recovery.Replicas)
		})
	}
}

func TestReaderOfARolledBackIndexDoesNotStopAtCollectedPacks(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commitPacks(tenant, 2)
		f.waitUntilIdle()
		rollBack := f.saveIndex()
		f.commitPacks(tenant, 60)
		f.writer.SetCompacted(tenant.id, tenant.head.Txid)
		advanceTime(3 * gcGrace)
		f.commitPacks(tenant, 2)
		f.writer.stop()
		rollBack()
		require.ErrorContains(f, f.readTail(tenant).Damage, "/packs/")
	})
}

func TestReaderOfARolledBackIndexDoesNotStopAfterAnUncollectedPack(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant, uncompacted := f.attachTenant(), f.attachTenant()
		f.commitPacks(uncompacted, 50)
		rollBack := f.saveIndex()
		f.commitPacks(tenant, 60)
		f.writer.SetCompacted(tenant.id, tenant.head.Txid)
		advanceTime(3 * gcGrace)
		f.commitPacks(tenant, 2)
		f.writer.stop()
		rollBack()
		require.ErrorContains(f, f.readTail(tenant).Damage, "/packs/")
	})
}

package backup

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// writeSegments adds segmentCount level-1 segments at the default CompactionInterval.
func (n *node) writeSegments(d *database, segmentCount, transactionCount int) {
	for range segmentCount {
		n.commitTransactions(d, transactionCount)
		advanceClock(7 * time.Minute)
	}
}

func listLevels(d *database) (levels []int) {
	for _, ref := range d.tenant.Manifest().CurrentGeneration().Segments {
		levels = append(levels, ref.Level)
	}
	return levels
}

func TestEveryTransactionSurvivesAllLevelsAndCollection(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 64+8+1, 1)
		require.Equal(t, []int{3, 2, 1}, listLevels(d))
		n.commitTransactions(d, 3)
		require.NoError(t, d.tenant.Compact(n.ctx))
		require.Equal(t, []int{3, 3}, listLevels(d))
		advanceClock(3 * time.Hour)
		require.Len(t, n.listKeys("/segments/"), 2)
		require.Empty(t, n.listPacksBeforeMark(t))
		require.Empty(t, d.tenant.Manifest().Garbage)
		n.requireExactHistory(d)
	})
}

func TestCompactionBytesFollowTheChangesAndBulkMovesByReference(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitResize(d, 20_000)
		advanceClock(10 * time.Second)
		bulk := n.writer.Tail(d.id).Pieces[0].Segment
		require.NotNil(t, bulk)
		require.NoError(t, d.tenant.Compact(n.ctx))
		require.Equal(t, bulk.Objects, d.tenant.Manifest().CurrentGeneration().Segments[0].Objects)
		n.writeSegments(d, 3, 1)
		require.NoError(t, d.tenant.Compact(n.ctx))
		require.Less(t, n.service.Stats().CompactionBytes, int64(10_000))
		n.requireExactHistory(d)
	})
}

func TestMergeWhoseOutputIsStoredWronglyKeepsItsInputs(t *testing.T) {
	for _, omitsHashes := range []bool{false, true} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			n.omitsHashes = omitsHashes
			d := n.createDatabase()
			n.writeSegments(d, 3, 1000)
			before := d.tenant.Manifest().Generations
			n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
				if err := apply(); request.Method != http.MethodPut || !strings.Contains(request.Key, "/segments/") {
					return err
				}
				return n.store.Damage(request.Key, memstore.DamageFlip)
			})
			err := d.tenant.Compact(n.ctx)
			require.ErrorContains(t, err, "read back")
			require.False(t, failure.IsDamage(err))
			advanceClock(3 * time.Hour)
			require.Equal(t, before, d.tenant.Manifest().Generations)
			n.requireExactRange(d, 2998, 3000)

			n.store.SetHook(nil)
			require.NoError(t, d.tenant.Compact(n.ctx))
			require.Equal(t, []int{compaction.TopLevel}, listLevels(d))
		})
	}
}

func TestDamagedMergeInputCommitsNoOutput(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 3, 2)
		n.deleteCompactedPacks()
		keys := n.listKeys("/segments/")
		require.NoError(t, n.store.Damage(keys[1], memstore.DamageTruncate))
		require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(d.tenant.Compact(n.ctx)))
		advanceClock(3 * time.Hour)
		require.Equal(t, keys, n.listKeys("/segments/"))
		require.NoError(t, d.tenant.Compact(n.ctx), "compaction continues around recorded damage")
		n.requireExactRange(d, 0, 2)
		n.requireExactRange(d, 6, 6)
	})
}

func TestMergeInputsThatALateSwapHasReplacedAreNoDamage(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 3, 2)
		inputKeys := n.listKeys("/segments/")
		var hasSwapped atomic.Bool
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == http.MethodGet && request.Key == inputKeys[1] && hasSwapped.CompareAndSwap(false, true) {
				// This merge holds no lock, like a cancelled one whose swap takes effect later.
				if err := errors.Join(d.tenant.compactor.CompactAll(n.ctx), n.store.Delete(n.ctx, inputKeys...)); err != nil {
					return err
				}
			}
			return apply()
		})
		require.NoError(t, d.tenant.Compact(n.ctx))
		require.True(t, hasSwapped.Load())
		n.requireExactHistory(d)
	})
}

func TestLogIsReleasedOnlyAfterSegmentAndSnapshotAreCommitted(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.failRequests("PUT", "/segments/")
		n.writeSegments(d, 1, 2)
		require.Equal(t, chain.Txid(0), d.getReleasedTxid())

		n.failRequests("PUT", "/snapshots/")
		require.NoError(t, d.tenant.StartGeneration(n.ctx, "restore"))
		n.writeSegments(d, 2, 2)
		require.Equal(t, chain.Txid(6), d.tenant.Manifest().Compacted.Txid)
		require.Equal(t, chain.Txid(2), d.getReleasedTxid())
		require.NotZero(t, d.tenant.GetStatus().SnapshotPendingSince)
		n.requireExactHistory(d)

		n.store.SetHook(nil)
		advanceClock(time.Minute)
		require.Equal(t, chain.Txid(6), d.getReleasedTxid())
		require.Zero(t, d.countViews())
	})
}

func TestSizeLimitAndReduceLogCompactAtOnce(t *testing.T) {
	runNode(t, Options{CompactionBytes: 8 << 10}, func(t *testing.T, n *node) {
		small, large := n.createDatabase(), n.createDatabase()
		n.commitTransactions(small, 1)
		n.commitTransactions(large, 500)
		advanceClock(2 * time.Second)
		require.Equal(t, []chain.Txid{0, 500}, []chain.Txid{small.getReleasedTxid(), large.getReleasedTxid()})
		n.service.ReduceLog()
		advanceClock(time.Millisecond)
		require.Equal(t, chain.Txid(1), small.getReleasedTxid())
	})
}

func TestNewOwnerCompactsTheFormerStreamFromTheStore(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		n.failOver()
		n.commitTransactions(d, 2)
		require.Empty(t, d.tenant.Manifest().FormerOwners)
		require.Len(t, d.tenant.Manifest().Generations, 1)
		require.NoError(t, n.store.Delete(n.ctx, n.listKeys("streams/node/1/")...))
		n.requireExactHistory(d)
	})
}

func TestReaderSurvivesCollectionOfItsPlannedObjects(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 3, 2)
		n.commitTransactions(d, 2)
		reader := d.tenant.NewReader()
		require.NoError(t, d.tenant.Compact(n.ctx))
		advanceClock(3 * time.Hour)
		result, err := reader.Verify(n.ctx, chain.AtTxid(7), restore.Options{})
		require.NoError(t, err)
		require.Equal(t, d.getState(7).position, result.Position)
	})
}

func TestSweepDeletesOrphansButNoUnfinishedUpload(t *testing.T) {
	t.Parallel()
	runNode(t, Options{VerifyInterval: time.Minute, GCGrace: time.Second}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 7, 1)
		orphans := []string{segment.NewKey(d.id, 2), d.id.KeyPrefix() + "snapshots/abandoned/000000", d.id.KeyPrefix() + "manifest-archives/abandoned.0"}
		unpublishedBulk := segment.NewKey(d.id, 100)
		for _, key := range append([]string{unpublishedBulk}, orphans...) {
			_, err := n.store.Put(n.ctx, key, []byte("content"), objectstore.PutOptions{})
			require.NoError(t, err)
		}
		// Every upload is visible for several sweep periods before its job continues.
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			err := apply()
			if request.Method == http.MethodPut && (strings.Contains(request.Key, "/segments/") || strings.Contains(request.Key, "/snapshots/")) {
				time.Sleep(30 * time.Minute)
			}
			return err
		})
		n.commitTransactions(d, 1)
		require.NoError(t, d.tenant.StartGeneration(n.ctx, "restore"))
		advanceClock(2 * time.Hour)

		for _, key := range orphans {
			require.NotContains(t, n.store.Keys(), key)
		}
		require.Contains(t, n.store.Keys(), unpublishedBulk)
		require.Len(t, d.tenant.Manifest().Generations[0].Segments, 1)
		require.Zero(t, d.tenant.GetStatus().SnapshotPendingSince)
		require.Zero(t, n.service.Stats().DamagedObjectCount+n.service.Stats().FailedJobCount)
		n.requireExactHistory(d)
	})
}

func TestCompactPlansAgainAfterASwapWithALostResponse(t *testing.T) {
	for name, tailCount := range map[string]int{"merge": 0, "tail": 2} {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 3, 2)
				n.commitTransactions(d, tailCount)
				// Reads fail too, so the swap is still unresolved when the second call plans.
				n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
					if err := apply(); !strings.Contains(request.Key, "/manifest.") {
						return err
					}
					return errUnavailable
				})
				require.ErrorIs(t, d.tenant.Compact(n.ctx), errUnavailable)
				advanceClock(time.Millisecond)
				n.store.SetHook(nil)
				require.NoError(t, d.tenant.Compact(n.ctx))
				require.Equal(t, []int{compaction.TopLevel}, listLevels(d))
				n.requireExactHistory(d)
			})
		})
	}
}

// listPacksBeforeMark returns the pack keys of an idle stream except the last, which must hold no transaction.
func (n *node) listPacksBeforeMark(t *testing.T) []string {
	keys := n.listKeys("/packs/")
	require.NotEmpty(t, keys)
	object, err := n.store.Get(n.ctx, keys[len(keys)-1])
	require.NoError(t, err)
	last, err := pack.Decode(object.Data)
	require.NoError(t, err)
	require.Empty(t, last.Events)
	return keys[:len(keys)-1]
}

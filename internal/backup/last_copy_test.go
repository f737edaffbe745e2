package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// withoutVerification leaves the discovery of damage to the job that is about to destroy the other copy.
var withoutVerification = Options{VerifyInterval: 10_000 * day}

func TestCorruptBulkSegmentIsRewrittenFromTheLog(t *testing.T) {
	for name, compact := range map[string]func(*node, *database){
		"compaction": func(*node, *database) { advanceClock(7 * time.Minute) },
		"verify": func(n *node, d *database) {
			report, err := d.tenant.Verify(n.ctx)
			require.NoError(n.t, err)
			require.False(n.t, report.OK)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.commitResize(d, 20_000)
				advanceClock(10 * time.Second)
				n.commitTransactions(d, 2)
				require.NoError(t, n.store.Damage(n.writer.Tail(d.id).Pieces[0].Segment.Objects[0].Key, memstore.DamageFlip))
				compact(n, d)
				advanceClock(7 * time.Minute)
				require.Equal(t, chain.Txid(3), d.getReleasedTxid())
				n.requireExactHistory(d)
			})
		})
	}
}

// createDatabaseWithUnreleasedSegment returns a tenant whose log waits for a snapshot that the store refuses.
func (n *node) createDatabaseWithUnreleasedSegment() *database {
	d := n.createDatabase()
	n.failRequests(objectstore.MethodPut, "/snapshots/")
	require.NoError(n.t, d.tenant.StartGeneration(n.ctx, manifest.ReasonRestore))
	n.writeSegments(d, 1, 2)
	require.Zero(n.t, d.getReleasedTxid())
	return d
}

func TestLogThatHadToWaitIsReleasedOnlyAfterItsSegmentsAreReadAgain(t *testing.T) {
	for name, resume := range map[string]func(*node){
		"snapshot": func(n *node) { n.store.SetHook(nil) },
		"restart":  (*node).restartProcess,
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d := n.createDatabaseWithUnreleasedSegment()
				require.NoError(t, n.store.Damage(n.listKeys("/segments/")[0], memstore.DamageFlip))
				resume(n)
				advanceClock(10 * time.Minute)
				require.Equal(t, chain.Txid(2), d.getReleasedTxid())
				n.requireExactHistory(d)
			})
		})
	}
}

func TestMergeInputsRepairTheirReplacementBeforeTheyAreCollected(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		runNode(t, withoutVerification, func(t *testing.T, n *node) {
			d := n.createDatabase()
			n.writeSegments(d, 3, 2)
			require.NoError(t, d.tenant.Compact(n.ctx))
			merged := d.tenant.Manifest().Generations[0].Segments[0]
			for isArchived && len(d.tenant.Manifest().Archives) == 0 {
				require.NoError(t, d.tenant.Snapshot(n.ctx))
				advanceClock(time.Second)
			}
			require.NoError(t, n.store.Damage(merged.Objects[0].Key, memstore.DamageFlip))
			advanceClock(6 * time.Hour)
			n.requireExactHistory(d)
			require.Len(t, n.listKeys("/segments/"), 1)
			require.Empty(t, d.tenant.Manifest().Garbage)
		})
	}
}

func TestExpiredGenerationsRebuildTheSnapshotThatReplacedThem(t *testing.T) {
	options := withoutVerification
	options.Retention, options.GCGrace = day, time.Hour
	runNode(t, options, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		advanceClock(20 * time.Hour)
		n.writeSegments(d, 1, 2)
		for d.tenant.Manifest().OldestBase().Txid == 0 {
			advanceClock(time.Minute)
		}
		damagedKey := d.tenant.Manifest().Generations[0].Snapshot.Chunks[0].Key
		require.NoError(t, n.store.Damage(damagedKey, memstore.DamageFlip))
		advanceClock(4 * time.Hour)
		n.requireExactRange(d, 2, 4)
		require.Empty(t, d.tenant.GetStatus().Lost)
		// The orphan sweep, whose phase is random, may just have found the replaced chunk.
		for _, garbage := range d.tenant.Manifest().Garbage {
			require.Equal(t, manifest.Garbage{RemovedAt: garbage.RemovedAt, Keys: []string{damagedKey}}, garbage)
			advanceClock(2 * options.GCGrace)
			require.Empty(t, d.tenant.Manifest().Garbage)
		}
	})
}

func TestPinIsKeptUntilTheForksSnapshotIsIntact(t *testing.T) {
	options := withoutVerification
	options.Retention = time.Hour
	runNode(t, options, func(t *testing.T, n *node) {
		source := n.createDatabase()
		n.writeSegments(source, 1, 2)
		fork, err := n.forkDatabase(source, 1)
		require.NoError(t, err)
		advanceClock(time.Millisecond)
		require.NoError(t, n.store.Damage(fork.tenant.Manifest().Generations[0].Snapshot.Chunks[0].Key, memstore.DamageFlip))
		require.NoError(t, source.tenant.Update(n.ctx, markDeleted))
		require.NoError(t, fork.tenant.SetRetention(n.ctx, 30*day))
		n.writeSegments(fork, 1, 2)
		advanceClock(6 * time.Hour)
		n.requireExactHistory(fork)

		report, err := fork.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Empty(t, report.Lost)
		advanceClock(6 * time.Hour)
		require.True(t, source.isExpired.Load())
		n.requireExactHistory(fork)
	})
}

func TestPinOfAForkWhoseManifestIsLostIsKept(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		source := n.createDatabase()
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		fork, err := n.forkDatabase(source, 0)
		require.NoError(t, err)
		advanceClock(time.Minute)
		fork.tenant.Close()
		require.NoError(t, n.store.Delete(n.ctx, register.CopyKeys(catalog.ManifestKey(fork.id))...))
		advanceClock(day)
		require.Len(t, source.tenant.Manifest().Pins, 1)
		require.Empty(t, n.listKeys(catalog.ManifestKey(fork.id)), "the fork is not fenced")
	})
}

func TestOwnerRewritesALostManifestWithoutDeletingACopy(t *testing.T) {
	for name, destroy := range map[string]func(*node, *database){
		"corrupt": func(n *node, d *database) {
			for _, key := range register.CopyKeys(catalog.ManifestKey(d.id)) {
				require.NoError(n.t, n.store.Damage(key, memstore.DamageFlip))
			}
		},
		"fenced": func(n *node, d *database) {
			require.NoError(n.t, n.store.Delete(n.ctx, register.CopyKeys(catalog.ManifestKey(d.id))...))
			_, err := catalog.FenceManifest(n.ctx, n.store, d.id, chain.Now())
			require.NoError(n.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 1, 2)
				destroy(n, d)
				n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
					if request.Method == objectstore.MethodDelete && strings.Contains(request.Key, "/manifest.") {
						t.Errorf("%s was deleted, and the request could land after its replacement", request.Key)
					}
					return apply()
				})
				advanceClock(3 * time.Hour)
				require.False(t, d.isOwnershipLost.Load())
				n.requireExactHistory(d)
			})
		})
	}
}

func TestDiscardKeepsTheHistoryOfATenantWhoseManifestIsLost(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		require.NoError(t, n.store.Delete(n.ctx, register.CopyKeys(catalog.ManifestKey(d.id))...))
		keys := n.listKeys(d.id.KeyPrefix())
		_, err := n.service.Discard(n.ctx, d.id)
		require.Equal(t, failure.ObjectMissing, failure.CodeOf(err))
		require.Equal(t, keys, n.listKeys(d.id.KeyPrefix()))
	})
}

func TestSweepKeepsTheChunksOfAnUnreadableChunkList(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		// The snapshot's only chunk stands in for a list, and a neighbouring key for a chunk that it names.
		list := d.tenant.Manifest().Generations[0].Snapshot.Chunks[0]
		_, err := n.store.Put(n.ctx, list.Key+"-chunk", []byte("content"), objectstore.PutOptions{})
		require.NoError(t, err)
		require.NoError(t, n.store.Damage(list.Key, memstore.DamageUnreadable))
		require.NoError(t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
			m.Generations[0].Snapshot = &manifest.Snapshot{ChunkList: &list}
			return nil
		}))
		advanceClock(15 * day)
		require.NotEmpty(t, d.tenant.GetStatus().Lost)
		require.Contains(t, n.store.Keys(), list.Key+"-chunk")
	})
}

package backup

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// CompactAncestors needs peer calls, which test/lifecycle covers.
func (d *database) CompactAncestors(context.Context) {}

// RequestPinCheck needs a peer call, which test/lifecycle covers.
func (d *database) RequestPinCheck(context.Context, chain.TenantID) {}

// NotifyForkOfDamage only counts its calls. It needs a peer call, which test/lifecycle covers.
func (d *database) NotifyForkOfDamage(context.Context, chain.TenantID) error {
	d.notificationCount.Add(1)
	return nil
}

func runWithSharedForks(t *testing.T, test func(*testing.T, *node)) {
	runNode(t, Options{Retention: 20 * time.Second, GCGrace: 2 * time.Second}, func(t *testing.T, n *node) {
		n.forkLifetime = time.Hour
		test(t, n)
	})
}

func (n *node) requireFork(source *database, txid chain.Txid) *database {
	fork, err := n.forkDatabase(source, txid)
	require.NoError(n.t, err)
	return fork
}

// requireOnlyObjectsOf checks that source stores exactly the objects that restores of forks read.
func (n *node) requireOnlyObjectsOf(source *database, forks ...*database) {
	n.t.Helper()
	expected := map[string]bool{}
	for _, key := range register.CopyKeys(catalog.ManifestKey(source.id)) {
		expected[key] = true
	}
	for _, fork := range forks {
		n.requireExactRange(fork, fork.getHead().position.Txid, fork.getHead().position.Txid)
		result, err := fork.tenant.NewReader().Verify(n.ctx, chain.Point{}, restore.Options{})
		require.NoError(n.t, err)
		for _, object := range result.Objects {
			expected[object.Key] = true
		}
	}
	for _, key := range n.listKeys(source.id.KeyPrefix()) {
		require.Contains(n.t, expected, key)
	}
}

func TestSourceHoldsOnlyWhatItsSharedForksRead(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		root := n.createDatabase()
		for range 3 {
			n.commitTransactions(root, 4)
			require.NoError(t, root.tenant.Compact(n.ctx))
			n.commitTransactions(root, 4)
			require.NoError(t, root.tenant.Snapshot(n.ctx))
		}
		early, late := n.requireFork(root, 3), n.requireFork(root, 22)
		n.commitTransactions(early, 3)

		advanceClock(5 * time.Minute)
		require.Len(t, root.tenant.Manifest().Generations, 1, "a shared pin delays no expiry")
		require.Len(t, root.tenant.Manifest().Held, 2)
		require.Empty(t, n.listKeys(early.id.KeyPrefix()+"snapshots/"))
		_, isInLog := early.ReadRecords(3, 6)
		require.False(t, isInLog, "a shared fork releases its log")

		require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
		advanceClock(5 * time.Minute)
		_, err := n.restorePoint(root, chain.AtTxid(3))
		require.Equal(t, failure.PointExpired, failure.CodeOf(err))
		n.requireOnlyObjectsOf(root, early, late)

		require.NoError(t, early.tenant.Update(n.ctx, markDeleted))
		advanceClock(15 * time.Minute)
		n.requireOnlyObjectsOf(root, late)

		require.NoError(t, late.tenant.Snapshot(n.ctx))
		advanceClock(30 * time.Minute)
		require.True(t, root.isExpired.Load())
		n.requireOnlyObjectsOf(root)
		n.requireExactHistory(late)
	})
}

func TestChainOfSharedForksIsReadAtOnceAndOutlivesItsSources(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		const depth, readLatency = 100, 30 * time.Millisecond
		leaf, sources := n.createDatabase(), []*database{}
		for range depth {
			n.commitTransactions(leaf, 2)
			source := leaf
			sources, leaf = append(sources, source), n.requireFork(source, source.getHead().position.Txid-1)
			require.NoError(t, source.tenant.Update(n.ctx, markDeleted))
		}
		advanceClock(time.Minute)
		for _, source := range sources {
			require.True(t, source.tenant.Manifest().IsTombstone())
		}
		n.requireExactHistory(leaf)

		n.store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
			time.Sleep(readLatency)
			return apply()
		})
		startTime := time.Now()
		_, err := leaf.tenant.NewReader().ToFile(n.ctx, chain.Point{}, "", restore.Options{DryRun: true})
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), 3*readLatency, "the plan needs one round of manifest reads")
		n.store.SetHook(nil)

		require.NoError(t, leaf.tenant.Update(n.ctx, markDeleted))
		advanceClock((depth + 1) * time.Hour)
		require.Empty(t, append(n.listKeys("/snapshots/"), n.listKeys("/segments/")...))
	})
}

// pauseNextExpiry returns once an expiry has made its plan, and reads the snapshot that will be the oldest.
func (n *node) pauseNextExpiry() (resume func()) {
	planned, resumed, isFirst := make(chan struct{}), make(chan struct{}), new(atomic.Bool)
	n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request.Method == http.MethodGet && strings.Contains(request.Key, "/snapshots/") && !isFirst.Swap(true) {
			close(planned)
			<-resumed
		}
		return apply()
	})
	<-planned
	return func() { close(resumed) }
}

func TestExpiryThatRacesWithAMergeHoldsTheMergedSegment(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		root := n.createDatabase()
		for range 2 {
			n.commitTransactions(root, 2)
			require.NoError(t, root.tenant.CoverLog(n.ctx, root.getHead().position.Txid))
		}
		fork := n.requireFork(root, 3)
		var resumeExpiry func()
		// The lock delays the merge, as a long one of another generation would.
		require.NoError(t, root.tenant.locks.rewrite.Run(n.ctx, func() error {
			defer func() { resumeExpiry = n.pauseNextExpiry() }()
			return root.tenant.Snapshot(n.ctx)
		}))
		require.NoError(t, root.tenant.Compact(n.ctx))
		require.Len(t, root.tenant.Manifest().Generations[0].Segments, 1)
		resumeExpiry()

		advanceClock(5 * time.Minute)
		require.Len(t, root.tenant.Manifest().Held, 1)
		n.requireExactHistory(fork)
	})
}

func TestExpiryHoldsADamagedSnapshotThatASharedForkReads(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.commitTransactions(root, 4)
		fork := n.requireFork(root, 2)
		key := root.tenant.Manifest().Generations[0].Snapshot.Chunks[0].Key
		chunk, err := n.store.Get(n.ctx, key)
		require.NoError(t, err)
		require.NoError(t, n.store.Delete(n.ctx, key))
		root.tenant.RequestVerification()
		advanceClock(5 * time.Minute)
		require.NotEmpty(t, root.tenant.Manifest().Held)

		_, err = n.store.Put(n.ctx, key, chunk.Data, objectstore.PutOptions{})
		require.NoError(t, err)
		n.requireExactHistory(fork)
	})
}

func TestPinThatRacesWithExpiryIsRefusedOrKeepsItsObjects(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.commitTransactions(root, 4)
		require.NoError(t, root.tenant.Snapshot(n.ctx))
		resumeExpiry := n.pauseNextExpiry()
		require.Len(t, root.tenant.Manifest().Generations, 2)
		fork := n.requireFork(root, 2)
		resumeExpiry()
		advanceClock(time.Millisecond)
		require.Len(t, root.tenant.Manifest().Generations, 1)
		err := root.tenant.Pin(n.ctx, manifest.Pin{Fork: chain.NewTenantID(), Txid: 3, IsShared: true})
		require.Equal(t, failure.PointExpired, failure.CodeOf(err))

		advanceClock(5 * time.Minute)
		n.requireExactHistory(fork)
	})
}

func TestPreparedPinNeedsNoRead(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		root := n.createDatabase()
		advanceClock(time.Second)
		root.tenant.PreparePin()
		advanceClock(time.Millisecond)
		n.failRequests(http.MethodGet, catalog.ManifestKey(root.id))
		n.requireFork(root, 0)
		n.store.SetHook(nil)
		n.requireFork(root, 0)
		stored, err := catalog.ReadManifest(n.ctx, n.store, root.id)
		require.NoError(t, err)
		require.Len(t, stored.Manifest.Pins, 2)
	})
}

func TestLostForkPinsItsSourceForOneRetentionPeriod(t *testing.T) {
	runNode(t, Options{Retention: 10 * time.Hour}, func(t *testing.T, n *node) {
		n.forkLifetime = time.Hour
		root := n.createDatabase()
		fork := n.requireFork(root, 0)
		require.NoError(t, root.tenant.SetRetention(n.ctx, time.Hour))
		advanceClock(20 * time.Hour)
		fork.tenant.Close()
		require.NoError(t, n.store.Delete(n.ctx, register.CopyKeys(catalog.ManifestKey(fork.id))...))
		advanceClock(9 * time.Hour)
		require.Len(t, root.tenant.Manifest().Pins, 1, "an operator may still put the manifest back")
		advanceClock(4 * time.Hour)
		require.Empty(t, root.tenant.Manifest().Pins)
	})
}

func TestReaderOfANewForkOutlastsTheCompactionAndExpiryOfItsSource(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.commitTransactions(root, 4)
		fork := n.requireFork(root, 4)
		reader := root.tenant.NewReader().NewForkReader(fork.id, fork.name, fork.tenant.Manifest().Generations[0])

		require.NoError(t, root.tenant.Compact(n.ctx))
		require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
		advanceClock(time.Minute)
		require.NoError(t, n.store.Delete(n.ctx, n.listKeys("/packs/")...))
		result, err := reader.Verify(n.ctx, chain.AtTxid(4), restore.Options{})
		require.NoError(t, err)
		require.Equal(t, root.getState(4).position, result.Position)
	})
}

func TestHeldObjectsOutlastASweepAndAnUnreadableForkManifest(t *testing.T) {
	runWithSharedForks(t, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.commitTransactions(root, 4)
		fork := n.requireFork(root, 1) // The first txid of a segment.
		require.NoError(t, root.tenant.Snapshot(n.ctx))
		advanceClock(5 * time.Minute)
		require.Len(t, root.tenant.Manifest().Held, 1)

		root.tenant.planner.Request(jobSweepOrphans)
		n.failRequests(http.MethodGet, catalog.ManifestKey(fork.id))
		advanceClock(10 * time.Minute)
		n.store.SetHook(nil)
		n.requireExactHistory(fork)
	})
}

func TestExpiryKeepsThePathAroundAPinnedSnapshotWithUndetectedDamage(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runWithSharedForks(t, func(t *testing.T, n *node) {
			root := n.createDatabase()
			for range 2 {
				n.commitTransactions(root, 4)
				require.NoError(t, root.tenant.Snapshot(n.ctx))
			}
			if isDeleted {
				require.NoError(t, root.tenant.SetRetention(n.ctx, time.Hour))
			}
			fork := n.requireFork(root, 6)
			advanceClock(10 * time.Second)
			key := root.tenant.Manifest().Generations[1].Snapshot.Chunks[0].Key
			require.NoError(t, n.store.Delete(n.ctx, key))
			if isDeleted {
				// The tenant expires before any of its history does.
				require.NoError(t, root.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
					m.DeletedAt = m.CreatedAt.Add(-time.Hour)
					return nil
				}))
			}

			advanceClock(10 * time.Minute)
			require.NotEmpty(t, root.tenant.Manifest().Held)
			require.Equal(t, isDeleted, root.tenant.Manifest().IsTombstone())
			n.requireExactHistory(fork)
		})
	}
}

package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

// runWithoutVerification leaves damage undetected until a proof reads the object.
func runWithoutVerification(t *testing.T, retention, grace time.Duration, test func(*testing.T, *node)) {
	options := withoutVerification
	options.Retention, options.GCGrace = retention, grace
	runNode(t, options, func(t *testing.T, n *node) {
		n.forkLifetime = 10 * day
		test(t, n)
	})
}

func (n *node) deleteSnapshot(generation manifest.Generation) (key string) {
	key = generation.Snapshot.Chunks[0].Key
	require.NoError(n.t, n.store.Delete(n.ctx, key))
	return key
}

func (n *node) advanceClockUntil(isDone func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(3 * time.Hour); !isDone(); advanceClock(250 * time.Millisecond) {
		require.True(n.t, time.Now().Before(deadline), "the condition did not become true")
	}
}

// createGenerations returns a database whose generations start at txids 0, 4, 8 and 12.
func (n *node) createGenerations() *database {
	d := n.createDatabase()
	for range 3 {
		n.commitTransactions(d, 4)
		require.NoError(n.t, d.tenant.Snapshot(n.ctx))
	}
	return d
}

func TestPathThroughAnUnpinnedAncestorIsNoProof(t *testing.T) {
	for _, sharedForkCount := range []int{1, 2} {
		runWithoutVerification(t, day, time.Hour, func(t *testing.T, n *node) {
			root := n.createDatabase()
			n.forkLifetime = 0
			independent := n.requireFork(root, 0)
			n.writeSegments(independent, 1, 2)
			require.Empty(t, root.tenant.Manifest().Pins)
			n.forkLifetime = day
			leaf := independent
			for range sharedForkCount {
				leaf = n.requireFork(leaf, 2)
			}
			n.writeSegments(leaf, 1, 2)
			head := leaf.getHead().position
			require.NoError(t, n.service.ProveRedundant(n.ctx, leaf.id, head))

			key := n.deleteSnapshot(independent.tenant.Manifest().Generations[0])
			require.Error(t, n.service.ProveRedundant(n.ctx, independent.id, independent.getHead().position))
			err := n.service.ProveRedundant(n.ctx, leaf.id, head)
			require.Error(t, err)
			require.Equal(t, key, failure.From(err).Key)
			_, err = leaf.tenant.NewReader().OpenPages(n.ctx, head, restore.PageOptions{
				Cache: blockcache.New(64 << 20), Options: restore.Options{RequirePins: true},
			})
			require.True(t, failure.IsDamage(err), "%v", err)
			n.requireExactHistory(leaf)

			require.NoError(t, leaf.tenant.ProveRestorable(n.ctx, head))
			require.NoError(t, n.store.Delete(n.ctx, n.listKeys(root.id.KeyPrefix())...))
			n.requireExactHistory(leaf)
		})
	}
}

func TestSourceKeepsThePinOfAForkWhoseHeldBaseIsDamaged(t *testing.T) {
	runWithoutVerification(t, 20*time.Second, 2*time.Second, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.commitTransactions(root, 4)
		middle := n.requireFork(root, 2)
		n.commitTransactions(middle, 4)
		leaf := n.requireFork(middle, 3)
		require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
		// The source cannot release the pin before the fork has expired its base.
		root.tenant.Close()
		require.NoError(t, middle.tenant.Snapshot(n.ctx))
		n.advanceClockUntil(func() bool { return len(middle.tenant.Manifest().Held) > 0 })
		n.deleteSnapshot(middle.tenant.Manifest().Held[0])
		n.restartProcess()

		advanceClock(10 * time.Minute)
		require.True(t, root.tenant.Manifest().HasPin(middle.id, 2))
		n.requireExactHistory(leaf)
	})
}

func TestPinRemovalKeepsThePathToADamagedHeldSnapshot(t *testing.T) {
	runWithoutVerification(t, 20*time.Second, 2*time.Second, func(t *testing.T, n *node) {
		root := n.createGenerations()
		early, late := n.requireFork(root, 3), n.requireFork(root, 6)
		advanceClock(5 * time.Minute)
		n.deleteSnapshot(root.tenant.Manifest().Held[1])

		require.NoError(t, early.tenant.Update(n.ctx, markDeleted))
		n.advanceClockUntil(func() bool { return len(root.tenant.Manifest().Pins) == 1 })
		n.requireExactHistory(late)
		advanceClock(5 * time.Minute)
		n.requireExactHistory(late)

		require.NoError(t, late.tenant.Update(n.ctx, markDeleted))
		n.advanceClockUntil(func() bool { return len(root.tenant.Manifest().Held)+len(root.tenant.Manifest().Garbage) == 0 })
	})
}

func TestPinRemovalRepairsTheOldestSnapshotFromHeldObjects(t *testing.T) {
	runWithoutVerification(t, 20*time.Second, 2*time.Second, func(t *testing.T, n *node) {
		root := n.createGenerations()
		fork := n.requireFork(root, 11)
		advanceClock(5 * time.Minute)
		n.deleteSnapshot(root.tenant.Manifest().Generations[0])

		require.NoError(t, fork.tenant.Update(n.ctx, markDeleted))
		n.advanceClockUntil(func() bool { return len(root.tenant.Manifest().Pins) == 0 })
		_, err := n.restorePoint(root, chain.AtTxid(12))
		require.NoError(t, err)
	})
}

func TestCollectorKeepsThePathToAHeldSnapshotThatIsDamagedAfterItsExpiry(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runWithoutVerification(t, 20*time.Second, time.Minute, func(t *testing.T, n *node) {
			root := n.createGenerations()
			fork := n.requireFork(root, 10)
			if isDeleted {
				require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
			}
			n.advanceClockUntil(func() bool { return len(root.tenant.Manifest().Held) > 0 })
			// The path must start two generations earlier.
			garbage := root.tenant.Manifest().Garbage
			for _, entry := range garbage {
				for _, generation := range entry.Generations {
					if generation.Base.Txid == 4 || generation.Base.Txid == 8 {
						n.deleteSnapshot(generation)
					}
				}
			}

			advanceClock(10 * time.Minute)
			require.Empty(t, root.tenant.Manifest().Garbage)
			n.requireExactHistory(fork)
		})
	}
}

func TestCollectorRepairsAHeldSegmentFromTheInputsOfItsMerge(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runWithoutVerification(t, time.Minute, time.Hour, func(t *testing.T, n *node) {
			root := n.createDatabase()
			for range 2 {
				n.commitTransactions(root, 2)
				require.NoError(t, root.tenant.CoverLog(n.ctx, root.getHead().position.Txid))
			}
			inputKeys := n.listKeys(root.id.KeyPrefix() + "segments/")
			fork := n.requireFork(root, 3)
			require.NoError(t, root.tenant.Snapshot(n.ctx))
			require.NoError(t, root.tenant.Compact(n.ctx))
			if isDeleted {
				require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
			}
			advanceClock(10 * time.Minute)
			merged := root.tenant.Manifest().Held[0].Segments[0].Objects[0].Key
			require.NotContains(t, inputKeys, merged)
			require.NoError(t, n.store.Delete(n.ctx, merged))

			advanceClock(3 * time.Hour)
			require.Empty(t, root.tenant.Manifest().Garbage)
			require.True(t, fork.tenant.Manifest().IsShared())
			n.requireExactHistory(fork)
		})
	}
}

func TestNotificationOfHeldDamageOutlastsARestartAndSparesLaterPins(t *testing.T) {
	runWithoutVerification(t, time.Hour, time.Minute, func(t *testing.T, n *node) {
		root := n.createGenerations()
		n.requireFork(root, 2)
		n.advanceClockUntil(func() bool { return len(root.tenant.Manifest().Held) > 0 })
		n.deleteSnapshot(root.tenant.Manifest().Held[0])
		require.NoError(t, root.tenant.pinMonitor.ScrubHeldObjects(n.ctx))
		advanceClock(time.Second)

		n.requireFork(root, 12)
		n.commitTransactions(root, 1)
		require.NoError(t, root.tenant.Snapshot(n.ctx))
		n.advanceClockUntil(func() bool { return len(root.tenant.Manifest().ListHeldTxids(0)) == 2 })
		advanceClock(time.Second)
		require.EqualValues(t, 1, root.notificationCount.Swap(0))

		n.restartProcess()
		advanceClock(time.Second)
		require.EqualValues(t, 1, root.notificationCount.Load())
	})
}

func TestVerifyReportsADamagedHeldObjectOnceAndNotifiesItsForks(t *testing.T) {
	runWithoutVerification(t, time.Hour, time.Minute, func(t *testing.T, n *node) {
		root := n.createGenerations()
		n.requireFork(root, 2)
		n.advanceClockUntil(func() bool { return len(root.tenant.Manifest().Held) > 0 })
		key := n.deleteSnapshot(root.tenant.Manifest().Held[0])

		report, err := root.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Len(t, report.Damaged, 1)
		require.Equal(t, key, report.Damaged[0].Key)
		require.NotZero(t, root.notificationCount.Load())
		report, err = root.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.OK)
	})
}

func TestDamageThatAForkReportsIsFoundAmongTheHeldObjectsOfATombstone(t *testing.T) {
	runWithoutVerification(t, time.Hour, time.Minute, func(t *testing.T, n *node) {
		root := n.createGenerations()
		n.requireFork(root, 2)
		require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
		n.advanceClockUntil(func() bool { return root.tenant.Manifest().IsTombstone() })
		n.deleteSnapshot(root.tenant.Manifest().Held[0])

		root.tenant.ReportRestoreDamage(nil)
		advanceClock(time.Second)
		require.NotZero(t, root.notificationCount.Load())
	})
}

func TestScrubOfATombstoneBypassesADamagedHeldSnapshotThroughItsGarbage(t *testing.T) {
	runWithoutVerification(t, day, time.Hour, func(t *testing.T, n *node) {
		root := n.createGenerations()
		fork := n.requireFork(root, 12)
		require.NoError(t, root.tenant.Compact(n.ctx))
		require.NoError(t, root.tenant.SetRetention(n.ctx, time.Second))
		require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
		n.advanceClockUntil(func() bool { return root.tenant.Manifest().IsTombstone() })
		n.deleteSnapshot(root.tenant.Manifest().Held[0])

		require.NoError(t, root.tenant.pinMonitor.ScrubHeldObjects(n.ctx))
		n.requireExactHistory(fork)
		advanceClock(3 * time.Hour)
		require.Zero(t, root.notificationCount.Load())
		n.requireExactHistory(fork)
	})
}

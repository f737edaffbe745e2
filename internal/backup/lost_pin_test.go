package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// runWithEachExpiry passes test a function that expires the history of a source, and then one that expires all of it.
func runWithEachExpiry(t *testing.T, test func(n *node, expireSource func(*database))) {
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeleted=", isDeleted), func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				n.forkLifetime = 10 * day
				test(n, func(source *database) {
					if isDeleted {
						require.NoError(t, source.tenant.Update(n.ctx, markDeleted))
					}
					require.NoError(t, source.tenant.SetRetention(n.ctx, time.Hour))
					advanceClock(6 * time.Hour)
				})
			})
		})
	}
}

func (n *node) requireVerifyReport(d *database) Report {
	report, err := d.tenant.Verify(n.ctx)
	require.NoError(n.t, err)
	return report
}

func TestSkippedPacksAreKeptForASharedFork(t *testing.T) {
	runWithEachExpiry(t, func(n *node, expireSource func(*database)) {
		root := n.createDatabase()
		n.writeSegments(root, 1, 2)
		for range 3 {
			n.commitTransactions(root, 2)
		}
		root.eraseLocalState()
		fork := n.requireFork(root, 7)
		packKeys := []string{n.writer.Tail(root.id).Pieces[0].Key}
		n.damageKeys(packKeys, memstore.DamageUnreadable)
		advanceClock(time.Hour)
		n.writeSegments(root, 2, 2)
		require.NotEmpty(n.t, root.tenant.Manifest().ListSkippedRanges())
		expireSource(root)

		n.damageKeys(packKeys, memstore.DamageMakeReadable)
		require.Empty(n.t, n.requireVerifyReport(root).Lost)
		advanceClock(6 * time.Hour)
		require.True(n.t, root.tenant.Manifest().IsBeforeHistory(7))
		n.requireExactRange(fork, 7, 7)
	})
}

// loseSharedObject returns a source that has listed the loss of its object in directory, which a shared fork needs.
func (n *node) loseSharedObject(directory string) *database {
	root := n.createDatabase()
	n.writeSegments(root, 1, 2)
	require.NoError(n.t, root.tenant.Snapshot(n.ctx))
	require.NoError(n.t, root.tenant.SetRetention(n.ctx, time.Hour))
	advanceClock(6 * time.Hour) // The first generation is another path to the second.
	require.NoError(n.t, root.tenant.SetRetention(n.ctx, day))
	n.writeSegments(root, 1, 3)
	// The fork runs no job, since its own verification would report the damage too.
	n.requireFork(root, 4).tenant.Close()
	n.databases = []*database{root}
	require.NoError(n.t, root.tenant.Snapshot(n.ctx))
	advanceClock(3 * time.Hour)
	n.deleteCompactedPacks()
	n.damageKeys(n.listKeys(root.id.KeyPrefix() + directory)[:1], memstore.DamageDelete)
	require.NotEmpty(n.t, n.requireVerifyReport(root).Lost)
	return root
}

func TestForkIsStillNotifiedAfterItsLostBaseHasExpired(t *testing.T) {
	for _, directory := range []string{"snapshots/", "segments/"} {
		runWithEachExpiry(t, func(n *node, expireSource func(*database)) {
			root := n.loseSharedObject(directory)
			expireSource(root)
			require.NotEmpty(n.t, root.tenant.Manifest().Held)
			root.notificationCount.Store(0)
			n.restartWithTombstones()
			advanceClock(time.Minute)
			require.Positive(n.t, root.notificationCount.Load(), directory)
		})
	}
}

func TestVerifyDoesNotReportAMarkedSegmentAgainOnceItIsHeld(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		n.forkLifetime = 10 * day
		root := n.loseSharedObject("segments/")
		require.NoError(t, root.tenant.SetRetention(n.ctx, time.Hour))
		advanceClock(10 * time.Minute)
		require.NotEmpty(t, root.tenant.Manifest().Held)
		require.Empty(t, n.requireVerifyReport(root).Damaged)
		require.EqualValues(t, 1, root.tenant.resources.Counters.DamagedObjects.Load())
	})
}

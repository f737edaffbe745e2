package backup

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestListedLossStaysListedUntilTheRepairHasItsSnapshot(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		key := n.listKeys("/snapshots/")[0]
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.NewMissing(key)
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Len(t, report.Lost, 1)
		require.Equal(t, chain.Txid(2), report.Lost[0].ToTxid)

		d.viewErr, n.keepsHook = nil, true
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		// The second owner has no view, so it supersedes the repair's generation.
		for _, restart := range []func(){n.restartProcess, n.failOver} {
			restart()
			advanceClock(time.Minute)
			require.Equal(t, manifest.Repairing, d.tenant.Manifest().Protection())
			lost := d.tenant.Status().Lost
			require.Len(t, lost, 1)
			require.Equal(t, chain.Txid(2), lost[0].ToTxid)
		}

		n.store.SetHook(nil)
		report, err = d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.Protected)
		require.Equal(t, chain.Txid(1), report.Lost[0].ToTxid)
		n.requireExactRange(d, 2, 2)
	})
}

func TestLostRangeOfTheLastCommitCoversTheTimesAfterIt(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		d.viewErr = failure.NewMissing(n.deleteSnapshot(d.tenant.Manifest().Generations[0]))
		_, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		limit := chain.Now()
		advanceClock(time.Minute)
		n.commitTransactions(n.createDatabase(), 1) // Its pack closes the time of d too.

		_, err = n.restorePoint(d, chain.AtTime(limit))
		require.True(t, failure.IsDamage(err), "%v", err)
		require.GreaterOrEqual(t, d.tenant.Status().Lost[0].ToTime, limit)
	})
}

func TestRepairedForkListsNoPointThroughItsDamagedSource(t *testing.T) {
	runWithoutVerification(t, day, time.Hour, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.writeSegments(root, 1, 2)
		fork := n.requireFork(root, 2)
		n.writeSegments(fork, 1, 2)
		require.NoError(t, n.store.Delete(n.ctx, n.listKeys(root.id.KeyPrefix()+"segments/")...))
		// The snapshot of the base stays pending after the repair.
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if strings.HasPrefix(request.Key, root.id.KeyPrefix()) && !fork.tenant.Manifest().IsShared() {
				return errUnavailable
			}
			return apply()
		})
		fork.tenant.RequestVerification()
		advanceClock(time.Minute)
		require.True(t, fork.tenant.Manifest().IsBaseUnderRepair())

		status := fork.tenant.Status()
		require.True(t, status.Protected)
		require.Len(t, status.Restorable, 1)
		n.requireExactRange(fork, status.Restorable[0].FromTxid, 4)
	})
}

func TestLostOmitsTheTxidsBetweenTwoDamagedBlocksOfALayer(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, opened := n.writeLayerOfSmallBlocks()
		n.deleteCompactedPacks()
		for _, tableIndex := range []int{0, len(opened.Index.Table) - 1} {
			key, offset := opened.LocateBlock(len(opened.Index.Blocks) + tableIndex)
			n.flipByte(key, offset+50)
		}
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.NotEmpty(t, report.Lost)
		var violation error
		for _, lost := range report.Lost {
			for txid := lost.FromTxid; txid <= lost.ToTxid; txid++ {
				if _, err := n.restorePoint(d, chain.AtTxid(txid)); err == nil {
					violation = fmt.Errorf("txid %d is listed as lost, but restores", txid)
				}
			}
		}
		knownbug.ExpectFailure(t, "j6", "is listed as lost, but restores", violation)
	})
}

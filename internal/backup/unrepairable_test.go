package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestDeletedTenantWithoutLocalFilesRecordsItsLoss(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		n.deleteCompactedPacks()
		key := n.listKeys("/segments/")[1]
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.Errorf(failure.Unavailable, "open the database: %w", failure.NewMissing(key))
		require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
		advanceClock(2 * day)
		status := d.tenant.GetStatus()
		require.False(t, status.Protected)
		require.Equal(t, []chain.Txid{3, 4}, []chain.Txid{status.Lost[0].FromTxid, status.Lost[0].ToTxid})
		require.Equal(t, int64(1), n.service.Stats().RepairCount)
		n.requireExactRange(d, 0, 2)
	})
}

func TestDeletedTenantWithoutLocalFilesRecordsALostPack(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		for range 3 {
			n.commitTransactions(d, 2)
		}
		key := n.writer.Tail(d.id).Pieces[1].Key
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.eraseLocalState()
		d.viewErr = failure.NewMissing(key)
		require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
		n.requireFinalLoss(d, 3, 6)
	})
}

func TestDeletedTenantWithoutLocalFilesCancelsItsPendingSnapshot(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		require.NoError(t, d.tenant.StartGeneration(n.ctx, manifest.ReasonRestore))
		n.writeSegments(d, 1, 2)
		advanceClock(2 * time.Hour) // Until they are collected, the inputs of the merge would repair it.
		key := d.tenant.Manifest().Generations[0].Segments[0].Objects[0].Key
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.NewMissing(key)
		n.failOver()
		require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
		n.requireFinalLoss(d, 1, 6)
	})
}

// requireFinalLoss checks that the deleted tenant d lists fromTxid to toTxid as lost, stops repairing, and expires.
func (n *node) requireFinalLoss(d *database, fromTxid, toTxid chain.Txid) {
	n.t.Helper()
	advanceClock(2 * time.Hour)
	status, stats := d.tenant.GetStatus(), n.service.Stats()
	require.False(n.t, status.Protected)
	require.Len(n.t, status.Lost, 1)
	require.Equal(n.t, []chain.Txid{fromTxid, toTxid}, []chain.Txid{status.Lost[0].FromTxid, status.Lost[0].ToTxid})
	n.requireExactRange(d, 0, fromTxid-1)
	advanceClock(2 * time.Hour)
	require.Equal(n.t, stats.FailedJobCount, n.service.Stats().FailedJobCount)
	advanceClock(32 * day)
	require.Equal(n.t, stats.RepairCount, n.service.Stats().RepairCount)
	require.True(n.t, d.isExpired.Load())
}

func TestLiveTenantWithoutLocalFilesListsItsLossAndIsRepairedIfTheyReturn(t *testing.T) {
	for _, substring := range []string{"/snapshots/", "/segments/", "/packs/"} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			d := n.createDatabase()
			n.writeSegments(d, 1, 2)
			n.deleteCompactedPacks()
			n.commitTransactions(d, 2)
			key := n.listKeys(substring)[0]
			if substring == "/packs/" {
				key = n.writer.Tail(d.id).Pieces[0].Key
			}
			require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
			d.eraseLocalState()
			d.viewErr = failure.NewMissing(key)
			d.tenant.ReportRebuildFailure(nil)
			advanceClock(time.Minute)
			status, stats := d.tenant.GetStatus(), n.service.Stats()
			require.False(t, status.Protected)
			require.Equal(t, chain.Txid(4), status.Lost[0].ToTxid)
			advanceClock(40 * day)
			require.Equal(t, stats.FailedJobCount, n.service.Stats().FailedJobCount)
			require.Equal(t, status.Restorable, d.tenant.GetStatus().Restorable, "the last intact points do not expire")

			n.keepsHook = true
			n.failRequests(objectstore.MethodPut, "/snapshots/")
			n.restartProcess()
			// A restart retries the repair. That attempt ends first, or its base would race the commits.
			advanceClock(time.Second)
			d.viewErr = nil
			n.commitTransactions(d, 2)
			require.Equal(t, chain.Txid(4), d.tenant.BackupTxid(), "the new commits have no path yet")
			n.store.SetHook(nil)
			advanceClock(time.Minute)
			require.True(t, d.tenant.GetStatus().Protected)
			require.Equal(t, chain.Txid(5), d.tenant.GetStatus().Lost[0].ToTxid)
			n.writeSegments(d, 1, 2)
			n.requireExactRange(d, 6, 8)
			require.Equal(t, chain.Txid(8), d.getReleasedTxid())
		})
	}
}

func TestSharedForkWithoutLocalFilesListsTheLossOfItsBase(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		n.forkLifetime = time.Hour
		root := n.createDatabase()
		n.writeSegments(root, 1, 2)
		key := n.listKeys("/segments/")[0]
		fork := n.requireFork(root, 2)
		n.commitTransactions(fork, 2)
		root.tenant.Close() // The source sends no notification.
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		fork.eraseLocalState()
		fork.viewErr = failure.NewMissing(key)
		report, err := fork.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Len(t, report.Lost, 1)
		require.Equal(t, []chain.Txid{2, 4}, []chain.Txid{report.Lost[0].FromTxid, report.Lost[0].ToTxid})
		require.True(t, fork.tenant.Manifest().DependsOnSource(), "the pin stays, since the object may return")
	})
}

func TestVerifyOfARepairedSharedForkListsTheLossOfItsBase(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		n.forkLifetime = time.Hour
		root := n.createDatabase()
		n.writeSegments(root, 1, 2)
		key := n.listKeys("/segments/")[0]
		fork := n.requireFork(root, 2)
		n.commitTransactions(fork, 2)
		root.tenant.Close() // The source sends no notification.
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		require.NoError(t, fork.RemoveSnapshotView(fork.tenant.Manifest().Generations[0].ID))
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Key == key {
				time.Sleep(time.Second) // The background job finds the damage only after the repair.
			}
			return apply()
		})
		report, err := fork.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.Protected)
		require.Len(t, report.Lost, 1)
		require.Equal(t, []chain.Txid{2, 3}, []chain.Txid{report.Lost[0].FromTxid, report.Lost[0].ToTxid})
		n.requireExactRange(fork, 4, 4)
	})
}

package lifecycle_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func newRestoreRequest(txid chain.Txid, key string) adminapi.RestoreRequest {
	return adminapi.RestoreRequest{Point: adminapi.Point{Txid: &txid}, IdempotencyKey: key}
}

// requireDiscardedCount restores txid after a dry run, which must agree and change nothing.
func (f *fixture) requireDiscardedCount(txid chain.Txid, expected int) adminapi.RestoreResult {
	f.t.Helper()
	request, head := newRestoreRequest(txid, ""), f.waitForStatus().CommitTxid
	request.DryRun = true
	preview, err := f.admin.RequestRestore(f.ctx, name, request)
	require.NoError(f.t, err)
	require.Equal(f.t, head, preview.CommitTxid)
	require.True(f.t, preview.DryRun)
	result := f.rewindToTxid(txid)
	preview.DryRun, preview.TenantStatus = false, result.TenantStatus
	require.Equal(f.t, preview, result)
	require.EqualValues(f.t, expected, *result.DiscardedCommitCount)
	return result
}

func TestRestoreCountsNeitherEarlierRestoresNorWhatTheyDiscarded(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(9)
		first := f.requireDiscardedCount(6, 4)
		f.requireDiscardedCount(first.UndoTxid, 0)
		f.requireDiscardedCount(6, 4)
		f.insertRows(2)
		f.moveTenant(f.Machines[1])
		second := f.requireDiscardedCount(3, 5)
		f.insertRows(1)
		f.requireDiscardedCount(second.UndoTxid, 1)
	})
}

func TestRestoreIsNotCountedAsACommitAfterItsOwnerDies(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(9)
		first := f.rewindToTxid(6)
		f.killNode(f.owner)
		require.Empty(f.t, f.readManifest().GetLineage().Links, "only the log has the restore")
		f.waitForFailover(f.owner)
		f.requireDiscardedCount(first.UndoTxid, 0)
		redo, err := f.admin.RequestRestore(f.ctx, name, newRestoreRequest(first.UndoTxid+1, ""))
		require.NoError(f.t, err)
		require.EqualValues(f.t, 4, *redo.DiscardedCommitCount)
	})
}

// A reset of a shared fork writes nothing to the store before its reply.
func TestResetIsNotCountedAsACommitAfterItsOwnerDies(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		fork := f.createFork(name, "copy", "24h")
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
		first, err := f.admin.RequestReset(f.ctx, fork.Name, adminapi.RestoreRequest{})
		require.NoError(f.t, err)
		owner := f.Machines[slices.IndexFunc(f.Machines, func(machine *cluster.Machine) bool { return machine.ID == first.Owner })]
		f.killNode(owner)
		f.useOtherNode(owner)
		var second adminapi.RestoreResult
		f.waitUntil(func() (err error) {
			second, err = f.admin.RequestReset(f.ctx, fork.Name, adminapi.RestoreRequest{DryRun: true})
			return err
		})
		require.Equal(f.t, adminapi.DiscardedCommits{DiscardedCommitCount: new(uint64)}, second.DiscardedCommits)
	})
}

func TestDiscardedCommitCountIsExactOrUnknownAfterManyRestores(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		const firstTxid = 2
		latestTxid := chain.Txid(firstTxid)
		for index := range manifest.MaxLinkCount + 1 {
			f.insertRows(1)
			restored, err := f.admin.RequestRestore(f.ctx, name, newRestoreRequest(latestTxid, ""))
			require.NoError(f.t, err)
			latestTxid = restored.CommitTxid
			preview, err := f.admin.RequestRestore(f.ctx, name, adminapi.RestoreRequest{Point: adminapi.Point{Txid: new(chain.Txid(firstTxid))}, DryRun: true})
			require.NoError(f.t, err)
			if index < manifest.MaxLinkCount {
				require.Equal(f.t, adminapi.DiscardedCommits{DiscardedCommitCount: new(uint64)}, preview.DiscardedCommits)
			} else {
				require.Nil(f.t, preview.DiscardedCommitCount)
				require.Contains(f.t, preview.UnknownCountReason, "before the last 128 restores")
			}
		}
		f.insertRows(2)
		restored, err := f.admin.RequestRestore(f.ctx, name, newRestoreRequest(latestTxid, ""))
		require.NoError(f.t, err)
		require.EqualValues(f.t, 2, *restored.DiscardedCommitCount)
	})
}

func TestSwitchCountsDiscardedCommitsAndIsNotRepeated(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		first, err := f.admin.RequestRestore(f.ctx, name, newRestoreRequest(targetTxid, "key"))
		require.NoError(f.t, err)
		require.Len(f.t, f.readManifest().Rewinds, 1)
		require.EqualValues(f.t, 2, *first.DiscardedCommitCount)
		f.insertRows(1)
		repeated, err := f.admin.RequestRestore(f.ctx, name, newRestoreRequest(targetTxid, "key"))
		require.NoError(f.t, err)
		first.Repeated, first.TenantStatus = true, repeated.TenantStatus
		require.Equal(f.t, first, repeated)
		_, err = f.admin.RequestRestore(f.ctx, name, newRestoreRequest(snapshotTxid, "key"))
		f.requireCode(failure.Conflict, err)
		f.requireDiscardedCount(first.UndoTxid, 1)
	})
}

func TestResetCountsTheCommitsOfTheForkSinceItsLastReset(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		fork := f.createFork(name, "copy", "24h")
		for _, expected := range []int{3, 2} {
			f.insertRows(1)
			for range 2 {
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
			}
			for _, isDryRun := range []bool{true, false} {
				result, err := f.admin.RequestReset(f.ctx, fork.Name, adminapi.RestoreRequest{DryRun: isDryRun})
				require.NoError(f.t, err)
				require.EqualValues(f.t, expected, *result.DiscardedCommitCount)
			}
		}
	})
}

// The owner dies after its nth write to the store. The range spans the steps before and after the commit.
func TestRestoreWithAKeyRunsOnceWhereverItsOwnerDies(t *testing.T) {
	for putCount := 1; putCount <= 14; putCount++ {
		t.Run(fmt.Sprint(putCount), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(4)
				time.Sleep(time.Second)
				var seenCount atomic.Int64
				f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, _ string) {
					if machine == f.owner && method == "PUT" && seenCount.Add(1) == int64(putCount) {
						f.killNode(machine)
					}
				})))
				request := newRestoreRequest(2, "key")
				_, _ = f.admin.RequestRestore(f.ctx, name, request) // The test treats the reply as lost.
				require.Eventually(f.t, func() bool { return seenCount.Load() >= int64(putCount) }, time.Minute, time.Second)
				f.waitForFailover(f.owner)
				wasCommitted := f.waitForStatus().CommitTxid == 6
				f.insertRows(1)

				result, err := f.admin.RequestRestore(f.ctx, name, request)
				require.NoError(f.t, err)
				require.Equal(f.t, wasCommitted, result.Repeated)
				require.EqualValues(f.t, 7, result.CommitTxid)
				if wasCommitted {
					require.EqualValues(f.t, 5, result.UndoTxid)
					require.EqualValues(f.t, 3, *result.DiscardedCommitCount)
					f.requireRowCount(f.admin, 2)
				} else {
					require.EqualValues(f.t, 4, *result.DiscardedCommitCount)
					f.requireRowCount(f.admin, 1)
				}
				require.NoError(f.t, f.checkTxids(result.UndoTxid))
			})
		})
	}
}

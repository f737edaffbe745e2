package lifecycle_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

func TestResetCountsTheDiscardedCommitsOfItsSource(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(9)
		fork := f.createFork(name, "copy", "24h")
		const originTxid chain.Txid = 10
		f.insertRows(5)
		type restoreCall = func(context.Context, string, adminapi.RestoreRequest) (adminapi.RestoreResult, error)
		requireCount := func(call restoreCall, tenant string, txid chain.Txid, expected int) (undoTxid chain.Txid) {
			f.t.Helper()
			for _, isDryRun := range []bool{true, false} {
				request := newRestoreRequest(txid, "")
				request.DryRun = isDryRun
				result, err := call(f.ctx, tenant, request)
				require.NoError(f.t, err)
				require.NotNil(f.t, result.DiscardedCommitCount, result.UnknownCountReason)
				require.EqualValues(f.t, expected, *result.DiscardedCommitCount)
				undoTxid = result.UndoTxid
			}
			return undoTxid
		}
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
		requireCount(f.admin.RequestReset, fork.Name, originTxid-6, 2+6) // createFork commits once too.
		beforeForwardReset := requireCount(f.admin.RequestReset, fork.Name, originTxid+5, 0)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, fork.Name))
		child := f.createFork(fork.Name, "child", "24h")
		requireCount(f.admin.RequestRestore, fork.Name, beforeForwardReset, 11)
		requireCount(f.admin.RequestReset, child.Name, originTxid, 1+5)

		requireCount(f.admin.RequestReset, fork.Name, originTxid+5, 0)
		restoreTxid := f.rewindToTxid(originTxid+2).UndoTxid + 1
		requireCount(f.admin.RequestReset, fork.Name, restoreTxid, 3)
	})
}

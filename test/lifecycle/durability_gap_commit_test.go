package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestCommitAfterAGapThatPrecedesTheRepairIsBackedUp(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		const lastTxid = 2
		const continuedTxid = lastTxid + manifest.SuccessorGapTxidCount
		successor, resumeOwner := f.loseSuccessor()
		f.emptyBucket()
		f.refuseUploads("/snapshots/")
		resumeOwner()
		time.Sleep(20 * time.Second)
		f.removeNode(successor)
		f.requireRowCount(f.admin, 1)
		result, err := f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE after_gap(value)")
		require.NoError(f.t, err)
		require.Equal(f.t, continuedTxid+1, result.Txid)
		f.refuseUploads()
		f.waitUntil(func() error {
			_, err := f.admin.SyncTenant(f.ctx, name)
			return err
		})
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "kept", chain.AtTxid(result.Txid)))
		_, err = f.admin.ForkTenant(f.ctx, name, "lost", chain.AtTxid(lastTxid+1))
		f.requireCode(failure.ObjectMissing, err)

		// The repair may have its snapshot at either txid. The lost range must end where restores begin.
		time.Sleep(30 * time.Second)
		lastLostTxid := continuedTxid - 1
		if _, err := f.admin.ForkTenant(f.ctx, name, "base", chain.AtTxid(continuedTxid)); err != nil {
			f.requireCode(failure.ObjectMissing, err)
			lastLostTxid++
		}
		lost := f.waitForStatus().Lost
		require.NotEmpty(f.t, lost)
		require.Equal(f.t, lastLostTxid, lost[len(lost)-1].ToTxid)
	})
}

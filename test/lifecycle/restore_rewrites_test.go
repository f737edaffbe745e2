package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestRevertKeepsAWriteThatTookNoTxid(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.commitBadUpdate()
		f.commit("UPDATE accounts SET plan = 'free' WHERE id = 8")
		time.Sleep(2 * config.Default().IdleTimeout) // The database closes.
		preview, err := f.admin.RevertCommits(f.ctx, name, adminapi.RevertRequest{Txid: new(badUpdateTxid), DryRun: true})
		require.NoError(t, err)
		require.Equal(t, badUpdateTxid+1, preview.UndoTxid)
		require.Len(t, preview.Conflicts, 2)
		require.Equal(t, adminapi.ConflictRewritten, preview.Conflicts[1].Reason)

		f.commit("CREATE TABLE other(a)")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.moveTenant(f.Machines[1])
		f.requireSuccess(f.admin.RevertCommits(f.ctx, name, skippingRevert))
		require.Equal(t, "free:1,later:1,paid:2998", f.countPlans(name))
	})
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestPastPointIsOpenedAgainAndReportsDamageAfterTwoMoves(t *testing.T) {
	settings := config.Default()
	settings.SparseThresholdBytes = 1 << 30 // A hydration would cache the pages.
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(0)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE large AS SELECT randomblob(3000) content FROM generate_series(1, 1000)"))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.insertRows(1)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name+"@2", "SELECT 1"))
		f.moveTenant(f.Machines[1])
		f.moveTenant(f.owner)
		for result, err := f.restorePoint(chain.AtTxid(2)); err == nil; result, err = f.restorePoint(chain.AtTxid(2)) {
			for _, object := range result.Objects {
				f.damageObjects("delete", object.Key)
			}
		}
		require.ErrorContains(f.t, f.requirePastError(f.admin, "2", "SELECT length(hex(content)) FROM large", failure.ObjectMissing), f.id.KeyPrefix())
		time.Sleep(30 * time.Second)
		status, err := f.admin.GetStatus(f.ctx, name)
		require.NoError(f.t, err)
		require.NotEmpty(f.t, status.Lost)
	})
}

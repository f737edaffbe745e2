package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestStoppingNodeFinishesARestoreThatOutlastsTheQueryTimeout(t *testing.T) {
	settings := config.Default()
	settings.QueryTimeout = time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		f.holdSnapshotReads(func() { time.Sleep(12 * time.Second) })
		waitForRestore := startCall(func() (any, error) { return f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)) })
		time.Sleep(time.Second)
		require.True(f.t, f.owner.Stop(5*time.Minute))
		require.NoError(f.t, waitForRestore())
		f.requireRowCount(f.admin, 1)
	})
}

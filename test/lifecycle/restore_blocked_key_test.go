package lifecycle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

func TestRepeatedRestoreReturnsItsResultAfterWritesWereBlocked(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		first, err := f.admin.RequestRestore(f.ctx, name, newRestoreRequest(2, "key"))
		require.NoError(f.t, err)
		f.setLimits(name, adminapi.TenantSettings{BlockWrites: new(true)})
		repeated, err := f.admin.RequestRestore(f.ctx, name, newRestoreRequest(2, "key"))
		require.NoError(f.t, err)
		require.True(f.t, repeated.Repeated)
		require.Equal(f.t, first.UndoTxid, repeated.UndoTxid)
		_, err = f.admin.RequestRestore(f.ctx, name, newRestoreRequest(2, "other key"))
		f.requireCode(failure.Conflict, err)
	})
}

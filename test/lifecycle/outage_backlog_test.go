package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

func TestSecondWithinAStoreOutageRestoresOnceItsBacklogIsUploaded(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.startOutage()
		committed, err := f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)")
		require.NoError(f.t, err)
		point := chain.AtTime(chain.TimeOf(time.Now().Add(time.Second).Truncate(time.Second)))
		time.Sleep(outageDuration)
		_, err = f.restorePoint(point) // It reads a copy of the store, as the outage leaves it.
		f.requireCode(failure.NotBackedUp, err)

		f.endOutage()
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		result, err := f.restorePoint(point)
		require.NoError(f.t, err)
		require.Equal(f.t, committed.Txid, result.Position.Txid)
	})
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestPurgeNamesAForkThatAStaleListingLacks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultStaleListing, Method: "LIST"}))
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{}))
		time.Sleep(4 * time.Second)
		require.Empty(f.t, f.readManifest().Pins)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		_, err := f.admin.PurgeTenant(f.ctx, name, confirmedPurge)
		f.requireCode(failure.Conflict, err)
		require.ErrorContains(f.t, err, "copy")
	})
}

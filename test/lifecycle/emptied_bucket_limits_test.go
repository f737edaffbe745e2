package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestOwnerRebuildsAnEmptiedBucketAfterItsOwnPause(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		resume := f.owner.Pause()
		time.Sleep(2500 * time.Millisecond)
		f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)
		time.Sleep(2 * time.Second)
		resume()
		time.Sleep(2 * time.Minute)
		require.True(f.t, f.hasDatabaseFile(f.owner))
		knownbug.ExpectFailure(f.t, "n1505", "manifest.0 is missing", f.checkTxids(2))
	})
}

func TestLiveTenantKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		var violation error
		if failure.CodeOf(err) != failure.TenantExists {
			violation = fmt.Errorf("the creation gave %q, expected tenant_exists", fmt.Sprint(err))
		}
		knownbug.ExpectFailure(f.t, "n1506", `gave "<nil>"`, violation)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func (f *fixture) listKeysOfTenant() (keys []string) {
	for _, key := range f.listKeysWithPrefix("") {
		if strings.Contains(key, f.id.String()) {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestExpiryLeavesFourObjectsThatDetectTheRollbackToAnyVersion(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 5 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(2)
		rollbacks := []func(){f.saveManifestAndWitness()}
		for _, change := range []func(){
			func() { f.moveTenant(f.Machines[1]) },
			func() {
				f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "60s"}))
			},
			func() { f.moveTenant(f.Machines[2]) },
			func() { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) },
		} {
			change()
			rollbacks = append(rollbacks, f.saveManifestAndWitness())
		}
		rollBackCopies := f.saveManifest()
		require.NotEmpty(f.t, f.listKeysWithPrefix(layout.OwnershipMarker.FormatKey(f.id)))
		require.NotEmpty(f.t, f.listKeysWithPrefix(catalog.GetBoundPrefix(f.id)))

		expectedKeys := append([]string{catalog.WitnessKey(f.id), catalog.GetFallbackBoundKey(f.id)}, register.CopyKeys(catalog.ManifestKey(f.id))...)
		require.Eventually(f.t, func() bool { return len(f.listKeysOfTenant()) == len(expectedKeys) }, 10*time.Minute, time.Second)
		require.ElementsMatch(f.t, expectedKeys, f.listKeysOfTenant())
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)

		rollBackCopies()
		current, err := catalog.ReadVerified(f.ctx, store, f.id)
		require.NoError(f.t, err)
		require.True(f.t, current.Manifest.IsTombstone(), "the witness undoes the rollback")
		for index, rollBack := range rollbacks {
			rollBack()
			_, err := catalog.ReadVerified(f.ctx, store, f.id)
			require.True(f.t, failure.IsDamage(err), "version %d: %v", index, err)
		}
	})
}

func TestNodesRunTheSweepOfAgedObjects(t *testing.T) {
	runScenario(t, func(f *fixture) {
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		key := layout.Attempt.FormatKey("00")
		f.requireSuccess(store.Put(f.ctx, key, []byte(key), objectstore.PutOptions{}))
		require.Equal(f.t, len(f.Machines), f.jobs.RunNow(f.ctx, "age sweep"))
		require.Equal(f.t, []string{key}, f.listKeysWithPrefix(layout.Attempt.FormatKey()))
	})
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func TestInferredRecordOfAnAbortedCreationHidesNoFormerHolder(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 5 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.interruptCreationOfFormat3()
		holder, err := f.admin.DeleteTenant(f.ctx, name)
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		prefix := "names/" + name + "/former-"
		f.deleteObjectsIn(prefix) // The second release writes none.
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)

		for _, id := range []chain.TenantID{f.id, holder.ID} {
			deleted, err := catalog.ReadManifest(f.ctx, store, id)
			require.NoError(f.t, err)
			f.requireSuccess(catalog.RepairDeletedName(f.ctx, store, deleted.Manifest, false, func() (bool, error) { return true, nil }))
		}
		require.Contains(f.t, f.listKeysWithPrefix(prefix), prefix+holder.ID.String())

		require.NotEmpty(f.t, f.listKeysWithPrefix(prefix+f.id.String()))
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, "id:"+f.id.String(), adminapi.TenantSettings{Retention: "60s"}))
		require.Eventually(f.t, func() bool { return len(f.listKeysWithPrefix(prefix+f.id.String())) == 0 }, 10*time.Minute, time.Second)
	})
}

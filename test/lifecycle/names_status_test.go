package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestFirstListingAfterADeletionReadsNoRecordOfTheTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(5 * time.Second)
		var readCount atomic.Int64
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
			if machine != f.owner && (strings.HasPrefix(key, "names/"+name) || strings.HasPrefix(key, f.id.KeyPrefix())) {
				readCount.Add(1)
			}
		})))
		requireListedCount := func(includeDeleted bool, expected int) {
			tenants, err := f.connect(f.Machines[2]).ListTenants(f.ctx, includeDeleted)
			require.NoError(f.t, err)
			require.Len(f.t, tenants, expected)
		}
		requireListedCount(false, 0)
		require.Zero(f.t, readCount.Load())
		requireListedCount(true, 1)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		requireListedCount(false, 1)
	})
}

func TestStatusReportsDeletedUntilAnUndeletionAdmitsSQL(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		before, err := f.admin.GetStatusIncludingDeleted(f.ctx, name)
		require.NoError(f.t, err)

		// The write of the holder keeps the task running after its last manifest write.
		f.damageObjects(emulator.DamageDelete, catalog.HolderKey(name))
		hook := storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "PUT" && key == catalog.HolderKey(name) {
				time.Sleep(4 * time.Second)
			}
		})
		f.hook.Store(&hook)
		result := make(chan error, 1)
		go func() {
			_, err := f.admin.RestoreTenant(f.ctx, name, chain.Point{})
			result <- err
		}()
		time.Sleep(3 * time.Second)
		require.False(f.t, f.readManifest().IsDeleted())
		require.Nil(f.t, f.readManifest().PendingName)

		during, err := f.admin.GetStatusIncludingDeleted(f.ctx, name)
		require.NoError(f.t, err)
		_, err = f.admin.ExecuteSQL(f.ctx, name, "SELECT 1")
		f.requireCode(failure.TenantNotFound, err)
		require.Equal(f.t, before.DeletedAt, during.DeletedAt)

		require.NoError(f.t, <-result)
		after, err := f.admin.GetStatus(f.ctx, name)
		require.NoError(f.t, err)
		require.Nil(f.t, after.DeletedAt)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "SELECT 1"))
	})
}

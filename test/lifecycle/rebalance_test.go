package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestReturningNodeGetsTenantsExceptThoseAnOperatorPlaced(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		tenants, placed := f.createTenants(36, nil), f.Machines[1]
		bringBack := f.takeDown(f.owner)
		f.writeThrough(f.Machines[2:], tenants)
		runConcurrently(tenants[:18], func(tenant string) { f.requireSuccess(f.admin.MoveTenant(f.ctx, tenant, placed.ID)) })
		bringBack()
		for range 12 {
			f.writeThrough(f.Machines[2:], tenants)
			time.Sleep(10 * time.Second)
		}
		counts := f.countByOwner()
		require.GreaterOrEqual(f.t, counts[f.owner.ID], 7)
		for index, tenant := range tenants {
			status, err := f.admin.GetStatus(f.ctx, tenant)
			require.NoError(f.t, err)
			require.EqualValues(f.t, 14, status.CommitTxid)
			require.Equal(f.t, index < 18, status.Owner == placed.ID, tenant)
		}
		time.Sleep(2 * time.Minute)
		require.Equal(f.t, counts, f.countByOwner())
	})
}

func TestTenantsLeaveANodeWhoseDiskStaysSlow(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenants(9, nil)
		require.Positive(f.t, f.countByOwner()[f.owner.ID])
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if machine == f.owner && call.Operation == memfs.Sync {
				time.Sleep(250 * time.Millisecond)
			}
			return nil
		})))
		time.Sleep(time.Minute)
		require.Zero(f.t, f.countByOwner()[f.owner.ID])
	})
}

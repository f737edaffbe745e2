package lifecycle_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// holdRebalancingMove returns the name of a tenant that rebalancing is moving. That move continues after holdTime.
func (f *fixture) holdRebalancingMove(holdTime time.Duration) (tenantName string) {
	target := f.Machines[0]
	f.useOtherNode(target)
	restartTarget := f.killNode(target)
	time.Sleep(time.Minute)
	f.createTenants(45, nil)
	var firstRead sync.Once
	movedID := make(chan chain.TenantID, 1)
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
		var id chain.TenantID
		parts := strings.Split(key, "/")
		if machine == target && parts[0] == "tenants" && id.UnmarshalText([]byte(parts[1])) == nil {
			firstRead.Do(func() { movedID <- id })
			time.Sleep(holdTime)
		}
	})))
	restartTarget()
	select {
	case id := <-movedID:
		current := f.readManifestOf(id)
		require.NotEqual(f.t, target.ID, current.Owner.Stream.Node, "the move has already committed")
		return current.Name
	case <-time.After(5 * time.Minute):
		require.FailNow(f.t, "no tenant was rebalanced")
		return ""
	}
}

func TestMoveWaitsForARebalancingMove(t *testing.T) {
	runScenario(t, func(f *fixture) {
		tenantName := f.holdRebalancingMove(300 * time.Millisecond)
		status, err := f.admin.MoveTenant(f.ctx, tenantName, f.Machines[1].ID)
		require.NoError(f.t, err)
		time.Sleep(time.Minute)
		require.Equal(f.t, f.Machines[1].ID, f.readManifestOf(status.ID).Owner.Stream.Node)
	})
}

func TestDeletionWaitsForARebalancingMove(t *testing.T) {
	runScenario(t, func(f *fixture) {
		deleted, err := f.admin.DeleteTenant(f.ctx, f.holdRebalancingMove(300*time.Millisecond))
		require.NoError(f.t, err)
		require.True(f.t, f.readManifestOf(deleted.ID).IsDeleted())
	})
}

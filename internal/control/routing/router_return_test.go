package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

// fixedClaimer states that the node at address has claimed every tenant.
type fixedClaimer struct {
	Claims
	address peer.Address
}

func (c fixedClaimer) FindClaimer(string, chain.TenantID) (peer.Address, bool) {
	return c.address, true
}

func TestRouteFollowsATenantBackToANodeThatHasFailedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		returned, claimer := fleet.JoinNode(t), fleet.JoinNode(t)
		id := fleet.CreateTenant(t, "orders", returned.Self().Stream()).Manifest.Tenant
		time.Sleep(time.Second)
		// Neither node has probed the other since the failover.
		fleet.IsPoweredOff.Store(true)
		_, err := claimer.SendProbe(t.Context(), returned.Self().Node, time.Second)
		require.Error(t, err)
		fleet.IsPoweredOff.Store(false)
		time.Sleep(time.Second)
		router := NewRouter(fleet.Store, claimer, fixedClaimer{address: claimer.Self().Address}, 10*time.Second)
		first, err := router.Locate(t.Context(), "orders", true)
		require.NoError(t, err)
		require.Equal(t, claimer.Self().Address, first.Address)

		time.Sleep(ownerPollInterval)
		location, err := router.Locate(t.Context(), "orders", true)
		require.NoError(t, err)
		require.Equal(t, Location{id, returned.Self().Address}, location)
	})
}

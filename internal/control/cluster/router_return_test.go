package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRouteFollowsATenantBackToANodeThatHasFailedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		returned, claimer := fleet.addNode(t, ""), fleet.addNode(t, "")
		id := createTenant(t, fleet, "orders", returned.Self().Stream()).Manifest.Tenant
		time.Sleep(time.Second)
		// Neither node has probed the other since the failover.
		claimer.updateMember(returned.nodeID, func(known *member) { known.unansweredSince = time.Now() })
		claimer.claimers.addClaimers(returned.nodeID, claimers{id: claimer.Self().Address})
		router := NewRouter(claimer, 10*time.Second)
		_, err := router.Locate(t.Context(), "orders", true)
		require.NoError(t, err)

		time.Sleep(ownerPollInterval)
		location, err := router.Locate(t.Context(), "orders", true)
		require.NoError(t, err)
		require.Equal(t, Location{id, returned.Self().Address}, location)
	})
}

package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestFleetSelectsATenantThatTheListingOfTheBucketLacks(t *testing.T) {
	s, cluster := startShop(t)
	require.NoError(t, cluster.Emulator.SetFaults(t.Context(), 1, emulator.Rule{Fault: emulator.FaultStaleListing, Method: "LIST"}))
	s.run("tenant", "create", "shop-new")
	require.Contains(t, s.run("fleet", "mark", "v1", "--prefix", "shop"), "Marked 2 tenants.")
}

func TestFleetUndoPassesOverATenantWhoseRestoreWasRefused(t *testing.T) {
	s, _ := startFleet(t)
	s.run("tenant", "set", "crm-1", "--block-writes")
	s.requireFailure(8, "block_writes", "fleet", "restore", "--prefix", "crm-", "--mark", "v1", "--journal", "restore.journal", "--force")
	s.run("fleet", "undo", "--journal", "restore.journal", "--force")
	s.requireFleetOrderCount(3)
}

func TestFleetSelectsEveryTenantWhileANodeIsMissing(t *testing.T) {
	s, cluster := startShopWithSettings(t, map[string]string{"failover_timeout": "1h"})
	require.NoError(t, cluster.Emulator.SetFaults(t.Context(), 1, emulator.Rule{Fault: emulator.FaultStaleListing, Method: "LIST"}))
	s.run("tenant", "create", "shop-new")
	for _, name := range []string{"shop", "shop-new"} {
		s.run("tenant", "move", name, cluster.Nodes[0].ID)
	}
	require.NoError(t, cluster.Nodes[2].Kill())
	require.Contains(t, s.run("fleet", "mark", "v1", "--prefix", "shop", "--retry-timeout", "30s"), "Marked 2 tenants.")
}

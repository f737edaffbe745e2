package operation_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestPanicFailsOnlyItsOperation(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, "max_operations=2")
	node := cluster.Nodes[0]
	node.CreateTenant("shop")
	cluster.SetJob(func(context.Context) error { panic("defect") })
	for range 3 { // Each releases its reservation.
		apitest.RequireCode(t, failure.Internal, apitest.GetError(node.NewPollingClient().RestoreTenant(t.Context(), "shop", chain.Point{})))
	}
	cluster.SetJob(func(context.Context) error { return nil })
	require.NoError(t, apitest.GetError(node.NewPollingClient().RestoreTenant(t.Context(), "shop", chain.Point{})))
}

package admin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

// startFleet gives each node 50 tenants whose lags are 0, 0.1, ... 4.9 s. The first is unprotected.
func startFleet(t testing.TB, nodeCount int) []*apitest.Node {
	nodes := apitest.StartCluster(t, nodeCount).Nodes
	for _, node := range nodes {
		for index := range 50 {
			node.Statuses = append(node.Statuses, adminapi.TenantStatus{
				Name: fmt.Sprint(node.ID, "-", index), LagSeconds: float64(index) / 10, Protected: index > 0, SizeBytes: 10,
			})
		}
	}
	return nodes
}

func TestFleetMergesNodesAndNamesUnreachableOnes(t *testing.T) {
	nodes := startFleet(t, 4)
	nodes[2].Server.Close()
	fleet, err := nodes[0].Admin.GetFleet(t.Context())
	require.NoError(t, err)
	assert.Equal(t, 150, fleet.TenantCount)
	assert.EqualValues(t, 1500, fleet.SizeBytes)
	assert.Equal(t, 3, fleet.UnprotectedCount)
	assert.Len(t, fleet.Worst, admin.MaxWorstTenants)
	assert.Equal(t, "node-0-49", fleet.Worst[0].Name)
	assert.Contains(t, fleet.Nodes[2].Error, "cannot reach")
	var bucketCounts []int
	for _, bucket := range fleet.Lag {
		bucketCounts = append(bucketCounts, bucket.TenantCount)
	}
	assert.Equal(t, []int{3, 6, 9, 15, 30, 87, 0, 0, 0}, bucketCounts)
}

func TestFleetCountsEachWaitingTenantOnceAsUnprotected(t *testing.T) {
	nodes := startFleet(t, 2)
	nodes[0].HealthReport.WaitingTenants, nodes[1].HealthReport.WaitingTenants = []string{"shop"}, []string{"blog", "shop"}
	fleet, err := nodes[0].Admin.GetFleet(t.Context())
	require.NoError(t, err)
	assert.Equal(t, 102, fleet.TenantCount)
	assert.Equal(t, 4, fleet.UnprotectedCount)
}

func TestFleetNamesProtectedTenantsWithUnrestorableTxids(t *testing.T) {
	nodes := startFleet(t, 2)
	nodes[0].Statuses[1].Restorable = []adminapi.Range{{ToTxid: 9}}
	nodes[0].Statuses[2].Restorable = []adminapi.Range{{ToTxid: 4}, {FromTxid: 7, ToTxid: 9}}
	nodes[1].Statuses[3].Lost = []adminapi.Range{{ToTxid: 4}}
	fleet, err := nodes[1].Admin.GetFleet(t.Context())
	require.NoError(t, err)
	assert.Equal(t, 2, fleet.IncompleteCount)
	assert.EqualValues(t, []string{"node-0-2", "node-1-3"}, fleet.Incomplete)
}

func BenchmarkFleetOf400Nodes(b *testing.B) {
	nodes := startFleet(b, 400)
	for b.Loop() {
		fleet, err := nodes[0].Admin.GetFleet(b.Context())
		require.NoError(b, err)
		require.Equal(b, 20_000, fleet.TenantCount)
	}
}

package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/progress"
)

func (n *fakeNode) hasSeenProgress() bool {
	return n.handler.measureStall(n.cluster.t.Context()) < time.Hour
}

func TestEntryNodeSeesTheProgressOfOnlyTheStatementsThatItAwaits(t *testing.T) {
	nodes := startCluster(t, 3).nodes
	nodes[0].createTenant("shop")
	require.False(t, nodes[1].hasSeenProgress())
	nodes[2].handler.WaitForRunningCalls(t.Context())
	for _, entry := range nodes[1:] {
		entry.requirePipelineStatus(http.StatusOK, adminToken, selectPipeline)
	}
	require.True(t, nodes[0].hasSeenProgress())
	require.Eventually(t, nodes[1].hasSeenProgress, time.Minute, time.Millisecond)
	require.False(t, nodes[2].hasSeenProgress())
}

func TestWorkOfAnOperationCountsAsProgress(t *testing.T) {
	for _, headers := range [][]string{nil, {"Prefer: respond-async"}} {
		cluster := startCluster(t, 1)
		node := cluster.nodes[0]
		node.createTenant("shop")
		cluster.setJob(func(ctx context.Context) error {
			progress.Report(ctx, "snapshot", 1, 2)
			return nil
		})
		require.False(t, node.hasSeenProgress())
		node.sendRequest(adminToken, "POST /v1/tenants/shop/snapshot", "", headers...)
		require.Eventually(t, node.hasSeenProgress, time.Minute, time.Millisecond)
	}
}

func TestNeitherRetriesNorWorkAfterItsCallCountAsProgress(t *testing.T) {
	var calls callProgress
	ctx, end := calls.trackWork(t.Context(), true, "")
	progress.RecordStep(ctx)
	end()
	progress.RecordWork(ctx)
	require.Nil(t, calls.local.latest.Load())
}

package gateway_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestStopWaitsForAnAdminCallBeyondTheQueryTimeout(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, "query_timeout=1ms")
	node, started := cluster.Nodes[0], make(chan struct{})
	node.CreateTenant("shop")
	var hasFinished atomic.Bool
	cluster.SetJob(func(context.Context) error {
		close(started)
		time.Sleep(2500 * time.Millisecond)
		hasFinished.Store(true)
		return nil
	})
	var call sync.WaitGroup
	defer call.Wait()
	call.Go(func() { node.SendRequest(apitest.AdminToken, "POST /v1/tenants/shop/sync", "") })
	<-started
	node.Handler.WaitForRunningCalls(t.Context())
	require.True(t, hasFinished.Load())
}

package gateway_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestProxyRefreshesAStaleRoute(t *testing.T) {
	for name, stopsFormerOwner := range map[string]bool{"not_owner": false, "dial failure": true} {
		t.Run(name, func(t *testing.T) {
			nodes := apitest.StartCluster(t, 3).Nodes
			nodes[2].CreateTenant("shop")
			nodes[0].Routes["shop"] = nodes[1].Address
			if stopsFormerOwner {
				nodes[1].Server.Close()
			}
			result, err := nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")
			require.NoError(t, err)
			assert.EqualValues(t, 1, result.Txid)
		})
	}
}

func TestProxyNeverRepeatsAWriteWithUnknownOutcome(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	tenant := nodes[1].CreateTenant("shop")
	// This also leaves an idle connection, on which http.Transport repeats idempotent requests.
	require.NoError(t, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))
	nodes[1].SetInterceptor(func(_ http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	})
	_, body := nodes[0].SendRequest(apitest.AdminToken, "POST /db/shop/v2/pipeline",
		`{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (1)"}}]}`, "Idempotency-Key: 1")
	assert.Contains(t, body, `"code":"outcome_unknown"`)
	assert.EqualValues(t, 2, tenant.Fixture.Store.Position().Txid)
	apitest.RequireCode(t, failure.Unavailable, apitest.GetError(nodes[0].Admin.GetStatus(t.Context(), "shop")))
}

func TestNodesThatRouteToEachOtherDoNotLoop(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[0].CreateTenant("shop")
	nodes[0].FixedRoute, nodes[1].FixedRoute = nodes[1].Address, nodes[0].Address
	nodes[0].Handler.Gateway.RouteTimeout = 100 * time.Millisecond
	var requestCount atomic.Int64
	nodes[0].SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		requestCount.Add(1)
		next.ServeHTTP(writer, request)
	})
	apitest.RequireCode(t, failure.Unavailable, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
	assert.EqualValues(t, 1, requestCount.Load())
}

func TestPausedOwnerIsAbandonedAvoidedAndUsedAgain(t *testing.T) {
	nodes := apitest.StartCluster(t, 3, "suspect_timeout=200ms", "failover_timeout=1s").Nodes
	tenant := nodes[1].CreateTenant("shop")
	require.NoError(t, apitest.GetError(nodes[0].Admin.GetStatus(t.Context(), "shop"))) // Without a handshake, nothing would be sent.
	resume := nodes[1].Pause()
	apitest.RequireCode(t, failure.OutcomeUnknown, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")))

	require.NoError(t, tenant.Move(t.Context(), "node-2"))
	require.NoError(t, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))

	resume()
	require.NoError(t, tenant.Move(t.Context(), "node-1"))
	require.NoError(t, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "SELECT * FROM t")))
}

func TestLongCallOnAResponsiveOwnerIsNotAbandoned(t *testing.T) {
	cluster := apitest.StartCluster(t, 2, "suspect_timeout=200ms", "failover_timeout=1s")
	cluster.Nodes[1].CreateTenant("shop")
	cluster.SetJob(func(context.Context) error {
		time.Sleep(2 * time.Second)
		return nil
	})
	require.NoError(t, apitest.GetError(cluster.Nodes[0].Admin.SnapshotTenant(t.Context(), "shop")))
}

func TestRestoreIsNotRepeatedWhenOwnershipEndsAfterIt(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	cluster.Nodes[1].CreateTenant("shop").StatusError = failure.Errorf(failure.NotOwner, "fenced")
	cluster.Nodes[1].Handler.Gateway.RouteTimeout = 50 * time.Millisecond
	apitest.RequireCode(t, failure.OutcomeUnknown, apitest.GetError(cluster.Nodes[0].Admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(1))))
	assert.EqualValues(t, 1, cluster.JobCount.Load())
}

func BenchmarkSelect(b *testing.B) {
	nodes := apitest.StartCluster(b, 2).Nodes
	nodes[0].CreateTenant("shop")
	token := nodes[0].CreateToken("shop", adminapi.AccessReadWrite).Token
	for index, name := range []string{"direct", "forwarded"} {
		b.Run(name, func(b *testing.B) {
			customer := nodes[index].NewClient(token)
			for b.Loop() {
				require.NoError(b, apitest.GetError(customer.ExecuteSQL(b.Context(), "shop", "SELECT 1")))
			}
		})
	}
}

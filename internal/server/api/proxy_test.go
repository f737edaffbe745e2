package api

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestProxyRefreshesAStaleRoute(t *testing.T) {
	for name, stopsFormerOwner := range map[string]bool{"not_owner": false, "dial failure": true} {
		t.Run(name, func(t *testing.T) {
			nodes := startCluster(t, 3).nodes
			nodes[2].createTenant("shop")
			nodes[0].routes["shop"] = nodes[1].address
			if stopsFormerOwner {
				nodes[1].server.Close()
			}
			result, err := nodes[0].admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")
			require.NoError(t, err)
			assert.EqualValues(t, 1, result.Txid)
		})
	}
}

func TestProxyNeverRepeatsAWriteWithUnknownOutcome(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	tenant := nodes[1].createTenant("shop")
	// This also leaves an idle connection, on which http.Transport repeats idempotent requests.
	require.NoError(t, getError(nodes[0].admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))
	nodes[1].setInterceptor(func(_ http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	})
	_, body := nodes[0].sendRequest(adminToken, "POST /db/shop/v2/pipeline",
		`{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (1)"}}]}`, "Idempotency-Key: 1")
	assert.Contains(t, body, `"code":"outcome_unknown"`)
	assert.EqualValues(t, 2, tenant.fixture.Store.Position().Txid)
	requireCode(t, failure.Unavailable, getError(nodes[0].admin.GetStatus(t.Context(), "shop")))
}

func TestNodesThatRouteToEachOtherDoNotLoop(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	nodes[0].createTenant("shop")
	nodes[0].fixedRoute, nodes[1].fixedRoute = nodes[1].address, nodes[0].address
	nodes[0].handler.routeTimeout = 100 * time.Millisecond
	var requestCount atomic.Int64
	nodes[0].setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		requestCount.Add(1)
		next.ServeHTTP(writer, request)
	})
	requireCode(t, failure.Unavailable, getError(nodes[0].admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
	assert.EqualValues(t, 1, requestCount.Load())
}

func TestPausedOwnerIsAbandonedAvoidedAndUsedAgain(t *testing.T) {
	nodes := startCluster(t, 3, "suspect_timeout=200ms", "failover_timeout=1s").nodes
	tenant := nodes[1].createTenant("shop")
	require.NoError(t, getError(nodes[0].admin.GetStatus(t.Context(), "shop"))) // Without a handshake, nothing would be sent.
	resume := nodes[1].pause()
	requireCode(t, failure.OutcomeUnknown, getError(nodes[0].admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")))

	require.NoError(t, tenant.Move(t.Context(), "node-2"))
	require.NoError(t, getError(nodes[0].admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))

	resume()
	require.NoError(t, tenant.Move(t.Context(), "node-1"))
	require.NoError(t, getError(nodes[0].admin.ExecuteSQL(t.Context(), "shop", "SELECT * FROM t")))
}

func TestLongCallOnAResponsiveOwnerIsNotAbandoned(t *testing.T) {
	cluster := startCluster(t, 2, "suspect_timeout=200ms", "failover_timeout=1s")
	cluster.nodes[1].createTenant("shop")
	cluster.setJob(func(context.Context) error {
		time.Sleep(2 * time.Second)
		return nil
	})
	require.NoError(t, getError(cluster.nodes[0].admin.SnapshotTenant(t.Context(), "shop")))
}

func TestRestoreIsNotRepeatedWhenOwnershipEndsAfterIt(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.nodes[1].createTenant("shop").statusError = failure.Errorf(failure.NotOwner, "fenced")
	cluster.nodes[1].handler.routeTimeout = 50 * time.Millisecond
	requireCode(t, failure.OutcomeUnknown, getError(cluster.nodes[0].admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(1))))
	assert.EqualValues(t, 1, cluster.jobCount.Load())
}

func TestNewTenantsGoToThePlacedNodeOrStayIfItIsDown(t *testing.T) {
	for expectedOwner, stopsPlacedNode := range map[string]bool{"node-1": false, "node-0": true} {
		nodes := startCluster(t, 2).nodes
		database := nodes[0].createTenant("source").fixture.ExportBytes(t)
		if stopsPlacedNode {
			nodes[1].server.Close()
		}
		created, err := nodes[0].admin.CreateTenant(t.Context(), "created", adminapi.CreateRequest{PageSize: 512})
		require.NoError(t, err)
		imported, err := nodes[0].admin.ImportTenant(t.Context(), "imported", bytes.NewReader(database), int64(len(database)))
		require.NoError(t, err)
		fork, err := nodes[0].admin.ForkTenant(t.Context(), "source", "fork", chain.Point{})
		require.NoError(t, err)
		assert.Equal(t, []string{expectedOwner, expectedOwner, expectedOwner}, []string{created.Owner, imported.Owner, fork.Owner})
		assert.Equal(t, 512, created.PageSize)
		assert.Empty(t, fork.Token)
		var exported bytes.Buffer
		require.NoError(t, getError(nodes[0].admin.ExportTenant(t.Context(), "imported", &exported)))
		assert.Equal(t, database, exported.Bytes())
	}
}

func TestTenantThatADrainingNodeRefusesGoesToAnotherNode(t *testing.T) {
	for _, isAsynchronous := range []bool{false, true} {
		nodes := startCluster(t, 3).nodes
		database := nodes[0].createTenant("source").fixture.ExportBytes(t)
		nodes[2].isDraining.Store(true)
		admin := client.New(nodes[0].server.URL, adminToken, client.Options{PollOperations: isAsynchronous})
		created, err := admin.CreateTenant(t.Context(), "created", adminapi.CreateRequest{})
		require.NoError(t, err)
		imported, err := admin.ImportTenant(t.Context(), "imported", bytes.NewReader(database), int64(len(database)))
		require.NoError(t, err)
		fork, err := admin.ForkTenant(t.Context(), "source", "fork", chain.Point{})
		require.NoError(t, err)
		assert.Equal(t, []string{"node-1", "node-1", "node-1"}, []string{created.Owner, imported.Owner, fork.Owner})
		var exported bytes.Buffer
		require.NoError(t, getError(admin.ExportTenant(t.Context(), "imported", &exported)))
		assert.Equal(t, database, exported.Bytes())

		nodes[0].isDraining.Store(true)
		nodes[1].isDraining.Store(true)
		requireCode(t, failure.Unavailable, getError(admin.CreateTenant(t.Context(), "refused", adminapi.CreateRequest{})))
	}
}

func TestForkWhoseReplyIsLostIsNotRepeated(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.nodes[0].createTenant("shop")
	cluster.nodes[2].setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path != peer.PathPrefix+string(forkMethod) {
			next.ServeHTTP(writer, request)
			return
		}
		next.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	})
	requireCode(t, failure.OutcomeUnknown, getError(cluster.nodes[0].admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})))
	assert.EqualValues(t, 1, cluster.jobCount.Load())
}

func BenchmarkSelect(b *testing.B) {
	nodes := startCluster(b, 2).nodes
	nodes[0].createTenant("shop")
	token := nodes[0].createToken("shop", adminapi.AccessReadWrite).Token
	for index, name := range []string{"direct", "forwarded"} {
		b.Run(name, func(b *testing.B) {
			customer := nodes[index].newClient(token)
			for b.Loop() {
				require.NoError(b, getError(customer.ExecuteSQL(b.Context(), "shop", "SELECT 1")))
			}
		})
	}
}

// failoverBackend has a shared lookup that fails at timeoutTime. A later lookup finds the owner.
type failoverBackend struct {
	Backend
	timeoutTime time.Time
}

func (b failoverBackend) Route(context.Context, string, bool) (Route, error) {
	if remaining := time.Until(b.timeoutTime); remaining > 0 {
		time.Sleep(remaining)
		return Route{}, failure.Errorf(failure.Unavailable, "no owner")
	}
	return Route{Owner: peer.Address{Node: "new owner"}}, nil
}

func TestRequestThatJoinsALookupKeepsItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for remaining, expected := range map[time.Duration]failure.Code{time.Second: "", defaultRouteTimeout: failure.Unavailable} {
			handler := &Handler{backend: failoverBackend{timeoutTime: time.Now().Add(remaining)}, routeTimeout: defaultRouteTimeout}
			requireCode(t, expected, getError(handler.findRoute(t.Context(), "shop", false)))
		}
	})
}

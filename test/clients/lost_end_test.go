package clients_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestRustDriverLosesNoWriteAfterItsRollbackMetARestart(t *testing.T) {
	skipWithoutJavaScript(t)
	for name, stopNode := range map[string]func(*devcluster.Process) error{"stop": (*devcluster.Process).Stop, "kill": (*devcluster.Process).Kill} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Start(t, devcluster.Options{Settings: map[string]string{"transaction_timeout": "1m"}})
			target := createEndpoint(t, cluster, "shop", false)
			entry := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *devcluster.Process) bool {
				return strings.HasPrefix(target.url, node.URL+"/")
			})]
			runSQL := startConnection(t, target, "rust_connection.js")
			for _, sql := range []string{"CREATE TABLE items(value)", "BEGIN", "INSERT INTO items VALUES (100)"} {
				require.Equal(t, "ok", runSQL(sql))
			}
			require.NoError(t, stopNode(entry))
			require.NotEqual(t, "ok", runSQL("ROLLBACK"))
			require.NoError(t, entry.Restart(t.Context()))
			acknowledgedCount := 0
			for range 3 {
				if runSQL("INSERT INTO items VALUES (1)") == "ok" {
					acknowledgedCount++
				}
			}
			reader := openDatabase(t, target.url, target.readToken)
			require.Equal(t, acknowledgedCount, queryInteger(t, reader, "SELECT coalesce(sum(value), 0) FROM items"))
		})
	}
}

func TestDriversWorkThroughABalancerThatSpreadsEachTransaction(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{})
	for name, transport := range map[string]*http.Transport{"pool": {}, "no-keep-alive": {DisableKeepAlives: true}} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			balancer := httptest.NewServer(&httputil.ReverseProxy{Transport: transport, Rewrite: func(request *httputil.ProxyRequest) {
				node := cluster.Nodes[int(requestCount.Add(1))%len(cluster.Nodes)]
				request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(node.URL, "://")
			}})
			t.Cleanup(balancer.Close)
			createBalancedEndpoint := func(driver string) endpoint {
				target := createEndpoint(t, cluster, driver+"-"+name, true)
				target.url = balancer.URL + "/db/" + driver + "-" + name + "/"
				return target
			}
			target := createBalancedEndpoint("go")
			database := openDatabase(t, target.url, target.writeToken)
			_, err := database.ExecContext(t.Context(), "CREATE TABLE counter AS SELECT 0 AS value")
			require.NoError(t, err)
			checkTransactions(t, database)
			skipWithoutJavaScript(t)
			runScript(t, createBalancedEndpoint("javascript"), "client.test.js")
			runSQL := startConnection(t, createBalancedEndpoint("rust"), "rust_connection.js")
			for _, sql := range []string{"BEGIN", "CREATE TABLE items(value)", "INSERT INTO items VALUES (1)", "COMMIT"} {
				require.Equal(t, "ok", runSQL(sql))
			}
		})
	}
}

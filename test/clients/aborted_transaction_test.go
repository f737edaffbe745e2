package clients_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestPooledConnectionRecoversFromAnAbortedTransaction(t *testing.T) {
	skipWithoutJavaScript(t)
	cluster := clustertest.Start(t, devcluster.Options{Settings: map[string]string{"tenant_request_rate": "20", "transaction_timeout": "1m"}})
	for _, driver := range []string{"rust", "knex"} {
		t.Run(driver, func(t *testing.T) {
			t.Parallel()
			target, success := createEndpoint(t, cluster, driver, false), "ok"
			if driver == "knex" {
				target, success = useWebSocket(target), "[]" // Over HTTP, a refusal outside a transaction ends its connection.
			}
			runSQL := startConnection(t, target, driver+"_connection.js")
			isRefused := func(answer string) bool { return strings.Contains(answer, "requests per second") }
			runSlowly := func(sql string) string {
				time.Sleep(300 * time.Millisecond) // The rate admits six requests meanwhile.
				return runSQL(sql)
			}
			require.Equal(t, success, runSlowly("CREATE TABLE items(value UNIQUE)"))
			for _, abort := range []func(){
				func() { require.Contains(t, runSlowly("INSERT OR ROLLBACK INTO items VALUES ('aborted')"), "UNIQUE") },
				func() {
					require.Eventually(t, func() bool { return isRefused(runSQL("SELECT 1")) }, time.Minute, time.Microsecond)
				},
			} {
				for _, end := range []string{"ROLLBACK", "COMMIT"} {
					require.Equal(t, success, runSlowly("BEGIN"))
					require.Equal(t, success, runSlowly("INSERT INTO items VALUES ('aborted')"))
					abort()
					require.Contains(t, runSlowly("INSERT INTO items VALUES ('ambiguous')"), "transaction was aborted")
					if answer := runSlowly(end); end == "COMMIT" {
						require.Contains(t, answer, "rolled back instead of committed")
					} else {
						require.Equal(t, success, answer)
					}
					require.Equal(t, success, runSlowly("INSERT INTO items VALUES (random())"))
				}
			}
			reader := openDatabase(t, target.url, target.readToken)
			require.Equal(t, 4, queryInteger(t, reader, "SELECT count(*) FROM items"))
			require.Zero(t, queryInteger(t, reader, "SELECT count(*) FROM items WHERE typeof(value) = 'text'"))
		})
	}
}

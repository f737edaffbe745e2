package clients_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// runAtEachPastPoint runs test on points at which the table notes has one row, which is deleted since.
func runAtEachPastPoint(t *testing.T, test func(endpoint)) {
	cluster := clustertest.Start(t, devcluster.Options{})
	live := createEndpoint(t, cluster, "notes", false)
	database := openDatabase(t, live.url, live.writeToken)
	_, err := database.ExecContext(t.Context(), "CREATE TABLE notes AS SELECT 7 id")
	require.NoError(t, err)
	instant := time.Now().In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
	_, err = database.ExecContext(t.Context(), "DELETE FROM notes")
	require.NoError(t, err)
	for _, point := range []string{"1", instant} {
		target := endpoint{url: strings.TrimSuffix(live.url, "/") + "@" + point + "/",
			readToken: cluster.Info.AdminToken}
		test(target)
		test(useWebSocket(target))
	}
}

func TestGoDriverAtAPastPoint(t *testing.T) {
	runAtEachPastPoint(t, func(target endpoint) {
		database := openDatabase(t, target.url, target.readToken)
		require.Equal(t, 7, queryInteger(t, database, "SELECT id FROM notes"))
		_, err := database.ExecContext(t.Context(), "DELETE FROM notes")
		require.ErrorContains(t, err, "read-only")
	})
}

func TestJavaScriptDriverAtAPastPoint(t *testing.T) {
	skipWithoutJavaScript(t)
	runAtEachPastPoint(t, func(target endpoint) { runScript(t, target, "past.test.js") })
}

package clients_test

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// beyondStreamTimeout exceeds the time for which a node keeps the session of an idle stream.
const beyondStreamTimeout = 32 * time.Second

// startKnex returns a function that runs a statement on one Knex connection, and returns its rows as JSON.
func startKnex(t *testing.T, target endpoint) (runSQL func(string) string) {
	return startConnection(t, target, "knex_connection.js")
}

// startConnection starts a script that answers each statement on its standard input with one line.
func startConnection(t *testing.T, target endpoint, fileName string) (runSQL func(string) string) {
	command := newScriptCommand(t, target, fileName)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	lines := bufio.NewScanner(output)
	return func(sql string) string {
		_, err := fmt.Fprintln(input, sql)
		require.NoError(t, err)
		require.True(t, lines.Scan())
		return lines.Text()
	}
}

func TestKnexConnectionSurvivesIdlingAMoveAndARollingRestart(t *testing.T) {
	skipWithoutJavaScript(t)
	t.Parallel()
	const name = "shop"
	cluster := clustertest.Start(t, devcluster.Options{})
	admin := client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})
	target := createEndpoint(t, cluster, name, false)
	runSQL, rowCount := startKnex(t, target), 0
	require.Equal(t, "[]", runSQL("CREATE TABLE items(id INTEGER PRIMARY KEY)"))
	require.Equal(t, "[]", runSQL("PRAGMA recursive_triggers=ON"))

	for _, interrupt := range []func(){
		func() { time.Sleep(beyondStreamTimeout) },
		func() {
			for _, node := range cluster.Nodes {
				if strings.HasPrefix(target.url, node.URL+"/") {
					_, err := admin.MoveTenant(t.Context(), name, node.ID)
					require.NoError(t, err)
				}
			}
		},
		func() {
			for _, node := range cluster.Nodes {
				require.NoError(t, node.Stop())
				require.NoError(t, node.Restart(t.Context()))
			}
		},
	} {
		// Another client's commit leaves the baton as the only proof that the next write is no repetition.
		_, err := admin.ExecuteSQL(t.Context(), name, "INSERT INTO items DEFAULT VALUES")
		require.NoError(t, err)
		interrupt()
		rowCount += 2
		require.JSONEq(t, fmt.Sprintf(`[{"id":%d}]`, rowCount), runSQL("INSERT INTO items DEFAULT VALUES RETURNING id"))
		require.JSONEq(t, `[{"recursive_triggers":1}]`, runSQL("PRAGMA recursive_triggers"))
	}
}

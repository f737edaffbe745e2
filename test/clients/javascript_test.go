package clients_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestJavaScriptDriver(t *testing.T) {
	skipWithoutJavaScript(t)
	runThroughEachRoute(t, func(t *testing.T, target endpoint) {
		runScript(t, target, "client.test.js")
		runScript(t, target, "protobuf.test.js")
	})
}

func TestJavaScriptDriverOverWebSocket(t *testing.T) {
	skipWithoutJavaScript(t)
	runThroughEachRoute(t, func(t *testing.T, target endpoint) {
		runScript(t, useWebSocket(target), "client.test.js")
		runScript(t, useWebSocket(target), "protobuf.test.js")
	})
}

func TestORMMigrationsKeepEveryRow(t *testing.T) {
	skipWithoutJavaScript(t)
	cluster := clustertest.Start(t, devcluster.Options{})
	for _, name := range []string{"drizzle", "knex", "prisma"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, createEndpoint(t, cluster, name, false), name+".test.js")
		})
	}
}

func skipWithoutJavaScript(t *testing.T) {
	if os.Getenv("BILBERRY_TEST_JAVASCRIPT") == "" {
		t.Skip("needs Node.js and npm: run `make test-clients`")
	}
}

func newScriptCommand(t *testing.T, target endpoint, fileName string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "node", fileName)
	command.Dir = "js"
	command.Env = append(os.Environ(), "DATABASE_URL="+target.url, "WRITE_TOKEN="+target.writeToken, "READ_TOKEN="+target.readToken)
	return command
}

func runScript(t *testing.T, target endpoint, fileName string) {
	output, err := newScriptCommand(t, target, fileName).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

package clients_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJavaScriptDriver(t *testing.T) {
	if os.Getenv("BILBERRY_TEST_JAVASCRIPT") == "" {
		t.Skip("needs Node.js and npm: run `make test-clients`")
	}
	runThroughEachRoute(t, func(t *testing.T, target endpoint) {
		command := exec.CommandContext(t.Context(), "node", "client.test.js")
		command.Dir = "js"
		command.Env = append(os.Environ(), "DATABASE_URL="+target.url, "WRITE_TOKEN="+target.writeToken, "READ_TOKEN="+target.readToken)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

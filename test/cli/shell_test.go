// Package cli_test runs the bilberry commands against clusters of real processes.
package cli_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

const commandTimeout = time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

// shell runs commands in one working directory, with only the given environment.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
	input       string
}

func newShell(t *testing.T) shell {
	return shell{t: t, directory: t.TempDir(), environment: []string{"AWS_EC2_METADATA_DISABLED=true"}}
}

// startShop starts a dev cluster in the default directory, with the tenant shop at txid 2.
func startShop(t *testing.T) (shell, *devcluster.Cluster) { return startShopWithSettings(t, nil) }

func startShopWithSettings(t *testing.T, settings map[string]string) (shell, *devcluster.Cluster) {
	return startShopWithOptions(t, devcluster.Options{Settings: settings})
}

func startShopWithOptions(t *testing.T, options devcluster.Options) (shell, *devcluster.Cluster) {
	t.Parallel()
	s := newShell(t)
	options.Directory = s.getPath(devcluster.DefaultDirectory)
	cluster := clustertest.Start(t, options)
	s.run("tenant", "create", "shop")
	s.run("sql", "shop", "CREATE TABLE orders (item); INSERT INTO orders VALUES ('tea; green')")
	return s, cluster
}

func (s shell) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s shell) withEnvironment(variables ...string) shell {
	s.environment = append(s.environment[:len(s.environment):len(s.environment)], variables...)
	return s
}

func (s shell) withInput(input string) shell {
	s.input = input
	return s
}

func (s shell) readFile(name string) []byte {
	content, err := os.ReadFile(s.getPath(name))
	require.NoError(s.t, err)
	return content
}

func (s shell) writeFile(name string, content []byte) {
	require.NoError(s.t, os.WriteFile(s.getPath(name), content, 0o600))
}

func (s shell) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, clustertest.BuildBinary(s.t), arguments...)
	command.Dir, command.Env, command.Stdin = s.directory, s.environment, strings.NewReader(s.input)
	return command
}

func (s shell) runWithExitCode(expectedCode int, arguments ...string) (stdout, stderr string) {
	s.t.Helper()
	clustertest.BuildBinary(s.t) // The build does not count towards commandTimeout.
	ctx, cancel := context.WithTimeout(s.t.Context(), commandTimeout)
	defer cancel()
	var output, errorOutput strings.Builder
	command := s.newCommand(ctx, arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	err := command.Run()
	s.t.Logf("bilberry %s\n%s%s", strings.Join(arguments, " "), &output, &errorOutput)
	require.Equal(s.t, expectedCode, command.ProcessState.ExitCode(), "error: %v", err)
	return output.String(), errorOutput.String()
}

// run requires success and returns standard output.
func (s shell) run(arguments ...string) string {
	s.t.Helper()
	stdout, _ := s.runWithExitCode(0, arguments...)
	return stdout
}

func (s shell) requireFailure(expectedCode int, expectedMessage string, arguments ...string) {
	s.t.Helper()
	_, stderr := s.runWithExitCode(expectedCode, arguments...)
	require.Contains(s.t, stderr, expectedMessage)
}

func runJSON[Result any](s shell, arguments ...string) (result Result) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.run(append(arguments, "--json")...)), &result))
	return result
}

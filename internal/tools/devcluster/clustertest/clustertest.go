// Package clustertest starts clusters of real processes for Go tests.
package clustertest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/storechange"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const logTailSize = 16 << 10

var buildDirectory string

// Main runs a package's tests and then removes the built executable. Use it as
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "bilberry-build-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

var buildOnce = sync.OnceValues(func() (string, error) {
	path := filepath.Join(buildDirectory, "bilberry")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "bilberry.dev/bilberry/cmd/bilberry").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the bilberry executable, which is built once per test
// process; GOFLAGS=-race applies to it. `go test` does not see this dependency, so pass -count=1.
func BuildBinary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, buildDirectory, "the package's TestMain must call clustertest.Main")
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// Start runs a cluster until the test ends. By default it uses BuildBinary, a temporary
// directory and emulator.ProfileNone, and a child that exits by itself fails the test.
// If the test fails, the end of each child's log is printed.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.StoreProfile = cmp.Or(options.StoreProfile, emulator.ProfileNone)
	options.Environment = append([]string{"AWS_EC2_METADATA_DISABLED=true"}, options.Environment...)
	if options.OnExit == nil {
		options.OnExit = func(_ *devcluster.Process, err error) { t.Error(err) }
	}
	options.StoreChanges = storechange.Handler{}
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, process := range slices.Concat(cluster.Nodes, cluster.Stores) {
			assert.NoError(t, process.Kill())
			if t.Failed() {
				t.Logf("log of %s:\n%s", process.ID, process.ReadLogTail(logTailSize))
			}
		}
		assert.NoError(t, cluster.Stop())
	})
	return cluster
}

// NewCommand returns a bilberry command that has the credentials of cluster's store.
func NewCommand(t testing.TB, cluster *devcluster.Cluster, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), cluster.Nodes[0].Command[0], arguments...)
	command.Env = append(os.Environ(), cluster.Info.Store.ListEnvironment()...)
	return command
}

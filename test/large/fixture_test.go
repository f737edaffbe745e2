//go:build linux

// Package large_test tests one large tenant on real processes. Without size flags
// the databases are small, and no duration, lag or memory limit is asserted.
package large_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	smallSizeBytes   = 100e6
	smallTenantCount = 3
	smallRateScale   = 0.05
	fullTenantCount  = 50

	maxNodeMemoryMB    = 2000
	maxRestoreMemoryMB = 1000
)

var (
	snapshotGigabytes = flag.Float64("snapshot-gb", 0, "database size of the snapshot test")
	vacuumGigabytes   = flag.Float64("vacuum-gb", 0, "database size of the VACUUM test")
	moveGigabytes     = flag.Float64("move-gb", 0, "database size of the move test")
	databaseDirectory = flag.String("database-dir", "", "parent directory of the databases (default TMPDIR, which always holds the logs)")
	storeDirectories  = flag.String("store-dirs", "", "comma-separated parent directories, one for each emulator shard (default TMPDIR)")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster whose first node owns the large tenant.
type fixture struct {
	*service.Service
	t          *testing.T
	isFullSize bool
	large      workload.Tenant
	neighbors  []workload.Tenant
}

func startFixture(t *testing.T, gigabytes float64) *fixture {
	f := &fixture{t: t, isFullSize: gigabytes > 0}
	population := workload.Population{Seed: rand.Uint64(), TenantCount: fullTenantCount, Workload: workload.OLTP, RateScale: 1, SizeScale: 1}
	sizeBytes, storeProfile := gigabytes*1e9, emulator.ProfileS3
	if !f.isFullSize {
		t.Parallel()
		population.TenantCount, population.RateScale = smallTenantCount, smallRateScale
		sizeBytes, storeProfile = smallSizeBytes, emulator.ProfileNone
	}
	tenants := population.BuildServer()
	f.large, f.neighbors = tenants[0], tenants[1:]
	f.large.SizeBytes = int64(sizeBytes)
	f.startCluster(storeProfile)
	f.importLargeTenant()
	return f
}

func (f *fixture) startCluster(storeProfile string) {
	options := devcluster.Options{
		Binary: clustertest.BuildBinary(f.t), Directory: f.t.TempDir(), StoreProfile: storeProfile,
		// A failover would need space for a second copy.
		Settings: map[string]string{"failover_timeout": "1h"},
	}
	for index := range devcluster.DefaultNodeCount {
		dataDirectory := filepath.Join(options.Directory, fmt.Sprintf("node-%d", index+1), "data")
		f.linkDirectory(dataDirectory, *databaseDirectory)
		f.linkDirectory(filepath.Join(dataDirectory, "log"), os.TempDir())
		f.linkDirectory(filepath.Join(dataDirectory, "replicas"), os.TempDir())
	}
	for parent := range strings.SplitSeq(*storeDirectories, ",") {
		options.StoreShardCount++
		f.linkDirectory(filepath.Join(options.Directory, fmt.Sprintf("store-%d", options.StoreShardCount)), parent)
	}
	cluster := clustertest.Start(f.t, options)
	var err error
	f.Service, err = service.Connect(options.Binary, cluster.Info)
	require.NoError(f.t, err)
	f.Cluster = cluster
}

func (f *fixture) createDirectory(parent string) string {
	directory, err := os.MkdirTemp(parent, "bilberry-large-")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, os.RemoveAll(directory)) })
	return directory
}

// linkDirectory makes path a symbolic link to a new directory in parent.
func (f *fixture) linkDirectory(path, parent string) {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(f.t, os.Symlink(f.createDirectory(parent), path))
}

// selectOwner makes the node with id the first one.
func (f *fixture) selectOwner(id string) {
	index := slices.IndexFunc(f.Nodes, func(node *service.Node) bool { return node.ID == id })
	f.Nodes[0], f.Nodes[index] = f.Nodes[index], f.Nodes[0]
	f.Cluster.Nodes[0], f.Cluster.Nodes[index] = f.Cluster.Nodes[index], f.Cluster.Nodes[0]
}

// findTenantFiles returns the paths that match pattern in every tenant directory of every node.
func (f *fixture) findTenantFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Cluster.Directory, "node-*", "data", "tenants", "*", pattern))
	assert.NoError(f.t, err)
	return paths
}

// checkLimit logs a measurement and, at full size, asserts that it is below limit.
func (f *fixture) checkLimit(name string, value, limit float64) {
	f.t.Helper()
	f.t.Logf("%s: %.2f (limit %g)", name, value, limit)
	if f.isFullSize {
		assert.Less(f.t, value, limit, name)
	}
}

func (f *fixture) checkPeakMemory(node *devcluster.Process, limitMB float64) {
	f.t.Helper()
	peakBytes, err := process.ReadPeakMemory(node.PID())
	require.NoError(f.t, err)
	f.checkLimit("peak memory of "+node.ID+" in MB", float64(peakBytes)/1e6, limitMB)
}

func (f *fixture) logRate(name string, duration time.Duration) {
	f.t.Helper()
	f.t.Logf("%s: %.1f s, %.0f MB/s", name, duration.Seconds(), float64(f.large.SizeBytes)/1e6/duration.Seconds())
}

// exportedState identifies the bytes of the live database, which never pass through a patch or a snapshot.
type exportedState struct {
	adminapi.Receipt
	hash xxh3.Uint128
}

func (f *fixture) exportLargeTenant() exportedState {
	hasher, startTime, owner := xxh3.New(), time.Now(), f.FindOwner(f.large.Name)
	receipt, err := owner.ExportTenant(f.t.Context(), f.large.Name, hasher)
	require.NoError(f.t, err)
	f.logRate("export", time.Since(startTime))
	_, err = owner.SyncTenant(f.t.Context(), f.large.Name)
	require.NoError(f.t, err)
	return exportedState{receipt, hasher.Sum128()}
}

// destroyNodes leaves only the store, and frees the space for a restored database.
func (f *fixture) destroyNodes() {
	for _, node := range f.Cluster.Nodes {
		require.NoError(f.t, node.Kill())
	}
	for _, path := range f.findTenantFiles("*") {
		require.NoError(f.t, os.RemoveAll(path))
	}
}

// requireExactRestore runs `bilberry restore` and returns the path of its output.
func (f *fixture) requireExactRestore(expected exportedState) string {
	path := filepath.Join(f.createDirectory(*databaseDirectory), "restored.sqlite")
	usage, err := f.RestoreTxid(f.t.Context(), f.large.Name, uint64(expected.Txid), path)
	require.NoError(f.t, err)
	f.logRate("restore", usage.Duration)
	f.checkLimit("peak memory of the restore in MB", float64(usage.PeakMemoryBytes)/1e6, maxRestoreMemoryMB)
	file, err := os.Open(path)
	require.NoError(f.t, err)
	defer file.Close()
	hasher := xxh3.New()
	_, err = io.Copy(hasher, file)
	require.NoError(f.t, err)
	require.Equal(f.t, expected.hash, hasher.Sum128(), "hash of txid %d", expected.Txid)
	return path
}

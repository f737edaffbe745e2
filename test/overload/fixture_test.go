//go:build linux

// Package overload_test overloads a node that has 2 cores and 4 GB of memory, and measures its other tenants.
// It asserts durations, so it runs only with -overload; see docs/operate/performance.md.
package overload_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	defaultDescriptorLimit = 16384
	exportTimeout          = time.Minute
)

var (
	isEnabled    = flag.Bool("overload", false, "run the scenarios")
	binaryPath   = flag.String("binary", "", "absolute path of the executable under test (default: build this tree)")
	cgroupParent = flag.String("cgroup-parent", "", "directory in which the node's cgroup is created (default: the test's own)")
	logDirectory = flag.String("log-dir", "", "directory that receives the nodes' logs")
)

// fencingPattern matches what a node logs when an epoch ends or another begins.
var fencingPattern = regexp.MustCompile(`.*(log sealed|failing over the tenants|epoch \d+ ended|node is serving).*`)

func TestMain(m *testing.M) { clustertest.Main(m) }

type clusterOptions struct {
	nodeCount       int
	descriptorLimit int
	// diskBytes is the size of each node's disk. With zero the nodes share TMPDIR.
	diskBytes int64
	// isSingleCore puts every node and the emulator on one core.
	isSingleCore bool
}

// fixture is a cluster with default settings whose first node has the limits and owns every tenant.
type fixture struct {
	*service.Service
	t          *testing.T
	node       *devcluster.Process
	cores      coreSets
	logOffsets map[*devcluster.Process]int
}

func startFixture(t *testing.T, options clusterOptions) *fixture {
	if !*isEnabled {
		t.Skip("run make test-overload")
	}
	cores, err := reserveCores()
	require.NoError(t, err)
	if options.isSingleCore {
		cores.node, cores.peers = cores.node[:1], cores.node[:1]
	}
	binary, directory := *binaryPath, t.TempDir()
	if binary == "" {
		binary = clustertest.BuildBinary(t)
	}
	nodeCount := cmp.Or(options.nodeCount, devcluster.DefaultNodeCount)
	for index := 0; index < nodeCount && options.diskBytes > 0; index++ {
		mountDisk(t, filepath.Join(directory, fmt.Sprintf("node-%d", index+1), "data"), options.diskBytes)
	}
	cgroup := createMemoryCgroup(t)
	cluster := clustertest.Start(t, devcluster.Options{
		Binary:    writeLauncher(t, binary, cgroup, cores, cmp.Or(options.descriptorLimit, defaultDescriptorLimit)),
		Directory: directory, NodeCount: nodeCount, StoreProfile: emulator.ProfileS3,
	})
	f := &fixture{t: t, node: cluster.Nodes[0], cores: cores, logOffsets: map[*devcluster.Process]int{}}
	members, err := os.ReadFile(filepath.Join(cgroup, "cgroup.procs"))
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(f.node.PID()), string(members), "processes in the cgroup")
	f.Service, err = service.Connect(binary, cluster.Info)
	require.NoError(t, err)
	f.Cluster = cluster
	for _, node := range cluster.Nodes {
		f.logOffsets[node] = len(f.readLog(node))
	}
	t.Cleanup(f.saveLogs)
	return f
}

func (f *fixture) readLog(node *devcluster.Process) []byte {
	content, err := os.ReadFile(node.LogPath)
	require.NoError(f.t, err)
	return content
}

func (f *fixture) saveLogs() {
	if *logDirectory == "" {
		return
	}
	directory := filepath.Join(*logDirectory, f.t.Name())
	require.NoError(f.t, os.MkdirAll(directory, 0o700))
	for _, node := range f.Cluster.Nodes {
		require.NoError(f.t, os.WriteFile(filepath.Join(directory, node.ID+".log"), f.readLog(node), 0o600))
	}
}

// logFigure prints a line that starts with RESULT, so that a run's figures can be filtered from its logs.
func (f *fixture) logFigure(format string, arguments ...any) {
	fmt.Fprintf(f.t.Output(), "RESULT "+format+"\n", arguments...)
}

// checkFigure prints a figure, and fails the test unless isMet.
func (f *fixture) checkFigure(isMet bool, format string, arguments ...any) {
	if !isMet {
		f.t.Fail()
		format = "FAILED " + format
	}
	f.logFigure(format, arguments...)
}

func (f *fixture) checkBelow(name string, value, limit float64) {
	f.checkFigure(value < limit, "%s: %.2f (below %g)", name, value, limit)
}

func (f *fixture) checkAtLeast(name string, value, limit float64) {
	f.checkFigure(value >= limit, "%s: %.2f (at least %g)", name, value, limit)
}

// checkCall runs call, which must succeed within timeout.
func (f *fixture) checkCall(name string, timeout time.Duration, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	startTime := time.Now()
	err := call(ctx)
	f.checkFigure(err == nil, "%s: %.2f s (below %g), error %v", name, time.Since(startTime).Seconds(), timeout.Seconds(), err)
}

func (f *fixture) listFencingEvents() (events [][]byte) {
	for _, node := range f.Cluster.Nodes {
		events = append(events, fencingPattern.FindAll(f.readLog(node)[f.logOffsets[node]:], -1)...)
		if !node.IsRunning() {
			events = append(events, []byte(node.ID+" exited"))
		}
	}
	return events
}

func (f *fixture) checkNoNodeFenced() {
	events := f.listFencingEvents()
	f.checkFigure(len(events) == 0, "fencing events and exits: %d %.400s", len(events), bytes.Join(events, []byte("; ")))
}

// startSampling calls sample at each interval until the returned function is called.
func (f *fixture) startSampling(interval time.Duration, sample func()) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for sample(); contextutil.Sleep(ctx, interval); {
			sample()
		}
	})
	f.t.Cleanup(sampler.Wait)
	return func() { cancel(); sampler.Wait() }
}

// importTenant creates an OLTP tenant with the tables items and events.
func (f *fixture) importTenant(name string, sizeBytes int64, rate float64) workload.Tenant {
	tenant := workload.Tenant{
		Name: name, Class: workload.ClassSteady, Workload: workload.OLTP, SizeBytes: sizeBytes, Seed: rand.Uint64(), Rate: rate,
	}
	path := filepath.Join(f.t.TempDir(), "source.sqlite")
	defer os.Remove(path)
	assert.NoError(f.t, workload.BuildFile(f.t.Context(), tenant, path))
	assert.NoError(f.t, f.AddTenant(f.t.Context(), name, path))
	return tenant
}

// importTenants creates count tenants, named prefix-1 and so on.
func (f *fixture) importTenants(prefix string, count int, sizeBytes int64, rate float64) []workload.Tenant {
	tenants := make([]workload.Tenant, count)
	f.runConcurrently(count, 8, func(index int) {
		tenants[index] = f.importTenant(fmt.Sprintf("%s-%d", prefix, index+1), sizeBytes, rate)
	})
	require.False(f.t, f.t.Failed(), "importing the tenants failed")
	return tenants
}

func (f *fixture) runConcurrently(count, concurrency int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { run(index); return nil })
	}
	_ = group.Wait() // run reports its own failures.
}

func (f *fixture) createToken(tenant string, access adminapi.Access) string {
	token, err := f.Nodes[0].CreateToken(f.t.Context(), tenant, adminapi.TokenRequest{Access: access})
	require.NoError(f.t, err)
	return token.Token
}

// checkExactRestore compares a restore from the store alone with the live database and with the acknowledgements.
func (f *fixture) checkExactRestore(history measure.History) {
	ctx, cancel := context.WithTimeout(f.t.Context(), exportTimeout)
	defer cancel()
	live, restored := xxh3.New(), xxh3.New()
	receipt, err := backoff.Retry(ctx, func() (adminapi.Receipt, error) {
		live.Reset()
		node := f.ChooseNode()
		receipt, err := node.ExportTenant(ctx, history.Tenant, live)
		if err == nil {
			_, err = node.SyncTenant(ctx, history.Tenant)
		}
		return receipt, err
	})
	if !assert.NoError(f.t, err, "export of %s", history.Tenant) {
		return
	}
	path := filepath.Join(f.t.TempDir(), "restored.sqlite")
	defer os.Remove(path)
	_, err = f.RestoreTxid(f.t.Context(), history.Tenant, uint64(receipt.Txid), path)
	if !assert.NoError(f.t, err, "restore of %s", history.Tenant) {
		return
	}
	file, err := os.Open(path)
	assert.NoError(f.t, err)
	defer file.Close()
	_, err = io.Copy(restored, file)
	assert.NoError(f.t, err)
	assert.Equal(f.t, live.Sum128(), restored.Sum128(), "hash of %s at txid %d", history.Tenant, receipt.Txid)
	eventCounts, err := workload.CountEvents(path, history.FirstSequence)
	assert.NoError(f.t, err)
	assert.NoError(f.t, history.CheckEvents(eventCounts, math.MaxUint64))
}

func (f *fixture) checkExactRestores(histories ...measure.History) {
	f.runConcurrently(len(histories), 4, func(index int) { f.checkExactRestore(histories[index]) })
	f.logFigure("restores compared: %d tenants, %d acknowledged commits", len(histories), measure.CountCommits(histories))
}

//go:build linux

package overload_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	memoryLimitBytes = 4_000_000_000
	nodeCoreCount    = 2
	minCoreCount     = 5
)

// coreSets divides the cores on which the test was started. peers runs the other nodes and the emulator.
type coreSets struct{ node, peers, generator []int }

// reserveCores moves this process, which is the load generator, off the cores of the cluster.
var reserveCores = sync.OnceValues(func() (sets coreSets, err error) {
	var allowed, generator unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return sets, err
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if len(cores) < minCoreCount {
		return sets, fmt.Errorf("%d cores are available, expected at least %d", len(cores), minCoreCount)
	}
	peersEnd := nodeCoreCount + (len(cores)-nodeCoreCount)/2
	sets = coreSets{node: cores[:nodeCoreCount], peers: cores[nodeCoreCount:peersEnd], generator: cores[peersEnd:]}
	for _, core := range sets.generator {
		generator.Set(core)
	}
	runtime.GOMAXPROCS(len(sets.generator))
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		err = cmp.Or(err, unix.SchedSetaffinity(thread.PID, &generator))
	}
	return sets, err
})

// readBusySeconds returns the CPU time of all processes on cores.
func readBusySeconds(t *testing.T, cores []int) (seconds float64) {
	filesystem, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	statistics, err := filesystem.Stat()
	require.NoError(t, err)
	for _, core := range cores {
		times := statistics.CPU[int64(core)]
		seconds += times.User + times.Nice + times.System + times.SoftIRQ + times.Steal
	}
	return seconds
}

func formatCores(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

// createMemoryCgroup returns the directory of a new cgroup with memoryLimitBytes and no swap.
func createMemoryCgroup(t *testing.T) string {
	self, err := procfs.Self()
	require.NoError(t, err)
	hierarchies, err := self.Cgroups()
	require.NoError(t, err)
	limit := strconv.Itoa(memoryLimitBytes)
	parent := filepath.Join("/sys/fs/cgroup", hierarchies[len(hierarchies)-1].Path)
	settings := map[string]string{"memory.max": limit, "memory.swap.max": "0"}
	for _, hierarchy := range hierarchies {
		if slices.Contains(hierarchy.Controllers, "memory") { // Only version 1 lists its controllers.
			parent = filepath.Join("/sys/fs/cgroup/memory", hierarchy.Path)
			settings = map[string]string{"memory.limit_in_bytes": limit, "memory.swappiness": "0"}
		}
	}
	directory, err := os.MkdirTemp(cmp.Or(*cgroupParent, parent), "bilberry-overload-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.Remove(directory)) })
	for name, value := range settings {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(value), 0o600),
			"-cgroup-parent must name a cgroup whose children have the memory controller")
	}
	return directory
}

// writeLauncher returns a script that runs binary. The first node gets the limits before it can read them.
func writeLauncher(t *testing.T, binary, cgroup string, cores coreSets, descriptorLimit int) string {
	path := filepath.Join(t.TempDir(), "bilberry")
	script := fmt.Sprintf(`#!/bin/sh -e
case "$*" in
node*/node-1/config.yaml)
	echo $$ >'%s/cgroup.procs'
	ulimit -n %d
	exec taskset -c %s '%s' "$@" ;;
esac
exec taskset -c %s '%[4]s' "$@"
`, cgroup, descriptorLimit, formatCores(cores.node), binary, formatCores(cores.peers))
	require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

// mountDisk makes directory a tmpfs of sizeBytes. Its content counts towards the memory limit of its writer.
func mountDisk(t *testing.T, directory string, sizeBytes int64) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", sizeBytes)))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
}

func readFreeBytes(t *testing.T, directory string) int64 {
	var statistics unix.Statfs_t
	assert.NoError(t, unix.Statfs(directory, &statistics))
	return int64(statistics.Bavail * uint64(statistics.Bsize))
}

package devcluster_test

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func getLastArgument(command []string) string { return command[len(command)-1] }

func TestDevCommandPublishesAndStopsItsChildren(t *testing.T) {
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "dev", "--port", "0", "--store-profile", "none")
	command.Dir, command.Stderr = t.TempDir(), os.Stderr
	require.NoError(t, command.Start())
	directory := filepath.Join(command.Dir, devcluster.DefaultDirectory)
	var info devcluster.Info
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var err error
		info, err = devcluster.ReadInfo(directory)
		assert.NoError(t, err)
	}, time.Minute, 10*time.Millisecond)
	require.Len(t, info.Nodes, 3)

	children := []devcluster.ProcessInfo{info.Store.ProcessInfo, info.Nodes[0].ProcessInfo, info.Nodes[2].ProcessInfo}
	secretPaths := []string{filepath.Join(directory, "cluster.json")}
	for _, child := range children {
		assert.NoError(t, syscall.Kill(child.PID, 0))
		assert.NotRegexp(t, info.AdminToken+"|"+info.Store.SecretAccessKey, strings.Join(child.Command, " "))
		secretPaths = append(secretPaths, getLastArgument(child.Command))
	}
	for _, path := range secretPaths {
		status, err := os.Stat(path)
		require.NoError(t, err)
		assert.Equal(t, fs.FileMode(0o600), status.Mode(), path)
	}

	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
	for _, child := range children {
		assert.ErrorIs(t, syscall.Kill(child.PID, 0), syscall.ESRCH)
	}
	_, err := devcluster.ReadInfo(directory)
	assert.ErrorIs(t, err, fs.ErrNotExist)
}

func TestReopenedClusterKeepsItsConfiguration(t *testing.T) {
	first := clustertest.Start(t, devcluster.Options{NodeCount: 1, StoreShardCount: 2, Settings: map[string]string{"retention": "5h"}})
	_, err := devcluster.Start(t.Context(), devcluster.Options{Binary: clustertest.BuildBinary(t), Directory: first.Directory})
	require.ErrorContains(t, err, "already running")
	require.NoError(t, first.Stop())

	second := clustertest.Start(t, devcluster.Options{Directory: first.Directory})
	require.Len(t, second.Nodes, 1)
	assert.Equal(t, first.Info.AdminToken, second.Info.AdminToken)
	assert.Equal(t, first.Info.Store.URL, second.Info.Store.URL)
	assert.Equal(t, first.Nodes[0].URL, second.Nodes[0].URL)
	settings, err := config.Load(getLastArgument(second.Nodes[0].Command), nil)
	require.NoError(t, err)
	assert.Equal(t, 5*time.Hour, settings.Retention)
	assert.Zero(t, settings.LogReplicas)
}

func TestProcessControlsWithAnExternalStore(t *testing.T) {
	external := emulatortest.Start(t, emulator.ProfileNone, 1)
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, StoreURL: external.URL, StoreCredentials: emulatortest.Credentials})
	assert.Empty(t, cluster.Stores)
	assert.Contains(t, external.ReadStats(t).Clients, "node-1")

	node, diskCopy := cluster.FindNode("node-1"), t.TempDir()
	markerPath := filepath.Join(node.DataDir, "marker")
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	require.NoError(t, node.Pause())
	require.ErrorContains(t, node.EraseDisk(), "is running")
	require.NoError(t, node.Resume())
	require.NoError(t, node.WaitReady(t.Context()))
	require.NoError(t, node.Kill())
	require.ErrorContains(t, node.WaitReady(t.Context()), "node-1 exited")
	require.NoError(t, node.CopyDisk(diskCopy))
	require.NoError(t, node.EraseDisk())
	assert.NoFileExists(t, markerPath)
	require.NoError(t, node.RestoreDisk(diskCopy))
	assert.FileExists(t, markerPath)
	require.NoError(t, node.Restart(t.Context()))
}

func TestKilledEmulatorKeepsEveryConfirmedObject(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	info := cluster.Info.Store
	store, err := objectstore.Open(t.Context(), info.URL, objectstore.Options{AccessKeyID: info.AccessKeyID, SecretAccessKey: info.SecretAccessKey})
	require.NoError(t, err)
	var objectCount atomic.Int64
	var isFinished atomic.Bool
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for !isFinished.Load() {
				key := fmt.Sprint("test/", objectCount.Add(1)-1)
				_, err := store.Put(t.Context(), key, []byte(key), objectstore.PutOptions{IfAbsent: true})
				assert.NoError(t, err)
			}
		})
	}
	for range 5 {
		expectedCount := objectCount.Load() + 50
		assert.Eventually(t, func() bool { return objectCount.Load() > expectedCount }, time.Minute, time.Millisecond)
		assert.NoError(t, cluster.Stores[0].Restart(t.Context()))
	}
	isFinished.Store(true)
	writers.Wait()
	for index := range objectCount.Load() {
		object, err := store.Get(t.Context(), fmt.Sprint("test/", index))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("test/", index), string(object.Data))
	}
}

func TestInvalidOptionsCreateNoCluster(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for expected, options := range map[string]devcluster.Options{
		"node count is -1":     {NodeCount: -1},
		"store profile":        {StoreProfile: "fast"},
		"store URL":            {StoreURL: "/directory"},
		"unknown key":          {Settings: map[string]string{"retension": "1h"}},
		"log_replicas is 7":    {Settings: map[string]string{"log_replicas": "7"}},
		"cannot be overridden": {Settings: map[string]string{"data_dir": "shared"}},
		"is not available":     {Port: listener.Addr().(*net.TCPAddr).Port},
	} {
		options.Binary, options.Directory = "absent", t.TempDir()
		_, err := devcluster.Start(t.Context(), options)
		assert.ErrorContains(t, err, expected)
		assert.False(t, devcluster.Exists(options.Directory))
	}
}

func TestAnotherProcessCannotTakeThePortOfAKilledNode(t *testing.T) {
	node := clustertest.Start(t, devcluster.Options{NodeCount: 1}).Nodes[0]
	require.NoError(t, node.Kill())
	nodeURL, err := url.Parse(node.URL)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, node.Command[0], "dev", "--nodes", "1", "--dir", t.TempDir(), "--port", nodeURL.Port()).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "port "+nodeURL.Port()+" is not available")
	require.NoError(t, node.Restart(t.Context()))
}

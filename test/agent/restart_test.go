package agent_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// faultyFS fails the syncs or the writes of spool segments.
type faultyFS struct {
	vfs.FS
	failsSync, failsWrite atomic.Bool
	failureCount          atomic.Int64
}

type faultyFile struct {
	vfs.File
	files *faultyFS
}

func (f *faultyFS) OpenFile(path string, flag int) (vfs.File, error) {
	file, err := f.FS.OpenFile(path, flag)
	if err != nil || !strings.HasSuffix(path, ".spool") {
		return file, err
	}
	return faultyFile{file, f}, nil
}

func (f faultyFile) SyncData() error {
	if f.files.failsSync.Load() {
		f.files.failureCount.Add(1)
		return syscall.EIO
	}
	return f.File.SyncData()
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.files.failsWrite.Load() {
		f.files.failureCount.Add(1)
		size, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return size, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

// runAgent runs an agent in the test's process until the test ends or stop is called.
func (f *fixture) runAgent(options agent.Options) (stop func()) {
	if options.Nodes == nil {
		options.Nodes = []agent.Node{f.admin}
	}
	options.SpoolDirectory, options.Logger = f.spoolDirectory, slog.New(slog.NewTextHandler(f.t.Output(), nil))
	running, err := agent.New(options)
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		defer close(result)
		result <- errors.Join(running.FollowDirectory(ctx, agent.Directory{Path: f.directory, Pattern: "*.db"}), running.Close())
	}()
	stop = func() {
		cancel()
		require.NoError(f.t, <-result)
	}
	f.t.Cleanup(stop)
	return stop
}

func (d *database) readSalt() string {
	file, err := os.Open(d.path + "-wal")
	require.NoError(d.t, err)
	defer file.Close()
	var salt [8]byte
	_, err = file.ReadAt(salt[:], 16)
	require.NoError(d.t, err)
	return string(salt[:])
}

func TestRestartWaitsForSpoolSync(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f, files := startFixture(t, 1), &faultyFS{FS: vfs.OS}
		d := f.createDatabase("shop", program, 4096)
		f.runAgent(agent.Options{FS: files})
		d.waitForBackup()
		// A published commit needs no sync.
		f.setStoreDown(true)
		for _, fault := range []*atomic.Bool{&files.failsSync, &files.failsWrite} {
			d.commit(increment)
			salt := d.readSalt()
			fault.Store(true)
			for _, size := range []string{"10", "3000000", "10", "10"} {
				d.commit("REPLACE INTO items VALUES (1, randomblob(" + size + "))")
				failureCount := files.failureCount.Load()
				f.waitUntil(func() error {
					// The agent does not hold the checkpoint back, only the restart.
					result := strings.Split(d.writer.Run("PRAGMA wal_checkpoint")[0], "|")
					if result[1] != result[2] || files.failureCount.Load() < failureCount+2 {
						return errors.New("the agent has not tried to sync its spool")
					}
					return nil
				})
				require.Equal(t, salt, d.readSalt())
			}
			fault.Store(false)
			require.Equal(t, []string{"0|0|0"}, d.writer.Run("PRAGMA wal_checkpoint(TRUNCATE)"))
		}
		f.setStoreDown(false)
		d.requireEveryCommit()
	})
}

package agent_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func TestOverwriteBesideACheckpointIsUncaptured(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f := startFixture(t, 1)
		d := f.createDatabase("shop", program, 4096)
		agent := f.startAgent()
		d.waitForBackup()
		earlierPath := filepath.Join(t.TempDir(), "earlier.db")
		for index, interruption := range []struct{ begin, end func() }{
			{agent.pause, func() { agent.signal(syscall.SIGCONT) }},
			{agent.kill, agent.start},
		} {
			d.commit("REPLACE INTO items VALUES (1, 'earlier"+strconv.Itoa(index)+"')", "PRAGMA wal_checkpoint(TRUNCATE)")
			require.NoError(t, exec.CommandContext(t.Context(), "cp", d.path, earlierPath).Run())
			d.commit("UPDATE items SET value = 'the last'")
			previousCount := len(d.waitForBackup().Uncaptured)

			// A reader keeps the WAL from restarting, so the next commit follows the agent's cursor.
			reader := stocksqlite.Open(t, program, d.path, "BEGIN", "SELECT * FROM counter")
			d.waitForLock()
			interruption.begin()
			d.writer.Run("PRAGMA wal_checkpoint")
			require.NoError(t, exec.CommandContext(t.Context(), "cp", earlierPath, d.path).Run())
			overwriteTime := time.Now()
			d.writer.Run(increment)
			// With every frame checkpointed, a new connection reads the database file alone.
			reader.Close()
			d.writer.Run("PRAGMA wal_checkpoint")
			hash := stocksqlite.Open(t, stocksqlite.Python, d.path).HashDatabase()
			d.records = append(d.records, record{hash, overwriteTime, time.Now()})
			d.writer.Run("PRAGMA shrink_memory")
			interruption.end()
			d.requireUncaptured(previousCount, overwriteTime)
		}
		d.checkHistory()
	})
}

// No event announces a store to a mapping. The application's next commit to that page shows it.
func TestChangeThatBypassesTheWALIsUncapturedSinceTheLastScan(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit("INSERT INTO items VALUES (1, 'the original text')", "PRAGMA wal_checkpoint(TRUNCATE)")
	file, err := os.OpenFile(d.path, os.O_RDWR, 0)
	require.NoError(t, err)
	image, err := os.ReadFile(d.path)
	require.NoError(t, err)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, len(image), syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(syscall.Munmap(mapping), file.Close())) }()
	agent := f.startAgent()
	d.waitForBackup()

	copy(mapping[strings.Index(string(image), "original"):], "modified")
	changeTime := time.Now()
	d.writer.Run(increment)
	d.waitForBackupTime(time.Now())
	d.commit("PRAGMA shrink_memory", "INSERT INTO items VALUES (2, 'more')")
	agent.waitForLog("was changed without a commit")
	d.requireUncaptured(0, changeTime)
	period := d.waitForBackup().Uncaptured[0]
	require.Equal(t, []chain.Txid{0, 2}, []chain.Txid{period.FromTxid, period.ToTxid})
}

func TestConnectionWithoutAStatementIsNoOverwrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit("INSERT INTO items VALUES (1, randomblob(3000000))", "PRAGMA wal_checkpoint(TRUNCATE)")
	agent := f.startAgent()
	d.commit(increment)
	d.waitForBackup()
	d.waitForLock()
	agent.pause()
	unused := stocksqlite.Open(t, stocksqlite.Python, d.path, "SELECT 1")
	d.commit(increment, "PRAGMA wal_checkpoint")
	unused.Close()
	d.commit(increment)
	agent.signal(syscall.SIGCONT)
	require.Empty(t, d.waitForBackup().Uncaptured)
	d.checkHistory()
}

func TestInterleavedShortConnectionsAreNoOverwrite(t *testing.T) {
	t.Parallel()
	const writerCount, commitCount = 4, 1000
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	f.startAgent()
	d.waitForBackup()
	var writers errgroup.Group
	for range writerCount {
		writer := stocksqlite.Open(t, stocksqlite.Python, d.path)
		writers.Go(func() error {
			_, err := writer.Try(slices.Repeat([]string{".run-and-close REPLACE INTO items VALUES (1, randomblob(20000))"}, commitCount)...)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	d.commit(increment)
	status := d.waitForBackup()
	require.Empty(t, status.Uncaptured)
	require.EqualValues(t, writerCount*commitCount+1, status.BackupTxid)
}

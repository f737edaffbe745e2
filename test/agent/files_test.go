package agent_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestFilesComeAndGo(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	agent := f.startAgent()
	agent.waitForMetric(`files{state="following"}`, 0)
	var databases []*database
	for index := range 20 {
		databases = append(databases, f.createDatabase(fmt.Sprint("shop.", index), stocksqlite.Shell, 4096))
	}
	for _, d := range databases {
		d.waitForBackup()
	}
	agent.waitForMetric(`files{state="following"}`, 20)

	// The last commits of a removed file are still published.
	removed := databases[0]
	previous := removed.waitForBackup()
	f.setStoreDown(true)
	removed.commit(increment)
	removed.writer.Close()
	require.NoError(t, os.Remove(removed.path))
	f.setStoreDown(false)
	require.Equal(t, previous.BackupTxid+1, removed.waitForBackup().BackupTxid)
	agent.waitForLog("the file was removed", "tenant=shop.0 ")
	agent.waitForMetric(`files{state="following"}`, 19)
	f.waitUntil(func() error {
		if _, err := os.Stat(filepath.Join(f.spoolDirectory, removed.name)); err == nil {
			return errors.New("the spool of the removed file remains")
		}
		return nil
	})

	removed.open(stocksqlite.ListSetup(4096)...)
	removed.commit("UPDATE counter SET value = 77")
	status := removed.waitForBackup()
	require.Equal(t, previous.ID, status.ID)
	require.NotEmpty(t, status.Uncaptured)

	// A deleted tenant is not created again.
	deleted := databases[1]
	_, err := f.admin.DeleteTenant(t.Context(), deleted.name)
	require.NoError(t, err)
	deleted.commit(increment)
	agent.waitForLog("tenant=shop.1 ", "to follow the file anew")
	require.Equal(t, []string{"0|0|0"}, deleted.writer.Run("PRAGMA wal_checkpoint(TRUNCATE)"))
	_, err = deleted.getStatus()
	require.Error(t, err)
	removed.commit(increment)
	removed.waitForBackup()
	require.NotRegexp(t, `to follow the file anew(?s:.*)backed up again" tenant=shop\.1 `, agent.readLog())
}

func TestBadFilesAreExplainedAndDoNotHarmTheApplication(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f := startFixture(t, 1)
		getPath := func(name string) string { return filepath.Join(f.directory, name) }
		setup := stocksqlite.ListSetup(4096)
		writers := []*stocksqlite.Connection{
			stocksqlite.Open(t, program, getPath("rollback.db"), slices.Concat(setup[:2], setup[3:])...),
			stocksqlite.Open(t, program, getPath("exclusive.db"), append([]string{"PRAGMA locking_mode=EXCLUSIVE"}, setup...)...),
			stocksqlite.Open(t, program, getPath("my shop.db"), setup...),
			stocksqlite.Open(t, program, getPath("hosted.db"), setup...),
		}
		encrypted := make([]byte, 8192)
		_, _ = rand.Read(encrypted)
		_, err := f.admin.CreateTenant(t.Context(), "hosted", adminapi.CreateRequest{})
		require.NoError(t, errors.Join(err, os.WriteFile(getPath("encrypted.db"), encrypted, 0o600),
			os.WriteFile(getPath("empty.db"), nil, 0o600), os.Mkdir(getPath("directory.db"), 0o700)))
		good, resized, locked := f.createDatabase("good", program, 4096), f.createDatabase("resized", program, 4096), f.createDatabase("locked", program, 4096)
		agent := f.startAgent()
		for _, d := range []*database{good, resized, locked} {
			d.waitForBackup()
		}
		resized.writer.Run("PRAGMA journal_mode=DELETE", "PRAGMA page_size=8192", "VACUUM", "PRAGMA journal_mode=WAL")
		locked.writer.Run("PRAGMA locking_mode=EXCLUSIVE", increment, "PRAGMA wal_checkpoint(TRUNCATE)", increment, "PRAGMA wal_checkpoint(TRUNCATE)")

		for name, texts := range map[string][]string{
			"rollback.db":  {"not in WAL mode", "run PRAGMA journal_mode=WAL"},
			"exclusive.db": {"exclusive lock", "remove PRAGMA locking_mode=EXCLUSIVE"},
			"locked.db":    {"exclusive lock", "remove PRAGMA locking_mode=EXCLUSIVE"},
			"my shop.db":   {"is invalid", "rename the file"},
			"hosted.db":    {"exists"},
			"encrypted.db": {"encrypted", "decrypt it"},
			"empty.db":     {"is empty", "PRAGMA journal_mode=WAL"},
			"resized.db":   {"page size has changed from 4096 to 8192", "rename the file"},
		} {
			agent.waitForLog(append(texts, "/"+name)...)
		}
		agent.waitForMetric(`files{state="failed"}`, 8)
		for _, writer := range append(writers, resized.writer, locked.writer) {
			writer.Run("PRAGMA busy_timeout=0", increment)
			require.Equal(t, []string{"ok"}, writer.Run("PRAGMA integrity_check"))
			require.Regexp(t, `^0\|`, writer.Run("PRAGMA busy_timeout=60000", "PRAGMA wal_checkpoint(TRUNCATE)")[1])
		}
		good.commit(increment)
		good.requireEveryCommit()

		// Each remedy takes effect without a restart of the agent.
		writers[0].Close()
		writers[1].Close()
		for _, name := range []string{"rollback", "exclusive"} {
			cured := &database{fixture: f, name: name, path: getPath(name + ".db"), program: program}
			cured.open("PRAGMA journal_mode=WAL")
			cured.waitForBackup()
		}
		locked.writer.Close()
		locked.open()
		resized.commit("PRAGMA journal_mode=DELETE", "PRAGMA page_size=4096", "VACUUM", "PRAGMA journal_mode=WAL")
		for _, d := range []*database{locked, resized} {
			require.NotEmpty(t, d.waitForBackup().Uncaptured)
		}
	})
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	rollback := filepath.Join(f.directory, "rollback.sqlite")
	stocksqlite.Open(t, stocksqlite.Shell, rollback, "CREATE TABLE t (x)").Close()
	agentArguments := []string{"agent", "--directory", f.directory, "--spool-directory", f.spoolDirectory}
	for text, arguments := range map[string][]string{
		"expected a glob":          append(agentArguments, "--pattern", "*/app.db"),
		"expected a positive size": append(agentArguments, "--max-wal-bytes", "1,5GB"),
		"expected refuse_writes":   append(agentArguments, "--on-spool-full", "wait"),
		"is not a directory":       append(agentArguments, "--directory", rollback),
		"not in WAL mode":          {"tenant", "import", "shop", rollback, "--follow"},
		"no such file":             {"tenant", "import", "shop", rollback + ".absent", "--follow"},
		"not standard input":       {"tenant", "import", "shop", "-", "--follow"},
	} {
		refused := f.startProcess(arguments...)
		require.Equal(t, 2, refused.waitForExit(), text)
		require.Contains(t, refused.readLog(), text)
	}
	f.startAgent().waitForMetric("spool_bytes", 0)
	second := f.startProcess(agentArguments...)
	require.Equal(t, 8, second.waitForExit())
	require.Contains(t, second.readLog(), "another agent uses the spool directory")
}

func TestAgentNotifiesTheWatchdogOfSystemd(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	address := "@bilberry-test-" + rand.Text()
	socket, err := net.ListenPacket("unixgram", address)
	require.NoError(t, err)
	defer socket.Close()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "agent", "--directory", f.directory, "--spool-directory", f.spoolDirectory)
	command.Env = []string{"BILBERRY_DEV_DIR=" + f.Directory, "NOTIFY_SOCKET=" + address, "WATCHDOG_USEC=100000"}
	require.NoError(t, errors.Join(command.Start(), socket.SetDeadline(time.Now().Add(waitTimeout))))
	message := make([]byte, 100)
	size, _, err := socket.ReadFrom(message)
	require.NoError(t, errors.Join(err, command.Process.Signal(os.Interrupt), command.Wait()))
	require.Equal(t, "WATCHDOG=1", string(message[:size]))
}

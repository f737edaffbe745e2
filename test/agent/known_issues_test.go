package agent_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// checkEveryCommit returns an error if a commit has no txid of its own, although its period is listed.
func (d *database) checkEveryCommit() error {
	if _, skippedCount := d.checkHistory(); skippedCount > 0 {
		return fmt.Errorf("%d commits have no txid", skippedCount)
	}
	return nil
}

// startPausedAgent returns a database whose WAL has one captured commit, and its paused agent.
func startPausedAgent(t *testing.T, flags ...string) (*database, *process) {
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	agent := f.startAgent(flags...)
	d.waitForBackup()
	require.Equal(t, []string{"0|0|0"}, d.writer.Run("PRAGMA wal_checkpoint(TRUNCATE)"))
	d.commit(increment)
	d.waitForBackup()
	agent.pause()
	return d, agent
}

func TestShortConnectionsKeepTheirTxids(t *testing.T) {
	t.Parallel()
	d, agent := startPausedAgent(t)
	for range 2 {
		d.writer.Close()
		d.open()
		d.commit(increment)
	}
	agent.signal(syscall.SIGCONT)
	knownbug.ExpectFailure(t, "v6", "1 commits have no txid", d.checkEveryCommit())
}

func TestCommitsBesideAConnectionWithoutAStatementKeepTheirTxids(t *testing.T) {
	t.Parallel()
	d, agent := startPausedAgent(t)
	unused := stocksqlite.Open(t, stocksqlite.Python, d.path, "PRAGMA foreign_keys=ON")
	d.commit(increment)
	d.commit(increment, "PRAGMA wal_checkpoint")
	unused.Close()
	for range 3 {
		d.commit(increment)
	}
	agent.signal(syscall.SIGCONT)
	knownbug.ExpectFailure(t, "w504", "^1 commits have no txid", d.checkEveryCommit())
}

func TestPausedAgentDoesNotKeepTheWALFromRestarting(t *testing.T) {
	t.Parallel()
	d, _ := startPausedAgent(t)
	var violation error
	if result := d.writer.Run("PRAGMA busy_timeout=0", "PRAGMA wal_checkpoint(TRUNCATE)")[1]; result != "0|0|0" {
		violation = fmt.Errorf("the checkpoint gives %s", result)
	}
	knownbug.ExpectFailure(t, "v47", `the checkpoint gives 1\|`, violation)
}

func TestPassiveCheckpointCopiesTheFirstCommitOfAWAL(t *testing.T) {
	t.Parallel()
	d, agent := startPausedAgent(t)
	agent.signal(syscall.SIGCONT)
	// The agent blocks checkpoints when it allows the restart that this one waits for.
	require.Equal(t, []string{"0|0|0"}, d.writer.Run("PRAGMA wal_checkpoint(TRUNCATE)"))
	agent.pause()
	var violation error
	if result := d.writer.Run(increment, "PRAGMA wal_checkpoint")[0]; result != "0|1|1" {
		violation = fmt.Errorf("the checkpoint gives %s", result)
	}
	knownbug.ExpectFailure(t, "w907", `the checkpoint gives 0\|1\|0`, violation)
}

func TestWriterThatNeverPausesMeetsNoWriteLock(t *testing.T) {
	t.Parallel()
	d, agent := startPausedAgent(t, "--write-lock-wal-bytes", "1")
	// Each checkpoint is followed by a commit before the agent can allow a restart.
	for range 2 {
		d.commit("PRAGMA wal_checkpoint", increment)
		agent.signal(syscall.SIGCONT)
		d.waitForBackup()
		agent.pause()
	}
	agent.signal(syscall.SIGCONT)
	count, err := agent.readMetric("write_locks_total")
	require.NoError(t, err)
	if count > 0 {
		err = errors.New("the agent has taken the write lock, which fails a deferred transaction")
	}
	knownbug.ExpectFailure(t, "w906", "has taken the write lock", err)
}

func (d *database) checkUserCount(where string, expected int) error {
	result, err := d.admin.ExecuteSQL(d.t.Context(), d.name, "SELECT count(*) FROM users WHERE "+where)
	require.NoError(d.t, err)
	if actual := fmt.Sprint(result.Rows[0][0]); actual != fmt.Sprint(expected) {
		return fmt.Errorf("the query finds %s of %d rows", actual, expected)
	}
	return nil
}

func TestQueryFindsEveryRowThroughAnIndexOfAReplacedBinaryCollation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit("CREATE TABLE users (name TEXT COLLATE NOCASE UNIQUE)", "INSERT INTO users VALUES ('a'), ('B'), ('c'), ('D')",
		"PRAGMA writable_schema=ON", "UPDATE sqlite_schema SET sql = replace(sql, 'NOCASE', 'BINARY')")
	f.startAgent()
	d.waitForBackup()
	knownbug.ExpectFailure(t, "v19", `finds \d of 4 rows`, d.checkUserCount("name IN ('a', 'B', 'c', 'D')", 4))
}

func TestCutoverChecksRowsThatFollowItsChecks(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	// The connection keeps the former definition, as if it had its own NOCASE.
	d.commit("CREATE TABLE users (name TEXT COLLATE BINARY UNIQUE)")
	d.replaceDefinitions()
	node := &steppedNode{Node: f.admin, beforeFence: newBreakpoint(t), afterFence: newBreakpoint(t)}
	f.runAgent(agent.Options{Nodes: []agent.Node{node}})
	d.waitForBackup()
	cutover := f.startProcess("tenant", "cutover", "shop", "--force")
	node.beforeFence.runWhenReached(t, func() { d.commit("INSERT INTO users VALUES ('a'), ('B'), ('c'), ('D')") })
	node.afterFence.runWhenReached(t, func() {})
	var violation error
	if cutover.waitForExit() == 0 {
		violation = d.checkUserCount("name IN ('a', 'B', 'c', 'D')", 4)
	}
	knownbug.ExpectFailure(t, "v20", `finds \d of 4 rows`, violation)
}

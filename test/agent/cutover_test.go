package agent_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func (d *database) isFileWritable() bool {
	probe := stocksqlite.Open(d.t, stocksqlite.Python, d.path, "PRAGMA busy_timeout=60000")
	defer probe.Close()
	_, err := probe.Try("BEGIN IMMEDIATE", "ROLLBACK")
	if err == nil {
		_, err = probe.Try("BEGIN", increment, "ROLLBACK")
	}
	if err != nil {
		require.ErrorContains(d.t, err, "readonly")
	}
	return err == nil
}

func (d *database) isTenantWritable() bool {
	_, err := d.admin.ExecuteSQL(d.t.Context(), d.name, "INSERT INTO items (value) VALUES ('hosted')")
	return err == nil
}

func TestImportFollowsAndCutsOverUnderWrites(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f, random := startFixture(t, 3), newRandom(t)
		d := f.createDatabase("shop", program, 4096)
		follow := f.startProcess("tenant", "import", "shop", d.path, "--follow")
		d.waitForBackup()
		d.commitRandomly(random, 20, false)
		follow.kill()
		follow.start()
		_, err := f.admin.CutOverTenant(t.Context(), "shop", adminapi.CutoverRequest{DryRun: true})
		require.NoError(t, err)
		require.True(t, d.isFileWritable())
		require.False(t, d.isTenantWritable())

		count, err := strconv.Atoi(d.writer.Run("SELECT value FROM counter")[0])
		require.NoError(t, err)
		cutover := f.startProcess("tenant", "cutover", "shop", "--force")
		for ; ; count++ {
			if _, err = d.writer.Try(increment); err != nil {
				break
			}
		}
		require.ErrorContains(t, err, "readonly")
		require.Zero(t, cutover.waitForExit())
		require.Zero(t, follow.waitForExit())
		t.Log(cutover.readLog())
		result, err := f.admin.ExecuteSQL(t.Context(), "shop", "SELECT value FROM counter")
		require.NoError(t, err)
		require.EqualValues(t, count, result.Rows[0][0], "the tenant has every acknowledged commit")
		require.True(t, d.isTenantWritable())
		require.Equal(t, []string{strconv.Itoa(count), "ok"}, d.writer.Run("SELECT value FROM counter", "PRAGMA integrity_check"))
		d.writer.Kill()
		require.False(t, d.isFileWritable())

		// Neither an agent nor a second import takes the read-only file for a new one.
		f.startAgent().waitForMetric(`files{state="cut_over"}`, 1)
		other := f.startProcess("tenant", "import", "other", d.path, "--follow")
		require.Equal(t, 2, other.waitForExit())
		require.False(t, d.isFileWritable())
	})
}

// interruptedNode fails reports of a fence, and uploads beyond a limit.
type interruptedNode struct {
	agent.Node
	fenceReportCount             atomic.Int64
	stagedCount, stagedPageLimit atomic.Int64
}

var errInterrupted = failure.Errorf(failure.Unavailable, "the test has interrupted the call")

func (n *interruptedNode) ReportCutover(ctx context.Context, report sourceapi.CutoverReport) (sourceapi.State, error) {
	if report.Cutover.Step == sourceapi.StepFence {
		n.fenceReportCount.Add(1)
		return sourceapi.State{}, errInterrupted
	}
	return n.Node.ReportCutover(ctx, report)
}

func (n *interruptedNode) StagePages(ctx context.Context, pages sourceapi.StagedPages) error {
	if limit := n.stagedPageLimit.Load(); limit > 0 && n.stagedCount.Load() >= limit {
		return errInterrupted
	}
	err := n.Node.StagePages(ctx, pages)
	if err == nil {
		n.stagedCount.Add(int64(len(pages.Pages)))
	}
	return err
}

func (f *fixture) waitForCount(count *atomic.Int64, minimum int64) {
	f.t.Helper()
	f.waitUntil(func() error {
		if actual := count.Load(); actual < minimum {
			return fmt.Errorf("the count is %d, expected at least %d", actual, minimum)
		}
		return nil
	})
}

func TestAgentThatEndsAfterTheFenceFinishesOrAborts(t *testing.T) {
	t.Parallel()
	for _, isAborted := range []bool{false, true} {
		for _, isClosed := range []bool{false, true} {
			t.Run(fmt.Sprintf("aborted=%t,closed=%t", isAborted, isClosed), func(t *testing.T) {
				t.Parallel()
				f := startFixture(t, 1)
				d := f.createDatabase("shop", stocksqlite.Python, 4096)
				node := &interruptedNode{Node: f.admin}
				stop := f.runAgent(agent.Options{Nodes: []agent.Node{node}})
				d.commit(increment)
				if d.waitForBackup(); isClosed {
					d.writer.Close()
				}
				cutover := f.startProcess("tenant", "cutover", "shop", "--force")
				f.waitForCount(&node.fenceReportCount, 1)
				stop()
				cutover.kill()
				require.False(t, d.isFileWritable())
				require.False(t, d.isTenantWritable())

				arguments := []string{"tenant", "cutover", "shop", "--force"}
				if isAborted {
					arguments[3] = "--abort"
					require.Zero(t, f.startProcess(arguments...).waitForExit())
				}
				f.runAgent(agent.Options{})
				f.waitUntil(func() error {
					if repeated := f.startProcess(arguments...); repeated.waitForExit() != 0 || d.isFileWritable() != isAborted {
						return fmt.Errorf("the attempt has not ended: %s", repeated.readLog())
					}
					return nil
				})
				require.Equal(t, !isAborted, d.isTenantWritable())
				if isAborted {
					d.open()
					d.commit(increment)
					d.checkHistory()
				}
			})
		}
	}
}

func TestCopyResumesUnderWrites(t *testing.T) {
	t.Parallel()
	for _, losesSpool := range []bool{false, true} {
		t.Run(fmt.Sprint("losesSpool=", losesSpool), func(t *testing.T) {
			t.Parallel()
			const pageCount = 16_000
			f, random := startFixture(t, 1), newRandom(t)
			d := f.createDatabase("shop", stocksqlite.Python, 4096)
			d.commit("CREATE TABLE bulk AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT " +
				strconv.Itoa(pageCount) + ") SELECT randomblob(3000) AS value FROM n")
			node := &interruptedNode{Node: f.admin}
			node.stagedPageLimit.Store(pageCount / 3)
			stop := f.runAgent(agent.Options{Nodes: []agent.Node{node}})
			f.waitForCount(&node.stagedCount, pageCount/3)
			if stop(); losesSpool {
				require.NoError(t, os.RemoveAll(filepath.Join(f.spoolDirectory, "shop")))
			}
			node.stagedPageLimit.Store(0)
			f.runAgent(agent.Options{Nodes: []agent.Node{node}})
			// Without a checkpoint the agent would read each changed page from the WAL.
			d.writer.Run("PRAGMA wal_autocheckpoint=10", "PRAGMA synchronous=OFF")
			f.waitUntil(func() error {
				d.writer.Run(fmt.Sprintf("UPDATE bulk SET value = randomblob(3000) WHERE rowid = %d", 1+random.IntN(pageCount)))
				_, err := d.getStatus()
				return err
			})
			d.commit(increment)
			d.waitForBackup()
			require.Less(t, node.stagedCount.Load(), int64(pageCount*5/4), "pages were uploaded twice")

			// One transaction then rewrites more than a request or a spool segment holds.
			d.commit("UPDATE bulk SET value = randomblob(2000)")
			d.commit("VACUUM")
			status := d.waitForBackup()
			hash, err := d.restoreHash(status.BackupTxid - 1)
			require.NoError(t, err)
			require.Equal(t, d.records[len(d.records)-2].hash, hash)
			require.Empty(t, status.Uncaptured)
		})
	}
}

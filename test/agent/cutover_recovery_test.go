package agent_test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func TestCutoverFinishesOrAbortsAfterALostSpool(t *testing.T) {
	t.Parallel()
	for _, isAborted := range []bool{false, true} {
		for _, isClosed := range []bool{false, true} {
			t.Run(fmt.Sprintf("aborted=%t,closed=%t", isAborted, isClosed), func(t *testing.T) {
				t.Parallel()
				f := startFixture(t, 1)
				d := f.createDatabase("shop", stocksqlite.Python, 4096)
				node := &interruptedNode{Node: f.admin}
				stop := f.runAgent(agent.Options{Nodes: []agent.Node{node}})
				if d.waitForBackup(); isClosed {
					d.writer.Close()
				}
				cutover := f.startProcess("tenant", "cutover", "shop", "--force")
				f.waitForCount(&node.fenceReportCount, 1)
				stop()
				cutover.kill()
				require.NoError(t, os.RemoveAll(f.spoolDirectory))
				require.False(t, d.isFileWritable())

				request := adminapi.CutoverRequest{Abort: isAborted}
				if isAborted {
					_, err := f.admin.CutOverTenant(t.Context(), "shop", request)
					require.NoError(t, err)
				}
				f.startAgent()
				f.waitUntil(func() error {
					_, err := f.admin.CutOverTenant(t.Context(), "shop", request)
					if err == nil && d.isFileWritable() != isAborted {
						return errors.New("the attempt has not ended")
					}
					return err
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

func TestCutoverEndsBesideAConnectionForEachCommit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit("INSERT INTO items (value) VALUES (zeroblob(50000000))")
	f.startAgent()
	d.waitForBackup()
	d.writer.Close()

	// A dry run leaves no lock that disables the checkpoint of the last close.
	d.open()
	_, err := f.admin.CutOverTenant(t.Context(), "shop", adminapi.CutoverRequest{DryRun: true})
	require.NoError(t, err)
	f.waitUntil(func() error {
		d.writer.Close()
		if _, err := os.Stat(d.path + "-wal"); err != nil {
			return nil
		}
		d.open()
		return errors.New("the WAL outlives the last close")
	})

	writer := stocksqlite.Open(t, stocksqlite.Python, d.path)
	cutover := f.startProcess("tenant", "cutover", "shop", "--force")
	count := 0
	f.waitUntil(func() error {
		for range 100 {
			if _, err = writer.Try(".run-and-close " + increment); err != nil {
				return nil
			}
			count++
		}
		return errors.New("the file is still writable")
	})
	require.ErrorContains(t, err, "readonly")
	require.Zero(t, cutover.waitForExit())
	result, err := f.admin.ExecuteSQL(t.Context(), "shop", "SELECT value FROM counter")
	require.NoError(t, err)
	require.EqualValues(t, count, result.Rows[0][0], "the tenant has every acknowledged commit")
	require.Equal(t, []string{strconv.Itoa(count), "ok"}, writer.Run("SELECT value FROM counter", "PRAGMA integrity_check"))
}

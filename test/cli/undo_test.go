package cli_test

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// TestTutorial runs the commands of the tutorial. A text block has lines of the output of the command before it.
func TestTutorial(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	clustertest.Start(t, devcluster.Options{Directory: s.getPath(devcluster.DefaultDirectory)})
	tutorial, err := os.ReadFile("../../docs/use/tutorial.md")
	require.NoError(t, err)
	timePattern, argumentPattern := regexp.MustCompile(`\d{4}-\S+Z`), regexp.MustCompile(`"([^"]*)"|(\S+)`)
	var output string
	comparedLineCount := 0
	for _, block := range regexp.MustCompile("(?s)```(sh|text)\n(.*?)\n```").FindAllStringSubmatch(string(tutorial), -1) {
		for line := range strings.SplitSeq(block[2], "\n") {
			if block[1] == "text" {
				require.Contains(t, timePattern.ReplaceAllString(output, "TIME"), timePattern.ReplaceAllString(line, "TIME")+"\n")
				comparedLineCount++
			} else if command, isCommand := strings.CutPrefix(line, "./bilberry "); isCommand && command != "dev" {
				var arguments []string
				for _, match := range argumentPattern.FindAllStringSubmatch(command, -1) {
					arguments = append(arguments, match[1]+match[2])
				}
				output = s.run(arguments...)
			}
		}
	}
	require.Greater(t, comparedLineCount, 10)
}

func TestRevertAndRestoreTable(t *testing.T) {
	s, _ := startShop(t)
	s.run("sql", "shop", "INSERT INTO orders VALUES ('milk'); UPDATE orders SET item = 'bad'; UPDATE orders SET item = 'good' WHERE rowid = 2")
	revert := func(arguments ...string) []string { return append([]string{"tenant", "revert", "shop"}, arguments...) }
	s.requireFailure(8, `{"rowid":2}  update     changed   5`, revert("--txid", "4")...)
	s.requireFailure(8, `"conflict_count":1,"conflicts":[{"table":"orders"`, revert("--txid", "4", "--json")...)
	s.requireFailure(8, "only 0 may be skipped", revert("--txid", "4", "--on-conflict", "skip", "--max-conflict-count", "0")...)
	s.requireFailure(2, "and --on-conflict skip", revert("--txid", "4", "--max-conflict-count", "1")...)
	s.requireFailure(8, "undoes only row changes", revert("--txid", "1")...)
	s.requireFailure(4, "its latest commit is txid 5", revert("--txid", "6")...)
	s.requireFailure(3, `no table "absent"`, revert("--txid", "4", "--table", "absent")...)
	s.requireFailure(2, "--table is empty", revert("--txid", "4", "--table", "")...)
	s.requireFailure(2, "expected fail or skip", revert("--txid", "4", "--on-conflict", "overwrite")...)
	s.requireFailure(2, "greater than", revert("--from-txid", "5", "--to-txid", "4")...)
	s.requireFailure(2, "txid", revert()...)

	result := runJSON[adminapi.RevertResult](s, revert("--from-txid", "3", "--to-txid", "5")...)
	require.Equal(t, adminapi.RevertCounts{Updated: 1, Deleted: 1}, result.RevertCounts)
	require.Equal(t, adminapi.UndoOutcome{UndoTxid: 5, Txid: 6}, result.UndoOutcome)
	require.Equal(t, "item\ntea; green\n", s.run("sql", "shop", selectOrders))
	require.Contains(t, s.run(revert("--txid", "6")...), "Undo with: bilberry tenant revert shop --txid 7")
	require.Equal(t, "item\nbad\ngood\n", s.run("sql", "shop", selectOrders))

	restore := func(arguments ...string) []string {
		return append([]string{"tenant", "restore-table", "shop"}, arguments...)
	}
	s.run("tenant", "mark", "shop", "first", "--txid", "2")
	s.requireFailure(8, "exists; pass --replace to drop it, or --new-name", restore("orders", "--mark", "first")...)
	s.requireFailure(2, "replace needs a txid", restore("orders", "--replace")...)
	s.requireFailure(2, "name the table once", restore("--txid", "2")...)
	s.requireFailure(2, "sqlite_", restore("orders", "--txid", "2", "--new-name", "sqlite_x")...)
	require.Contains(t, s.run(restore("orders", "--mark", "first", "--replace", "--dry-run")...), "with 1 row, in place of 2 rows")
	restored := runJSON[adminapi.RestoreTableResult](s, restore("--table", "orders", "--mark", "first", "--replace")...)
	require.Equal(t, adminapi.UndoOutcome{UndoTxid: 7, Txid: 8}, restored.UndoOutcome)
	require.Equal(t, "item\ntea; green\n", s.run("sql", "shop", selectOrders))
}

func TestRepeatedTableReplacementKeepsTheWritesSinceTheFirst(t *testing.T) {
	s, cluster := startShop(t)
	s.run("tenant", "sync", "shop")
	restore := []string{"tenant", "restore-table", "shop", "orders", "--replace", "--timestamp", "0s ago"}
	lossy := startLossyProxy(s, cluster, func(request *http.Request) bool { return request.Method == http.MethodPost })
	_, message := lossy.runWithExitCode(9, restore...)
	repetition := strings.Fields(regexp.MustCompile(`--attempt \S+ --timestamp [^,]+`).FindString(message))
	require.Len(t, repetition, 4)
	s.requireFailure(2, "RFC 3339", slices.Concat(restore, repetition[:2])...)

	first := runJSON[adminapi.RestoreTableResult](s, slices.Concat(restore, repetition)...)
	s.run("sql", "shop", "INSERT INTO orders VALUES ('milk')")
	require.Equal(t, first.UndoOutcome, runJSON[adminapi.RestoreTableResult](s, slices.Concat(restore, repetition)...).UndoOutcome)
	require.EqualValues(t, 3, first.Txid)
	require.Equal(t, "item\ntea; green\nmilk\n", s.run("sql", "shop", selectOrders))
}

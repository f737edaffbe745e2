package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/fleetjob"
)

var fleetNames = []string{"crm-1", "crm-2", "crm-3"}

// startFleet gives each of fleetNames the mark v1 at 1 row, and then 2 more rows in 2 commits.
func startFleet(t *testing.T) (shell, *devcluster.Cluster) {
	s, cluster := startShop(t)
	for _, name := range fleetNames {
		s.run("tenant", "fork", "shop", name)
	}
	require.Contains(t, s.run("fleet", "mark", "v1", "--prefix", "crm-", "--journal", "mark.journal"), "Marked 3 tenants.")
	s.insertFleetRow()
	s.insertFleetRow()
	return s, cluster
}

func (s shell) insertFleetRow() {
	for _, name := range fleetNames {
		s.run("sql", name, "INSERT INTO orders VALUES ('later')")
	}
}

func (s shell) requireOrderCount(expected int, arguments ...string) {
	s.t.Helper()
	arguments = append([]string{"sql", arguments[0], "SELECT 'rows: ' || count(*) || '.' FROM orders"}, arguments[1:]...)
	require.Contains(s.t, s.run(arguments...), fmt.Sprintf("rows: %d.", expected))
}

func (s shell) requireFleetOrderCount(expected int) {
	s.t.Helper()
	for _, name := range fleetNames {
		s.requireOrderCount(expected, name)
	}
}

// startLossyProxy forwards every request to the first node. It drops the response if isDropped returns true.
func startLossyProxy(s shell, cluster *devcluster.Cluster, isDropped func(*http.Request) bool) shell {
	target, err := url.Parse(cluster.Info.Nodes[0].URL)
	require.NoError(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Prefer"), "attempt=") {
			request.Header.Del("Prefer") // The response then follows the change.
		}
		response := httptest.NewRecorder()
		if proxy.ServeHTTP(response, request); isDropped(request) {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Bytes())
	}))
	s.t.Cleanup(server.Close)
	return s.withEnvironment("BILBERRY_URL="+server.URL, "BILBERRY_TOKEN="+cluster.Info.AdminToken)
}

// killAfterFirstChange runs a command, and kills it between its first POST and the reply.
func killAfterFirstChange(s shell, cluster *devcluster.Cluster, arguments ...string) {
	changed, killed := make(chan struct{}), make(chan struct{})
	proxied := startLossyProxy(s, cluster, func(request *http.Request) bool {
		if request.Method == http.MethodPost {
			close(changed)
			<-killed
		}
		return request.Method == http.MethodPost
	})
	command := proxied.newCommand(s.t.Context(), append(arguments, "--concurrency", "1")...)
	require.NoError(s.t, command.Start())
	<-changed
	require.NoError(s.t, command.Process.Kill())
	require.Error(s.t, command.Wait())
	close(killed)
}

func TestFleetMarkDryRunIsRefusedLikeTheCall(t *testing.T) {
	s, cluster := startShop(t)
	admin := client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})
	dryRun := []string{"fleet", "mark", "last", "--all", "--dry-run"}
	require.Contains(t, s.run(dryRun...), "Would mark 1 tenant")
	require.NotContains(t, s.run("tenant", "marks", "shop"), "last")
	for index := range manifest.MaxMarkCount {
		_, err := admin.CreateMark(t.Context(), "shop", adminapi.MarkRequest{Name: fmt.Sprint("v", index)})
		require.NoError(t, err)
	}
	s.requireFailure(8, "which is the limit", dryRun...)
}

func TestMarkCommands(t *testing.T) {
	s, cluster := startShop(t)
	mark := runJSON[adminapi.Mark](s, "tenant", "mark", "shop", "v1", "--expires-in", "30d")
	s.run("sql", "shop", "INSERT INTO orders VALUES ('later')")
	s.requireFailure(8, "already has the mark", "tenant", "mark", "shop", "v1")
	s.requireFailure(2, "mark name", "tenant", "restore", "shop", "--mark", "", "--force")
	s.requireFailure(3, "has no mark", "sql", "shop", "SELECT 1", "--mark", "v2")
	s.requireOrderCount(1, "shop", "--mark", "v1")
	s.requireFailure(2, "discards 1 commit;", "tenant", "restore", "shop", "--mark", "v1")
	require.Contains(t, s.run("tenant", "restore", "shop", "--mark", "v1", "--force"), "Discarded: 1 commit\n")
	s.run("tenant", "mark", "shop", "v2")
	s.requireFailure(2, "pass --force", "tenant", "unmark", "shop", "v2")
	s.run("tenant", "unmark", "shop", "v2", "--force")
	s.run("tenant", "export", "shop", "--mark", "v1", "--output", "export.db")

	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	store := []string{"--store", cluster.Info.Store.URL}
	require.Equal(t, []adminapi.Mark{mark}, runJSON[adminapi.MarkList](s, append([]string{"tenant", "marks", "shop"}, store...)...).Marks)
	s.requireOrderCount(1, append([]string{"shop", "--mark", "v1"}, store...)...)
	s.run(append([]string{"restore", "shop", "--mark", "v1", "--output", "restore.db"}, store...)...)
	require.True(t, bytes.Equal(s.readFile("export.db"), s.readFile("restore.db")))
}

func TestBisectReadsAMarkBeyondRetention(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "mark", "shop", "v1")
	s.run("sql", "shop", "INSERT INTO orders VALUES ('a'); INSERT INTO orders VALUES ('b')")
	s.run("tenant", "sync", "shop")
	s.run("tenant", "set-retention", "shop", "1s", "--force")
	require.Eventually(t, func() bool {
		return runJSON[adminapi.TenantStatus](s, "tenant", "status", "shop").Restorable[0].FromTxid == 4
	}, commandTimeout, 200*time.Millisecond)
	require.Contains(t, s.run("tenant", "bisect", "shop", "SELECT count(*) FROM orders", "--from-mark", "v1"), "one of txids 3 to 4")
}

func TestFleetRestoreAndUndoCountCommitsAndSurviveLostReplies(t *testing.T) {
	s, cluster := startFleet(t)
	s.writeFile("names.txt", []byte("\ufeff"+strings.Join(fleetNames, "\r\n")+"\r\n\r\n"))
	arguments := []string{"fleet", "restore", "--names", "names.txt", "--mark", "v1", "--journal", "restore.journal"}
	s.requireFailure(2, "Would restore 3 tenants. Discarded commits in total: 6.", arguments...)
	require.EqualValues(t, 6, *runJSON[fleetjob.Report](s, append(arguments, "--dry-run")...).DiscardedCommitCount)
	require.NoFileExists(t, s.getPath("restore.journal"))
	s.requireFleetOrderCount(3)

	var postCount atomic.Int64
	lossy := startLossyProxy(s, cluster, func(request *http.Request) bool { return request.Method == http.MethodPost && postCount.Add(1)%2 == 1 })
	require.EqualValues(t, 6, *runJSON[fleetjob.Report](lossy, append(arguments, "--force")...).DiscardedCommitCount)
	s.insertFleetRow()
	require.Contains(t, s.run(append(arguments, "--force")...), "Restored 0 tenants; 3 done earlier.")
	s.requireFailure(8, "other arguments", "fleet", "restore", "--prefix", "shop", "--journal", "restore.journal", "--force")
	s.requireFleetOrderCount(2)

	undo := []string{"fleet", "undo", "--journal", "restore.journal"}
	s.requireFailure(2, "Discarded commits in total: 3.", undo...)
	require.EqualValues(t, 3, *runJSON[fleetjob.Report](lossy, append(undo, "--force")...).DiscardedCommitCount)
	s.requireFleetOrderCount(3)
	require.EqualValues(t, 7, runJSON[adminapi.TenantStatus](s, "tenant", "status", "crm-1").CommitTxid)
	s.requireFailure(8, "has begun", append(arguments, "--force")...)
}

func TestKilledFleetRunsRepeatNoRestore(t *testing.T) {
	s, cluster := startFleet(t)
	killAfterFirstChange(s, cluster, "fleet", "restore", "--prefix", "crm-", "--mark", "v1", "--journal", "first.journal", "--force")
	require.Contains(t, s.run("fleet", "undo", "--journal", "first.journal", "--force"), "Restored 1 tenant; 2 unchanged.")
	s.requireFleetOrderCount(3)

	killAfterFirstChange(s, cluster, "fleet", "restore", "--prefix", "crm-", "--mark", "v1", "--journal", "second.journal", "--force")
	s.run("sql", "crm-1", "INSERT INTO orders VALUES ('after the restore')")
	require.Contains(t, s.run("fleet", "restore", "--journal", "second.journal", "--force"), "Restored 2 tenants; 1 done earlier.")
	s.requireOrderCount(2, "crm-1")

	killAfterFirstChange(s, cluster, "fleet", "undo", "--journal", "second.journal", "--force")
	s.run("sql", "crm-1", "INSERT INTO orders VALUES ('after the undo')")
	require.Contains(t, s.run("fleet", "undo", "--journal", "second.journal", "--force"), "Restored 2 tenants; 1 done earlier.")
	s.requireOrderCount(4, "crm-1")
	s.requireOrderCount(3, "crm-2")
}

func TestResumedFleetRunSparesADeletedTenantAndTheNextHolderOfAName(t *testing.T) {
	s, cluster := startFleet(t)
	killAfterFirstChange(s, cluster, "fleet", "restore", "--prefix", "crm-", "--mark", "v1", "--journal", "restore.journal", "--force")
	for _, name := range fleetNames {
		s.run("tenant", "delete", name, "--force")
	}
	for _, name := range []string{"crm-1", "crm-2", "crm-4"} {
		s.run("tenant", "fork", "shop", name)
		s.run("tenant", "mark", name, "v1")
		s.run("sql", name, "DELETE FROM orders")
	}
	for _, verb := range []string{"restore", "undo"} {
		output, _ := s.runWithExitCode(8, "fleet", verb, "--journal", "restore.journal", "--force", "--json")
		var report fleetjob.Report
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		require.Equal(t, map[fleetjob.State]int{fleetjob.StateFailed: 3}, report.StateCounts)
	}
	for _, name := range []string{"crm-1", "crm-2", "crm-4"} {
		s.requireOrderCount(0, name)
	}
	s.requireFailure(3, "deleted", "tenant", "status", "crm-3")
}

func TestKilledFleetMarkKeepsItsTxidsAndItsUndoSparesOtherMarks(t *testing.T) {
	s, cluster := startFleet(t)
	s.run("tenant", "mark", "crm-3", "v2")
	arguments := []string{"fleet", "mark", "v2", "--prefix", "crm-", "--journal", "v2.journal"}
	killAfterFirstChange(s, cluster, arguments...)
	s.run("sql", "crm-1", "DELETE FROM orders")
	s.run(arguments...)
	s.requireOrderCount(3, "crm-1", "--mark", "v2")
	require.Contains(t, s.run("fleet", "undo", "--journal", "v2.journal", "--force"), "Unmarked 2 tenants; 1 unchanged.")
	require.Len(t, runJSON[adminapi.MarkList](s, "tenant", "marks", "crm-1").Marks, 1)
	require.Len(t, runJSON[adminapi.MarkList](s, "tenant", "marks", "crm-3").Marks, 2)
	s.requireFailure(8, "3 of 4 tenants failed", "fleet", "mark", "v1", "--all")
}

func TestFleetCommandsRefuseBadInputBeforeAnyChange(t *testing.T) {
	s, _ := startFleet(t)
	s.writeFile("names.txt", []byte("crm-1\ncrm-9\n"))
	for expected, arguments := range map[string][]string{
		"--prefix is empty":      {"--prefix", "", "--mark", "v1"},
		"pass --prefix":          {"--mark", "v1"},
		"pass --timestamp":       {"--all"},
		"belongs to one tenant":  {"--all", "--txid", "1"},
		"a time in the past":     {"--all", "--timestamp", "2200-01-01T00:00:00Z"},
		"is not a fleet journal": {"--all", "--mark", "v1", "--journal", "names.txt"},
		"--concurrency is 0":     {"--all", "--mark", "v1", "--concurrency", "0"},
	} {
		s.requireFailure(2, expected, append([]string{"fleet", "restore", "--force"}, arguments...)...)
	}
	s.requireFailure(3, "crm-9", "fleet", "restore", "--names", "names.txt", "--mark", "v1", "--force")
	s.requireFailure(2, "absent or empty", "fleet", "undo", "--journal", "absent.journal", "--force")
	s.requireFleetOrderCount(3)
	entries, err := os.ReadDir(s.directory)
	require.NoError(t, err)
	require.Len(t, entries, 3, "expected the dev directory, names.txt and mark.journal")
}

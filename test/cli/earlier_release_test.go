package cli_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The replies are those of release 0.4.
func TestNodeOfAnEarlierReleaseGivesNoCountAndIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		status, reply := http.StatusOK, `{"name": "shop", "undo_txid": 5, "receipt": {"txid": 2}}`
		if strings.HasSuffix(request.URL.Path, "/commits") {
			status, reply = http.StatusNotFound, `{"code": "not_found", "message": "no route for \"/v1/tenants/shop/commits\""}`
		} else if strings.Contains(string(body), "dry_run") {
			status, reply = http.StatusBadRequest, `{"code": "invalid_request", "message": "invalid request body: unknown field \"dry_run\""}`
		}
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, reply)
	}))
	defer node.Close()
	s := newShell(t).withEnvironment("BILBERRY_URL="+node.URL, "BILBERRY_TOKEN=token")

	restore := []string{"tenant", "restore", "shop", "--txid", "2", "--force"}
	require.Contains(t, s.run(restore...), "Discarded: every later commit")
	require.Nil(t, runJSON[map[string]any](s, restore...)["discarded_commit_count"])
	s.requireFailure(2, "once every node is upgraded", append(restore, "--dry-run")...)
	s.requireFailure(3, "once every node is upgraded", "tenant", "log", "shop")
}

func TestUnknownDiscardedCommitCountIsShownWithItsReason(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reply := `{"name": "shop", "undo_txid": 5, "discarded_commit_count": null, "unknown_count_reason": "no record"}`
		if request.Method == http.MethodGet {
			reply = `{"tenants": [{"name": "shop", "id": "0123456789abcdef0123456789abcdef"}]}`
		}
		_, _ = io.WriteString(writer, reply)
	}))
	defer node.Close()
	s := newShell(t).withEnvironment("BILBERRY_URL="+node.URL, "BILBERRY_TOKEN=token")

	require.Contains(t, s.run("tenant", "restore", "shop", "--txid", "2", "--dry-run"), "their number is unknown: no record")
	fleetRestore := []string{"fleet", "restore", "--all", "--mark", "before", "--dry-run"}
	require.Regexp(t, `(?s)5 +unknown\nshop: no record\n.*in total: unknown`, s.run(fleetRestore...))
	require.Nil(t, runJSON[map[string]any](s, fleetRestore...)["discarded_commit_count"])
}

package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

// testStream keeps its baton after an HTTP error, as the Rust driver does.
type testStream struct {
	t        *testing.T
	entry    *fakeNode
	isCursor bool
	baton    string
}

// executeSQL returns the error code of sql.
func (s *testStream) executeSQL(sql string) failure.Code {
	target, format := "POST /db/shop/v3/pipeline", `{"baton":%q,"requests":[{"type":"execute","stmt":{"sql":%q}},{"type":"get_autocommit"}]}`
	if s.isCursor {
		target, format = "POST /db/shop/v3/cursor", `{"baton":%q,"batch":{"steps":[{"stmt":{"sql":%q}}]}}`
	}
	response, body := s.entry.sendRequest(adminToken, target, fmt.Sprintf(format, s.baton, sql))
	if response.StatusCode != http.StatusOK {
		var refusal struct{ Code failure.Code }
		require.NoError(s.t, json.Unmarshal([]byte(body), &refusal))
		return refusal.Code
	}
	var reply struct {
		Baton   string
		Error   struct{ Code failure.Code }
		Results []struct{ Error struct{ Code failure.Code } }
	}
	for decoder := json.NewDecoder(strings.NewReader(body)); decoder.More(); {
		require.NoError(s.t, decoder.Decode(&reply))
	}
	if s.baton = reply.Baton; s.isCursor {
		return reply.Error.Code
	}
	require.Len(s.t, reply.Results, 2)
	return reply.Results[0].Error.Code
}

func TestWritesOverHTTPNeverJoinATransactionWhoseEndWasRefused(t *testing.T) {
	const insert, expired = "INSERT INTO t VALUES ('later')", "STREAM_EXPIRED"
	for _, testCase := range []struct {
		refused        string
		next           []string
		expectedCodes  []failure.Code
		expectedValues string
	}{
		{"ROLLBACK", []string{insert}, []failure.Code{""}, "later"},
		{"COMMIT", []string{"COMMIT", insert}, []failure.Code{"", ""}, "open,later"},
		{"COMMIT", []string{insert, insert}, []failure.Code{expired, ""}, "later"},
		{"COMMIT", []string{"BEGIN", insert, "COMMIT"}, []failure.Code{"", "", ""}, "later"},
		{"RELEASE s", []string{insert, insert, "RELEASE s"}, []failure.Code{failure.Unavailable, failure.Unavailable, ""}, "open"},
		{insert, []string{insert, "COMMIT"}, []failure.Code{"", ""}, "open,later"},
	} {
		for variant := range 4 {
			nodes := startCluster(t, 2, "max_tenant_requests=1", "transaction_timeout=1h").nodes
			nodes[1].createTenant("shop")
			stream, refusing := &testStream{t: t, entry: nodes[0], isCursor: variant >= 2}, nodes[variant%2].handler.limits.sqlRequests
			executeSQL := func(sql string) failure.Code {
				defer nodes[0].handler.limits.sqlRequests.waitUntilUsed(t, 0)
				defer nodes[1].handler.limits.sqlRequests.waitUntilUsed(t, 0)
				return stream.executeSQL(sql)
			}
			for _, sql := range []string{"CREATE TABLE t (x)", "SAVEPOINT s", "INSERT INTO t VALUES ('open')"} {
				require.Empty(t, executeSQL(sql))
			}
			slot, err := refusing.reserve(scope{name: "shop"}, 1)
			require.NoError(t, err)
			for range 2 {
				require.Equal(t, failure.RateLimited, stream.executeSQL(testCase.refused))
			}
			slot.release()
			nodes[0].handler.limits.sqlRequests.waitUntilUsed(t, 0)
			for index, sql := range testCase.next {
				require.Equal(t, testCase.expectedCodes[index], executeSQL(sql), testCase)
			}
			result, err := nodes[0].admin.ExecuteSQL(t.Context(), "shop", "SELECT group_concat(x) FROM t")
			require.NoError(t, err)
			require.Equal(t, testCase.expectedValues, result.Rows[0][0], testCase)
		}
	}
}

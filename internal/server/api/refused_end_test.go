package api

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

const pipelineFormat = `{"baton":%q,"requests":[{"type":"execute","stmt":{"sql":%q}},{"type":"get_autocommit"}]}`

// testStream keeps its baton after an HTTP error, as the Rust driver does.
type testStream struct {
	t        *testing.T
	entry    *fakeNode
	isCursor bool
	baton    string
	headers  []string
}

// executeSQL returns the error code of sql.
func (s *testStream) executeSQL(sql string) failure.Code {
	target, format := "POST /db/shop/v3/pipeline", pipelineFormat
	if s.isCursor {
		target, format = "POST /db/shop/v3/cursor", `{"baton":%q,"batch":{"steps":[{"stmt":{"sql":%q}}]}}`
	}
	response, body := s.entry.sendRequest(adminToken, target, fmt.Sprintf(format, s.baton, sql), s.headers...)
	return s.readResponse(response.StatusCode, body)
}

func (s *testStream) readResponse(statusCode int, body string) failure.Code {
	if statusCode != http.StatusOK {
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

func TestWritesOverHTTPNeverJoinATransactionWithARefusedRequest(t *testing.T) {
	const insert = laterInsert
	for _, testCase := range []struct {
		refused        string
		next           []string
		expectedCodes  []failure.Code
		expectedValues string
	}{
		{"ROLLBACK", []string{insert}, []failure.Code{""}, "later"},
		{"COMMIT", []string{"COMMIT", insert}, []failure.Code{codeAborted, ""}, "later"},
		{"COMMIT", []string{"ROLLBACK", insert}, []failure.Code{"", ""}, "later"},
		{"COMMIT", []string{"BEGIN", insert, "COMMIT"}, []failure.Code{"", "", ""}, "later"},
		{"RELEASE s", []string{insert, "RELEASE s", "ROLLBACK", insert}, []failure.Code{codeAborted, codeAborted, "", ""}, "later"},
		{insert, []string{insert, "COMMIT", insert}, []failure.Code{codeAborted, codeAborted, ""}, "later"},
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

// openTestTransaction returns a stream that has inserted "open" in a transaction.
func openTestTransaction(t *testing.T, settings ...string) (*fakeNode, *testStream) {
	node := startCluster(t, 1, append(settings, "transaction_timeout=1h")...).nodes[0]
	node.createTenant("shop")
	stream := &testStream{t: t, entry: node}
	for _, sql := range []string{"CREATE TABLE t (x)", "BEGIN", "INSERT INTO t VALUES ('open')"} {
		require.Empty(t, stream.executeSQL(sql))
		node.handler.limits.sqlRequests.waitUntilUsed(t, 0)
	}
	return node, stream
}

// refuseSQL sends sql while the tenant has no request slot. Its node needs max_tenant_requests=1.
func (s *testStream) refuseSQL(sql string) {
	requests := s.entry.handler.limits.sqlRequests
	slot, err := requests.reserve(scope{name: "shop"}, 1)
	require.NoError(s.t, err)
	require.Equal(s.t, failure.RateLimited, s.executeSQL(sql))
	slot.release()
}

// callbackReader calls a function instead of providing data.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestWritesDoNotJoinATransactionWhoseLargeEndWasRefused(t *testing.T) {
	commit := "COMMIT -- " + strings.Repeat("x", 8<<20)
	for name, refuse := range map[string]func(*fakeNode, *testStream){
		"before the upload": func(_ *fakeNode, stream *testStream) { stream.refuseSQL(commit) },
		"during the upload": func(node *fakeNode, stream *testStream) {
			occupied := node.handler.limits.resources.Memory.NewReservation(scope{name: "shop"}.getOwner())
			defer occupied.Release()
			body := fmt.Sprintf(pipelineFormat, stream.baton, commit)
			request := httptest.NewRequest(http.MethodPost, "/db/shop/v3/pipeline", io.MultiReader(
				strings.NewReader(body[:1<<20]), callbackReader(func() { occupied.ForceResize(1 << 40) }), strings.NewReader(body[1<<20:])))
			request.Header.Set("Authorization", "Bearer "+adminToken)
			recorder := httptest.NewRecorder()
			node.handler.ServeHTTP(recorder, request)
			require.Equal(t, failure.RateLimited, stream.readResponse(recorder.Code, recorder.Body.String()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, stream := openTestTransaction(t, "max_tenant_requests=1")
			refuse(node, stream)
			stream.requireAborted()
		})
	}
}

package sqlapi_test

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
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

const pipelineFormat = `{"baton":%q,"requests":[{"type":"execute","stmt":{"sql":%q}},{"type":"get_autocommit"}]}`

// testStream keeps its baton after an HTTP error, as the Rust driver does.
type testStream struct {
	t        *testing.T
	entry    *apitest.Node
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
	response, body := s.entry.SendRequest(apitest.AdminToken, target, fmt.Sprintf(format, s.baton, sql), s.headers...)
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
			nodes := apitest.StartCluster(t, 2, "max_tenant_requests=1", "transaction_timeout=1h").Nodes
			nodes[1].CreateTenant("shop")
			stream, refusing := &testStream{t: t, entry: nodes[0], isCursor: variant >= 2}, nodes[variant%2]
			executeSQL := func(sql string) failure.Code {
				defer apitest.WaitUntilUsed(t, nodes[0].Handler.Gateway.Limits.SQLRequests, 0)
				defer apitest.WaitUntilUsed(t, nodes[1].Handler.Gateway.Limits.SQLRequests, 0)
				return stream.executeSQL(sql)
			}
			for _, sql := range []string{"CREATE TABLE t (x)", "SAVEPOINT s", "INSERT INTO t VALUES ('open')"} {
				require.Empty(t, executeSQL(sql))
			}
			release := occupyEverySlot(t, refusing, 1)
			for range 2 {
				require.Equal(t, failure.RateLimited, stream.executeSQL(testCase.refused))
			}
			release()
			apitest.WaitUntilUsed(t, nodes[0].Handler.Gateway.Limits.SQLRequests, 0)
			for index, sql := range testCase.next {
				require.Equal(t, testCase.expectedCodes[index], executeSQL(sql), testCase)
			}
			result, err := nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "SELECT group_concat(x) FROM t")
			require.NoError(t, err)
			require.Equal(t, testCase.expectedValues, result.Rows[0][0], testCase)
		}
	}
}

// openTestTransaction returns a stream that has inserted "open" in a transaction.
func openTestTransaction(t *testing.T, settings ...string) (*apitest.Node, *testStream) {
	node := apitest.StartCluster(t, 1, append(settings, "transaction_timeout=1h")...).Nodes[0]
	node.CreateTenant("shop")
	stream := &testStream{t: t, entry: node}
	for _, sql := range []string{"CREATE TABLE t (x)", "BEGIN", "INSERT INTO t VALUES ('open')"} {
		require.Empty(t, stream.executeSQL(sql))
		apitest.WaitUntilUsed(t, node.Handler.Gateway.Limits.SQLRequests, 0)
	}
	return node, stream
}

// refuseSQL sends sql while the tenant has no request slot. Its node needs max_tenant_requests=1.
func (s *testStream) refuseSQL(sql string) {
	defer occupyEverySlot(s.t, s.entry, 1)()
	require.Equal(s.t, failure.RateLimited, s.executeSQL(sql))
}

// occupyEverySlot makes node, whose max_tenant_requests is requestCount, refuse the ends of transactions too.
func occupyEverySlot(t *testing.T, node *apitest.Node, requestCount int64) (release func()) {
	limits, scope := node.Handler.Gateway.Limits, gateway.Scope{Name: "shop"}
	requests, err := limits.SQLRequests.Reserve(scope, requestCount)
	require.NoError(t, err)
	ends, err := limits.TransactionEnds.Reserve(scope, gateway.MaxTenantTransactionEnds)
	require.NoError(t, err)
	return func() {
		requests.Release()
		ends.Release()
	}
}

// callbackReader calls a function instead of providing data.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestWritesDoNotJoinATransactionWhoseLargeEndWasRefused(t *testing.T) {
	commit := "COMMIT -- " + strings.Repeat("x", 8<<20)
	for name, refuse := range map[string]func(*apitest.Node, *testStream){
		"before the upload": func(_ *apitest.Node, stream *testStream) { stream.refuseSQL(commit) },
		"during the upload": func(node *apitest.Node, stream *testStream) {
			occupied := node.Handler.Gateway.Resources.Memory.NewReservation(gateway.Scope{Name: "shop"}.GetOwner())
			defer occupied.Release()
			body := fmt.Sprintf(pipelineFormat, stream.baton, commit)
			request := httptest.NewRequest(http.MethodPost, "/db/shop/v3/pipeline", io.MultiReader(
				strings.NewReader(body[:1<<20]), callbackReader(func() { occupied.ForceResize(1 << 40) }), strings.NewReader(body[1<<20:])))
			request.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
			recorder := httptest.NewRecorder()
			node.Handler.ServeHTTP(recorder, request)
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

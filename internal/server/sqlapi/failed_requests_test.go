package sqlapi_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

const (
	laterInsert              = "INSERT INTO t VALUES ('later')"
	codeAborted failure.Code = engine.CodeTransactionAborted
)

// openSpreadTransaction returns a stream that has inserted "open" in a transaction. Node 0 owns it, and node 1 has delivered its baton.
func openSpreadTransaction(t *testing.T) ([]*apitest.Node, *testStream) {
	nodes := apitest.StartCluster(t, 3, "transaction_timeout=1h", "max_request_bytes=4096", "max_tenant_requests=8").Nodes
	// A fake tenant does not take its limits from the settings.
	require.NoError(t, apitest.GetError(nodes[0].AddTenant("shop", enginetest.Options{Limits: engine.Limits{TransactionTimeout: time.Hour}})))
	stream := &testStream{t: t}
	for index, sql := range []string{"CREATE TABLE t (x)", "BEGIN", "INSERT INTO t VALUES ('open')"} {
		stream.entry = nodes[(index+2)%3]
		require.Empty(t, stream.executeSQL(sql))
	}
	return nodes, stream
}

func readCommittedValues(n *apitest.Node) any {
	result, err := n.Admin.ExecuteSQL(n.Cluster.T.Context(), "shop", "SELECT coalesce(group_concat(x), '') FROM t")
	require.NoError(n.Cluster.T, err)
	return result.Rows[0][0]
}

// sendPartialPipeline sends the first byteCount bytes of body on a new connection.
func sendPartialPipeline(n *apitest.Node, body string, byteCount int) *net.TCPConn {
	t := n.Cluster.T
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.Server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST /db/shop/v3/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		apitest.AdminToken, len(body), body[:byteCount])
	require.NoError(t, err)
	return connection.(*net.TCPConn)
}

func sendTruncatedPipeline(n *apitest.Node, body string, byteCount int) {
	connection := sendPartialPipeline(n, body, byteCount)
	require.NoError(n.Cluster.T, connection.CloseWrite())
	require.NoError(n.Cluster.T, apitest.GetError(io.ReadAll(connection)))
}

func requirePipelineStatus(n *apitest.Node, expected int, token, body string, headers ...string) {
	response, content := n.SendRequest(token, "POST /db/shop/v3/pipeline", body, headers...)
	require.Equal(n.Cluster.T, expected, response.StatusCode, content)
}

// requireAborted checks that no write joins the transaction of s, and that one after its ROLLBACK commits alone.
func (s *testStream) requireAborted() {
	s.t.Helper()
	for _, sql := range []string{laterInsert, "BEGIN", laterInsert} {
		apitest.WaitUntilUsed(s.t, s.entry.Handler.Gateway.Limits.SQLRequests, 0)
		require.Equal(s.t, codeAborted, s.executeSQL(sql), sql)
	}
	for _, sql := range []string{"ROLLBACK", laterInsert} {
		apitest.WaitUntilUsed(s.t, s.entry.Handler.Gateway.Limits.SQLRequests, 0)
		require.Empty(s.t, s.executeSQL(sql), sql)
	}
	apitest.WaitUntilUsed(s.t, s.entry.Handler.Gateway.Limits.SQLRequests, 0)
	require.Equal(s.t, "later", readCommittedValues(s.entry))
}

// failuresAfterTheBaton each fail a pipeline whose start the node receives.
var failuresAfterTheBaton = map[string]func(node *apitest.Node, body string){
	"invalid token": func(node *apitest.Node, body string) {
		requirePipelineStatus(node, http.StatusUnauthorized, "invalid", body)
	},
	"revoked token": func(node *apitest.Node, body string) {
		token := node.CreateToken("shop", adminapi.AccessReadWrite).Token
		node.RevokeAllTokens("shop")
		requirePipelineStatus(node, http.StatusUnauthorized, token, body)
	},
	"too large": func(node *apitest.Node, body string) {
		requirePipelineStatus(node, http.StatusRequestEntityTooLarge, apitest.AdminToken, body+strings.Repeat(" ", 128<<10))
	},
	"undecodable": func(node *apitest.Node, body string) {
		requirePipelineStatus(node, http.StatusBadRequest, apitest.AdminToken, strings.Replace(body, `"get_autocommit"`, "7", 1))
	},
	"truncated": func(node *apitest.Node, body string) { sendTruncatedPipeline(node, body, strings.Index(body, "sql")) },
}

var failuresBeforeTheBaton = map[string]func(node *apitest.Node, body string){
	"truncated baton": func(node *apitest.Node, body string) { sendTruncatedPipeline(node, body, 20) },
	"100 Continue": func(node *apitest.Node, body string) {
		requests := node.Handler.Gateway.Limits.SQLRequests
		var slots gateway.Reservation
		require.Eventually(node.Cluster.T, func() bool {
			var err error
			slots, err = requests.Reserve(gateway.Scope{Name: "shop"}, 8)
			return err == nil
		}, time.Minute, time.Millisecond)
		defer slots.Release()
		requirePipelineStatus(node, http.StatusTooManyRequests, apitest.AdminToken, body, "Expect: 100-continue")
	},
}

func TestWriteSurvivesARollbackThatWasRefusedUnread(t *testing.T) {
	for _, failures := range []map[string]func(*apitest.Node, string){failuresAfterTheBaton, failuresBeforeTheBaton} {
		for name, failRequest := range failures {
			for index := range 3 {
				t.Run(fmt.Sprint(name, " on node ", index), func(t *testing.T) {
					nodes, stream := openSpreadTransaction(t)
					failRequest(nodes[index], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
					if name == "invalid token" { // Its refusal does not wait for the report.
						require.Eventually(t, func() bool {
							return nodes[0].Handler.SQL.GetFailureLog().BeginDelivery(0, 0).Position > 0
						}, time.Minute, time.Millisecond)
					}
					stream.requireAborted()
				})
			}
		}
	}
}

func TestCommitFailsAfterARollbackToThatNoNodeRead(t *testing.T) {
	for _, failures := range []map[string]func(*apitest.Node, string){failuresAfterTheBaton, failuresBeforeTheBaton} {
		for name, failRequest := range failures {
			nodes, stream := openSpreadTransaction(t)
			require.Empty(t, stream.executeSQL("SAVEPOINT nested"))
			failRequest(nodes[1], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK TO nested"))
			require.Equal(t, codeAborted, stream.executeSQL("COMMIT"), name)
			require.Empty(t, stream.executeSQL(laterInsert), name)
			require.Equal(t, "later", readCommittedValues(nodes[0]), name)
		}
	}
}

func TestTransactionContinuesAfterFailuresOfOtherStreams(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	stream.headers = []string{"Connection: close"}
	for _, node := range nodes {
		for _, failRequest := range failuresAfterTheBaton {
			failRequest(stream.entry, fmt.Sprintf(pipelineFormat, "", "ROLLBACK"))
		}
		requirePipelineStatus(stream.entry, http.StatusUnauthorized, "invalid", apitest.SelectPipeline, "Expect: 100-continue")
		stream.entry = node
		require.Empty(t, stream.executeSQL(laterInsert))
	}
	require.Empty(t, stream.executeSQL("COMMIT"))
	require.Equal(t, "open,later,later,later", readCommittedValues(nodes[0]))
}

func TestLossOfTheNodeThatDeliveredTheBatonAbortsTheTransaction(t *testing.T) {
	for name, interrupt := range map[string]func(*apitest.Node){
		"stopping": func(node *apitest.Node) { node.Handler.PrepareListenerClose() },
		"paused":   func(node *apitest.Node) { node.Pause() },
	} {
		nodes, stream := openSpreadTransaction(t)
		interrupt(nodes[1])
		stream.entry = nodes[2]
		require.Equal(t, codeAborted, stream.executeSQL("BEGIN"), name)
		require.Equal(t, codeAborted, stream.executeSQL("COMMIT"), name)
		require.Empty(t, readCommittedValues(nodes[0]), name)
	}
}

// The nodes receive the same bytes in both runs, and the first must continue its transaction.
func TestWriteSurvivesARollbackThatReachesNoNode(t *testing.T) {
	for _, isRollbackLost := range []bool{false, true} {
		nodes, stream := openSpreadTransaction(t)
		body := fmt.Sprintf(pipelineFormat, stream.baton, "SELECT 1")
		connection := sendPartialPipeline(stream.entry, body, len(body))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, connection.Close()))
		require.Empty(t, stream.readResponse(response.StatusCode, string(content)))
		if isRollbackLost {
			require.Error(t, apitest.GetError(fmt.Fprintf(connection, pipelineFormat, stream.baton, "ROLLBACK")))
		}
		code := stream.executeSQL(laterInsert)
		if !isRollbackLost {
			require.Empty(t, code)
			require.Empty(t, readCommittedValues(nodes[0]))
			continue
		}
		if code == "" && readCommittedValues(nodes[0]) != "later" {
			err = errors.New("the acknowledged write is not committed")
		}
		knownbug.ExpectFailure(t, "n206", "the acknowledged write is not committed", err)
	}
}

package api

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
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

const (
	laterInsert              = "INSERT INTO t VALUES ('later')"
	codeAborted failure.Code = engine.CodeTransactionAborted
)

// openSpreadTransaction returns a stream that has inserted "open" in a transaction. Node 0 owns it, and node 1 has delivered its baton.
func openSpreadTransaction(t *testing.T) ([]*fakeNode, *testStream) {
	nodes := startCluster(t, 3, "transaction_timeout=1h", "max_request_bytes=4096", "max_tenant_requests=8").nodes
	// A fake tenant does not take its limits from the settings.
	require.NoError(t, getError(nodes[0].addTenant("shop", enginetest.Options{Limits: engine.Limits{TransactionTimeout: time.Hour}})))
	stream := &testStream{t: t}
	for index, sql := range []string{"CREATE TABLE t (x)", "BEGIN", "INSERT INTO t VALUES ('open')"} {
		stream.entry = nodes[(index+2)%3]
		require.Empty(t, stream.executeSQL(sql))
	}
	return nodes, stream
}

func (n *fakeNode) readCommittedValues() any {
	result, err := n.admin.ExecuteSQL(n.cluster.t.Context(), "shop", "SELECT coalesce(group_concat(x), '') FROM t")
	require.NoError(n.cluster.t, err)
	return result.Rows[0][0]
}

// sendPartialPipeline sends the first byteCount bytes of body on a new connection.
func (n *fakeNode) sendPartialPipeline(body string, byteCount int) *net.TCPConn {
	t := n.cluster.t
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST /db/shop/v3/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		adminToken, len(body), body[:byteCount])
	require.NoError(t, err)
	return connection.(*net.TCPConn)
}

func (n *fakeNode) sendTruncatedPipeline(body string, byteCount int) {
	connection := n.sendPartialPipeline(body, byteCount)
	require.NoError(n.cluster.t, connection.CloseWrite())
	require.NoError(n.cluster.t, getError(io.ReadAll(connection)))
}

func (n *fakeNode) requirePipelineStatus(expected int, token, body string, headers ...string) {
	response, content := n.sendRequest(token, "POST /db/shop/v3/pipeline", body, headers...)
	require.Equal(n.cluster.t, expected, response.StatusCode, content)
}

// requireAborted checks that no write joins the transaction of s, and that one after its ROLLBACK commits alone.
func (s *testStream) requireAborted() {
	s.t.Helper()
	for _, sql := range []string{laterInsert, "BEGIN", laterInsert} {
		s.entry.handler.limits.sqlRequests.waitUntilUsed(s.t, 0)
		require.Equal(s.t, codeAborted, s.executeSQL(sql), sql)
	}
	for _, sql := range []string{"ROLLBACK", laterInsert} {
		s.entry.handler.limits.sqlRequests.waitUntilUsed(s.t, 0)
		require.Empty(s.t, s.executeSQL(sql), sql)
	}
	s.entry.handler.limits.sqlRequests.waitUntilUsed(s.t, 0)
	require.Equal(s.t, "later", s.entry.readCommittedValues())
}

// failuresAfterTheBaton each fail a pipeline whose start the node receives.
var failuresAfterTheBaton = map[string]func(node *fakeNode, body string){
	"invalid token": func(node *fakeNode, body string) {
		node.requirePipelineStatus(http.StatusUnauthorized, "invalid", body)
	},
	"revoked token": func(node *fakeNode, body string) {
		token := node.createToken("shop", adminapi.AccessReadWrite).Token
		node.revokeAllTokens("shop")
		node.requirePipelineStatus(http.StatusUnauthorized, token, body)
	},
	"too large": func(node *fakeNode, body string) {
		node.requirePipelineStatus(http.StatusRequestEntityTooLarge, adminToken, body+strings.Repeat(" ", 128<<10))
	},
	"undecodable": func(node *fakeNode, body string) {
		node.requirePipelineStatus(http.StatusBadRequest, adminToken, strings.Replace(body, `"get_autocommit"`, "7", 1))
	},
	"truncated": func(node *fakeNode, body string) { node.sendTruncatedPipeline(body, strings.Index(body, "sql")) },
}

var failuresBeforeTheBaton = map[string]func(node *fakeNode, body string){
	"truncated baton": func(node *fakeNode, body string) { node.sendTruncatedPipeline(body, 20) },
	"100 Continue": func(node *fakeNode, body string) {
		requests := node.handler.limits.sqlRequests
		var slots reservation
		require.Eventually(node.cluster.t, func() bool {
			var err error
			slots, err = requests.reserve(scope{name: "shop"}, 8)
			return err == nil
		}, time.Minute, time.Millisecond)
		defer slots.release()
		node.requirePipelineStatus(http.StatusTooManyRequests, adminToken, body, "Expect: 100-continue")
	},
}

func TestWriteSurvivesARollbackThatWasRefusedUnread(t *testing.T) {
	for _, failures := range []map[string]func(*fakeNode, string){failuresAfterTheBaton, failuresBeforeTheBaton} {
		for name, failRequest := range failures {
			for index := range 3 {
				t.Run(fmt.Sprint(name, " on node ", index), func(t *testing.T) {
					nodes, stream := openSpreadTransaction(t)
					failRequest(nodes[index], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
					if name == "invalid token" { // Its refusal does not wait for the report.
						require.Eventually(t, func() bool {
							return nodes[0].handler.sqlServer.Failures.BeginDelivery(0, 0).Position > 0
						}, time.Minute, time.Millisecond)
					}
					stream.requireAborted()
				})
			}
		}
	}
}

func TestCommitFailsAfterARollbackToThatNoNodeRead(t *testing.T) {
	for _, failures := range []map[string]func(*fakeNode, string){failuresAfterTheBaton, failuresBeforeTheBaton} {
		for name, failRequest := range failures {
			nodes, stream := openSpreadTransaction(t)
			require.Empty(t, stream.executeSQL("SAVEPOINT nested"))
			failRequest(nodes[1], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK TO nested"))
			require.Equal(t, codeAborted, stream.executeSQL("COMMIT"), name)
			require.Empty(t, stream.executeSQL(laterInsert), name)
			require.Equal(t, "later", nodes[0].readCommittedValues(), name)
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
		stream.entry.requirePipelineStatus(http.StatusUnauthorized, "invalid", selectPipeline, "Expect: 100-continue")
		stream.entry = node
		require.Empty(t, stream.executeSQL(laterInsert))
	}
	require.Empty(t, stream.executeSQL("COMMIT"))
	require.Equal(t, "open,later,later,later", nodes[0].readCommittedValues())
}

func TestLossOfTheNodeThatDeliveredTheBatonAbortsTheTransaction(t *testing.T) {
	for name, interrupt := range map[string]func(*fakeNode){
		"stopping": func(node *fakeNode) { node.handler.PrepareListenerClose() },
		"paused":   func(node *fakeNode) { node.pause() },
	} {
		nodes, stream := openSpreadTransaction(t)
		interrupt(nodes[1])
		stream.entry = nodes[2]
		require.Equal(t, codeAborted, stream.executeSQL("BEGIN"), name)
		require.Equal(t, codeAborted, stream.executeSQL("COMMIT"), name)
		require.Empty(t, nodes[0].readCommittedValues(), name)
	}
}

// The nodes receive the same bytes in both runs, and the first must continue its transaction.
func TestWriteSurvivesARollbackThatReachesNoNode(t *testing.T) {
	for _, isRollbackLost := range []bool{false, true} {
		nodes, stream := openSpreadTransaction(t)
		body := fmt.Sprintf(pipelineFormat, stream.baton, "SELECT 1")
		connection := stream.entry.sendPartialPipeline(body, len(body))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, connection.Close()))
		require.Empty(t, stream.readResponse(response.StatusCode, string(content)))
		if isRollbackLost {
			require.Error(t, getError(fmt.Fprintf(connection, pipelineFormat, stream.baton, "ROLLBACK")))
		}
		code := stream.executeSQL(laterInsert)
		if !isRollbackLost {
			require.Empty(t, code)
			require.Empty(t, nodes[0].readCommittedValues())
			continue
		}
		if code == "" && nodes[0].readCommittedValues() != "later" {
			err = errors.New("the acknowledged write is not committed")
		}
		knownbug.ExpectFailure(t, "n206", "the acknowledged write is not committed", err)
	}
}

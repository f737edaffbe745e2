package api

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/hrana"
)

func TestScriptWithAConditionalRollbackDoesNotJoinAnAbandonedTransaction(t *testing.T) {
	const scriptFormat = `{"baton":%q,"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":%q}},` +
		`{"stmt":{"sql":"ROLLBACK"},"condition":{"type":"not","cond":{"type":"ok","step":0}}}]}}]}`
	nodes, stream := openSpreadTransaction(t)
	failuresAfterTheBaton["truncated"](stream.entry, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	_, content := stream.entry.sendRequest(adminToken, "POST /db/shop/v2/pipeline", fmt.Sprintf(scriptFormat, stream.baton, laterInsert))
	require.Contains(t, content, "may have been lost")
	require.Empty(t, nodes[0].readCommittedValues())
}

func (n *fakeNode) overflowFailureLog(token string) {
	ctx, cancel := context.WithCancel(n.cluster.t.Context())
	cancel() // The refusal of a token then skips its delay.
	for index := range 33000 {
		baton := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "\x80%16d%16d", len(token), index))
		body := strings.NewReader(fmt.Sprintf(pipelineFormat, baton, "COMMIT"))
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/db/shop/v3/pipeline?txid=1", body)
		request.Header.Set("Authorization", "Bearer "+token)
		n.handler.ServeHTTP(httptest.NewRecorder(), request)
	}
}

func TestWriteSurvivesARollbackWithAnInvalidTokenDuringAnOverflow(t *testing.T) {
	for nodeIndex := range 3 {
		nodes, stream := openSpreadTransaction(t)
		failures := nodes[0].handler.sqlServer.Failures
		failuresAfterTheBaton["invalid token"](nodes[nodeIndex], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
		require.Eventually(t, func() bool { return failures.BeginDelivery(0, 0).Position > 0 }, time.Minute, time.Millisecond)
		for _, node := range nodes {
			for index := range uint64(32768) {
				node.handler.sqlServer.Failures.Record(hrana.NewFailure(hrana.FailureKey{Baton: index + 1}))
			}
		}
		stream.requireAborted()
	}
}

func TestRefusedRollbackIsReportedBeyondTheRateOfReports(t *testing.T) {
	for _, name := range []string{"invalid token", "too large", "truncated", "truncated baton", "100 Continue"} {
		t.Run(name, func(t *testing.T) {
			nodes, stream := openSpreadTransaction(t)
			nodes[2].handler.failureReports = newRateTable[scope](0, 0)
			failRequest, found := failuresAfterTheBaton[name]
			if !found {
				failRequest = failuresBeforeTheBaton[name]
			}
			failRequest(nodes[2], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
			stream.requireAborted()
		})
	}
}

// noRouteBackend is that of a node that finds no owner.
type noRouteBackend struct{ Backend }

func (noRouteBackend) Route(context.Context, string, bool) (Route, error) {
	return Route{}, failure.Errorf(failure.Unavailable, "no route")
}

func TestRefusedTokenMarksASignedBatonIfTheOwnerIsUnreachable(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	nodes[2].handler.backend = noRouteBackend{nodes[2].handler.backend}
	forgedBaton := stream.baton[:12] + strings.Repeat("A", 12) + stream.baton[24:]
	nodes[2].requirePipelineStatus(http.StatusUnauthorized, "invalid", fmt.Sprintf(pipelineFormat, forgedBaton, "ROLLBACK"))
	response, content := nodes[2].sendRequest("invalid", "POST /db/shop/v3/pipeline", fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	require.Equal(t, failure.Unauthorized, stream.readResponse(response.StatusCode, content))
	require.Empty(t, stream.executeSQL(laterInsert))
	require.Equal(t, "later", nodes[0].readCommittedValues())
}

func TestPartlyReadBodyMarksItsBatonIfTheOwnerIsUnreachable(t *testing.T) {
	for token, expectedCode := range map[string]failure.Code{adminToken: failure.TooLarge, "invalid": failure.Unauthorized} {
		nodes, stream := openSpreadTransaction(t)
		nodes[2].handler.backend = noRouteBackend{nodes[2].handler.backend}
		rollback := "ROLLBACK -- " + strings.Repeat("x", 2*maxInspectedBodyBytes)
		_, content := nodes[2].sendRequest(token, "POST /db/shop/v3/pipeline", fmt.Sprintf(pipelineFormat, stream.baton, rollback))
		require.Contains(t, content, expectedCode)
		// The unread requests have no result. The Rust driver reports that, and takes the baton.
		require.NoError(t, json.Unmarshal([]byte(content), &struct{ Baton *string }{&stream.baton}))
		stream.requireAborted()
	}
}

// A driver sends its queued statements after status 200, and they would commit without the rest of their transaction.
func TestRefusedBeginAfterARefusedEndIsAnHTTPError(t *testing.T) {
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		node, stream := openTestTransaction(t, "max_tenant_requests=1")
		stream.refuseSQL(end)
		requests := node.handler.limits.sqlRequests
		requests.waitUntilUsed(t, 0)
		slot, err := requests.reserve(scope{name: "shop"}, 1)
		require.NoError(t, err)
		node.requirePipelineStatus(http.StatusOK, adminToken, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
		node.requirePipelineStatus(http.StatusTooManyRequests, adminToken, fmt.Sprintf(pipelineFormat, stream.baton, "BEGIN"))
		slot.release()
		require.Empty(t, stream.executeSQL(laterInsert))
		requests.waitUntilUsed(t, 0)
		require.Equal(t, "later", node.readCommittedValues())
	}
}

func TestWriteSurvivesARollbackThatIsSlightlyTooLarge(t *testing.T) {
	_, stream := openSpreadTransaction(t)
	require.Equal(t, failure.TooLarge, stream.executeSQL("ROLLBACK -- "+strings.Repeat("x", 8<<10)))
	stream.requireAborted()
}

func TestOverflowOfTheFailureLogStopsOnlyTheTransactionsOfItsSender(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	nodes[0].createTenant("other")
	for _, token := range []string{"invalid", nodes[0].createToken("other", adminapi.AccessOwner).Token} {
		stream.entry.overflowFailureLog(token)
		require.Empty(t, stream.executeSQL(laterInsert))
	}
	failuresAfterTheBaton["truncated"](nodes[0], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	stream.entry = nodes[0]
	stream.entry.overflowFailureLog("invalid")
	require.Equal(t, codeAborted, stream.executeSQL(laterInsert), "after the eviction of the stream's own failure")
}

func TestRequestsWithoutAValidTokenDoNotSuppressTheReportOfAnotherSender(t *testing.T) {
	const target = "POST /db/shop/v3/pipeline"
	nodes, stream := openSpreadTransaction(t)
	nodes[0].createTenant("other")
	nodes[2].handler.failureReports = newRateTable[scope](0, 1)
	nodes[2].sendRequest("invalid", target, fmt.Sprintf(pipelineFormat, stream.baton+"AAAA", "COMMIT"))
	refusedToken := nodes[0].createToken("other", adminapi.AccessReadWrite).Token
	nodes[2].sendRequest(refusedToken, target, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	require.Eventually(t, func() bool { return nodes[0].handler.sqlServer.Failures.BeginDelivery(0, 0).Position == 2 },
		10*time.Second, time.Millisecond, "the owner has not received both reports")
	stream.requireAborted()
}

// slowRouteBackend answers a cached lookup after refusedTokenDelay has passed.
type slowRouteBackend struct{ Backend }

func (b slowRouteBackend) Route(ctx context.Context, name string, refresh bool) (Route, error) {
	if !refresh {
		time.Sleep(2 * refusedTokenDelay)
	}
	return b.Backend.Route(ctx, name, refresh)
}

func TestRefusalOfAnExpiredTokenFollowsItsSlowReport(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	refusing := nodes[2].handler
	identity, err := refusing.authenticator.ParseToken(nodes[0].createToken("shop", adminapi.AccessReadWrite).Token)
	require.NoError(t, err)
	identity.ExpiresAt = new(time.Now().Add(-time.Hour))
	expired, err := refusing.authenticator.IssueToken(identity.Grant)
	require.NoError(t, err)
	refusing.backend = slowRouteBackend{refusing.backend}
	nodes[2].requirePipelineStatus(http.StatusUnauthorized, expired.Token, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	stream.requireAborted()
}

func TestRefusalOfAnExpiredOwnerTokenOnAForkFollowsItsSlowReport(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	refusing := nodes[2].handler
	expired, err := refusing.authenticator.IssueToken(auth.Grant{
		TenantName: "source", Access: adminapi.AccessOwner, ExpiresAt: new(time.Now().Add(-time.Hour)),
	})
	require.NoError(t, err)
	refusing.backend = slowRouteBackend{refusing.backend}
	nodes[2].requirePipelineStatus(http.StatusUnauthorized, expired.Token, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	stream.requireAborted()
}

package sqlapi_test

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
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/server/sqlapi"
)

func TestScriptWithAConditionalRollbackDoesNotJoinAnAbandonedTransaction(t *testing.T) {
	const scriptFormat = `{"baton":%q,"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":%q}},` +
		`{"stmt":{"sql":"ROLLBACK"},"condition":{"type":"not","cond":{"type":"ok","step":0}}}]}}]}`
	nodes, stream := openSpreadTransaction(t)
	failuresAfterTheBaton["truncated"](stream.entry, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	_, content := stream.entry.SendRequest(apitest.AdminToken, "POST /db/shop/v2/pipeline", fmt.Sprintf(scriptFormat, stream.baton, laterInsert))
	require.Contains(t, content, "may have been lost")
	require.Empty(t, readCommittedValues(nodes[0]))
}

func overflowFailureLog(n *apitest.Node, token string) {
	ctx, cancel := context.WithCancel(n.Cluster.T.Context())
	cancel() // The refusal of a token then skips its delay.
	for index := range 33000 {
		baton := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "\x80%16d%16d", len(token), index))
		body := strings.NewReader(fmt.Sprintf(pipelineFormat, baton, "COMMIT"))
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/db/shop/v3/pipeline?txid=1", body)
		request.Header.Set("Authorization", "Bearer "+token)
		n.Handler.ServeHTTP(httptest.NewRecorder(), request)
	}
}

func TestWriteSurvivesARollbackWithAnInvalidTokenDuringAnOverflow(t *testing.T) {
	for nodeIndex := range 3 {
		nodes, stream := openSpreadTransaction(t)
		failures := nodes[0].Handler.SQL.GetFailureLog()
		failuresAfterTheBaton["invalid token"](nodes[nodeIndex], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
		require.Eventually(t, func() bool { return failures.BeginDelivery(0, 0).Position > 0 }, time.Minute, time.Millisecond)
		for _, node := range nodes {
			for index := range uint64(32768) {
				node.Handler.SQL.GetFailureLog().Record(hrana.NewFailure(hrana.FailureKey{Baton: index + 1}))
			}
		}
		stream.requireAborted()
	}
}

func TestRefusedRollbackIsReportedBeyondTheRateOfReports(t *testing.T) {
	for _, name := range []string{"invalid token", "too large", "truncated", "truncated baton", "100 Continue"} {
		t.Run(name, func(t *testing.T) {
			nodes, stream := openSpreadTransaction(t)
			nodes[2].Handler.SQL.SetFailureReportRate(0, 0)
			failRequest, found := failuresAfterTheBaton[name]
			if !found {
				failRequest = failuresBeforeTheBaton[name]
			}
			failRequest(nodes[2], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
			stream.requireAborted()
		})
	}
}

// noRouter is that of a node that finds no owner.
type noRouter struct{ gateway.Router }

func (noRouter) Route(context.Context, string, bool) (gateway.Route, error) {
	return gateway.Route{}, failure.Errorf(failure.Unavailable, "no route")
}

func TestRefusedTokenMarksASignedBatonIfTheOwnerIsUnreachable(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	nodes[2].Handler.Gateway.Router = noRouter{nodes[2].Handler.Gateway.Router}
	forgedBaton := stream.baton[:12] + strings.Repeat("A", 12) + stream.baton[24:]
	requirePipelineStatus(nodes[2], http.StatusUnauthorized, "invalid", fmt.Sprintf(pipelineFormat, forgedBaton, "ROLLBACK"))
	response, content := nodes[2].SendRequest("invalid", "POST /db/shop/v3/pipeline", fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	require.Equal(t, failure.Unauthorized, stream.readResponse(response.StatusCode, content))
	require.Empty(t, stream.executeSQL(laterInsert))
	require.Equal(t, "later", readCommittedValues(nodes[0]))
}

func TestPartlyReadBodyMarksItsBatonIfTheOwnerIsUnreachable(t *testing.T) {
	for token, expectedCode := range map[string]failure.Code{apitest.AdminToken: failure.TooLarge, "invalid": failure.Unauthorized} {
		nodes, stream := openSpreadTransaction(t)
		nodes[2].Handler.Gateway.Router = noRouter{nodes[2].Handler.Gateway.Router}
		rollback := "ROLLBACK -- " + strings.Repeat("x", 2*gateway.MaxInspectedBodyBytes)
		_, content := nodes[2].SendRequest(token, "POST /db/shop/v3/pipeline", fmt.Sprintf(pipelineFormat, stream.baton, rollback))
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
		requests := node.Handler.Gateway.Limits.SQLRequests
		apitest.WaitUntilUsed(t, requests, 0)
		release := occupyEverySlot(t, node, 1)
		requirePipelineStatus(node, http.StatusOK, apitest.AdminToken, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
		requirePipelineStatus(node, http.StatusTooManyRequests, apitest.AdminToken, fmt.Sprintf(pipelineFormat, stream.baton, "BEGIN"))
		release()
		require.Empty(t, stream.executeSQL(laterInsert))
		apitest.WaitUntilUsed(t, requests, 0)
		require.Equal(t, "later", readCommittedValues(node))
	}
}

func TestWriteSurvivesARollbackThatIsSlightlyTooLarge(t *testing.T) {
	_, stream := openSpreadTransaction(t)
	require.Equal(t, failure.TooLarge, stream.executeSQL("ROLLBACK -- "+strings.Repeat("x", 8<<10)))
	stream.requireAborted()
}

func TestOverflowOfTheFailureLogStopsOnlyTheTransactionsOfItsSender(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	nodes[0].CreateTenant("other")
	for _, token := range []string{"invalid", nodes[0].CreateToken("other", adminapi.AccessOwner).Token} {
		overflowFailureLog(stream.entry, token)
		require.Empty(t, stream.executeSQL(laterInsert))
	}
	failuresAfterTheBaton["truncated"](nodes[0], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	stream.entry = nodes[0]
	overflowFailureLog(stream.entry, "invalid")
	require.Equal(t, codeAborted, stream.executeSQL(laterInsert), "after the eviction of the stream's own failure")
}

func TestRequestsWithoutAValidTokenDoNotSuppressTheReportOfAnotherSender(t *testing.T) {
	const target = "POST /db/shop/v3/pipeline"
	nodes, stream := openSpreadTransaction(t)
	nodes[0].CreateTenant("other")
	nodes[2].Handler.SQL.SetFailureReportRate(0, 1)
	nodes[2].SendRequest("invalid", target, fmt.Sprintf(pipelineFormat, stream.baton+"AAAA", "COMMIT"))
	refusedToken := nodes[0].CreateToken("other", adminapi.AccessReadWrite).Token
	nodes[2].SendRequest(refusedToken, target, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	require.Eventually(t, func() bool { return nodes[0].Handler.SQL.GetFailureLog().BeginDelivery(0, 0).Position == 2 },
		10*time.Second, time.Millisecond, "the owner has not received both reports")
	stream.requireAborted()
}

// slowRouter answers a cached lookup after refusedTokenDelay has passed.
type slowRouter struct{ gateway.Router }

func (b slowRouter) Route(ctx context.Context, name string, refresh bool) (gateway.Route, error) {
	if !refresh {
		time.Sleep(2 * sqlapi.RefusedTokenDelay)
	}
	return b.Router.Route(ctx, name, refresh)
}

func TestRefusalOfAnExpiredTokenFollowsItsSlowReport(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	refusing := nodes[2].Handler
	identity, err := refusing.Gateway.Authenticator.ParseToken(nodes[0].CreateToken("shop", adminapi.AccessReadWrite).Token)
	require.NoError(t, err)
	identity.ExpiresAt = new(time.Now().Add(-time.Hour))
	expired, err := refusing.Gateway.Authenticator.IssueToken(identity.Grant)
	require.NoError(t, err)
	refusing.Gateway.Router = slowRouter{refusing.Gateway.Router}
	requirePipelineStatus(nodes[2], http.StatusUnauthorized, expired.Token, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	stream.requireAborted()
}

func TestRefusalOfAnExpiredOwnerTokenOnAForkFollowsItsSlowReport(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	refusing := nodes[2].Handler
	expired, err := refusing.Gateway.Authenticator.IssueToken(auth.Grant{
		TenantName: "source", Access: adminapi.AccessOwner, ExpiresAt: new(time.Now().Add(-time.Hour)),
	})
	require.NoError(t, err)
	refusing.Gateway.Router = slowRouter{refusing.Gateway.Router}
	requirePipelineStatus(nodes[2], http.StatusUnauthorized, expired.Token, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	stream.requireAborted()
}

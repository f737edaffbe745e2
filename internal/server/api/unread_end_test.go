package api

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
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

func TestNestedBeginKeepsATransactionWhoseEntryNodeHasStopped(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	nodes[1].handler.PrepareListenerClose()
	stream.entry = nodes[2]
	for range 2 {
		require.Equal(t, failure.Unavailable, stream.executeSQL("BEGIN"))
	}
	require.Empty(t, stream.executeSQL("COMMIT"))
	require.Equal(t, "open", nodes[0].readCommittedValues())
}

func TestMarkedBatonDoesNotHideAFailedRollback(t *testing.T) {
	for _, name := range []string{"truncated", "undecodable"} {
		node, stream := openTestTransaction(t, "max_tenant_requests=1")
		insert := laterInsert + " -- " + strings.Repeat("x", 70<<10)
		stream.refuseSQL(insert)
		node.handler.limits.sqlRequests.waitUntilUsed(t, 0)
		failuresAfterTheBaton[name](node, fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
		node.handler.limits.sqlRequests.waitUntilUsed(t, 0)
		require.Equal(t, failure.Unavailable, stream.executeSQL(insert), name)
	}
}

func TestOverflowOfTheFailureLogStopsOnlyTheTransactionsOfItsSender(t *testing.T) {
	nodes, stream := openSpreadTransaction(t)
	nodes[0].createTenant("other")
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The refusal of a token then skips its delay.
	overflowLog := func(token string) {
		for index := range 33000 {
			baton := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "\x80%16d%16d", len(token), index))
			body := strings.NewReader(fmt.Sprintf(pipelineFormat, baton, "COMMIT"))
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/db/shop/v3/pipeline?txid=1", body)
			request.Header.Set("Authorization", "Bearer "+token)
			stream.entry.handler.ServeHTTP(httptest.NewRecorder(), request)
		}
	}
	for _, token := range []string{"invalid", nodes[0].createToken("other", adminapi.AccessOwner).Token} {
		overflowLog(token)
		require.Empty(t, stream.executeSQL(laterInsert))
	}
	failuresAfterTheBaton["truncated"](nodes[0], fmt.Sprintf(pipelineFormat, stream.baton, "ROLLBACK"))
	stream.entry = nodes[0]
	overflowLog("invalid")
	require.Equal(t, failure.Unavailable, stream.executeSQL(laterInsert), "after the eviction of the stream's own failure")
}

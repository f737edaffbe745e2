package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/auth"
)

func TestFailedRollbackToOverHTTPDoesNotClearARefusedEnd(t *testing.T) {
	node, stream := openTestTransaction(t, "max_tenant_requests=1")
	stream.refuseSQL("RELEASE s")
	node.handler.limits.sqlRequests.waitUntilUsed(t, 0)
	require.EqualValues(t, "SQLITE_ERROR", stream.executeSQL("ROLLBACK TO missing"))
	node.handler.limits.sqlRequests.waitUntilUsed(t, 0)
	require.Equal(t, failure.Unavailable, stream.executeSQL(laterInsert))
}

func TestDifferentScriptDoesNotRunAfterARefusedOne(t *testing.T) {
	node, stream := openTestTransaction(t, "max_tenant_requests=1")
	slot, err := node.handler.limits.sqlRequests.reserve(scope{name: "shop"}, 1)
	require.NoError(t, err)
	require.Contains(t, stream.executeScript("INSERT INTO t VALUES ('refused')"), failure.RateLimited)
	slot.release()
	require.Contains(t, stream.executeScript(laterInsert), "could have ended the transaction")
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
	require.Empty(t, stream.executeSQL(laterInsert))
	require.Equal(t, "later", nodes[0].readCommittedValues())
}

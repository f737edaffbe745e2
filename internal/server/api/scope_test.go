package api

import (
	"context"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/auth"
)

func (l *limiter) waitUntilUsed(t *testing.T, expected int64) {
	require.Eventually(t, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.nodeUsage == expected
	}, time.Minute, time.Millisecond)
}

func TestOwnerTokensCannotLockTheAdministratorOut(t *testing.T) {
	cluster := startCluster(t, 1, "max_operations=2")
	node := cluster.nodes[0]
	node.createTenant("shop")
	node.createTenant("other")
	cluster.setJob(func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
	token := node.createToken("shop", adminapi.AccessOwner).Token
	node.startRestore(token, "shop")
	node.sendRequest(node.createToken("other", adminapi.AccessOwner).Token, "POST /v1/tenants/other/restore", "", "Prefer: respond-async")
	node.handler.limits.adminRequests.waitUntilUsed(t, 0)
	for range maxTenantAdminRequests {
		node.startUpload(t, token, "/v1/tenants/shop/fork")
	}
	node.handler.limits.adminRequests.waitUntilUsed(t, maxTenantAdminRequests)
	require.NoError(t, getError(node.admin.VerifyTenant(t.Context(), "shop")))
	node.revokeAllTokens("shop")
}

func TestReadOnlyTokenTakesNoSlotOfAWrite(t *testing.T) {
	node := startCluster(t, 1, "max_tenant_requests=1", "max_requests=2").nodes[0]
	node.createTenant("shop")
	node.createTenant("other")
	node.startUpload(t, node.createToken("shop", adminapi.AccessReadOnly).Token, "/db/shop/v2/pipeline")
	node.handler.limits.sqlRequests.waitUntilUsed(t, 1)
	writer := node.newClient(node.createToken("shop", adminapi.AccessReadWrite).Token)
	require.NoError(t, getError(writer.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))
	reader := node.newClient(node.createToken("other", adminapi.AccessReadOnly).Token)
	requireCode(t, failure.RateLimited, getError(reader.ExecuteSQL(t.Context(), "other", "SELECT 1")))
}

func TestReadOnlyTokenUsesNoRateOfAWrite(t *testing.T) {
	node := startCluster(t, 1, "tenant_request_rate=1").nodes[0]
	node.createTenant("shop")
	reader := node.newClient(node.createToken("shop", adminapi.AccessReadOnly).Token)
	var err error
	for attempt := 0; attempt < 100 && err == nil; attempt++ {
		_, err = reader.ExecuteSQL(t.Context(), "shop", "SELECT 1")
	}
	requireCode(t, failure.RateLimited, err)
	require.NoError(t, getError(node.admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))
}

func TestForkCountsAgainstItsSourceAndNotAgainstALaterTenantOfThatName(t *testing.T) {
	node := startCluster(t, 1, "max_tenant_requests=1").nodes[0]
	node.createTenant("copy").share = node.createTenant("shop").GetShare()
	node.startUpload(t, node.createToken("copy", adminapi.AccessReadWrite).Token, "/db/copy/v2/pipeline")
	node.handler.limits.sqlRequests.waitUntilUsed(t, 1)
	queryShop := func() error {
		return getError(node.newClient(node.createToken("shop", adminapi.AccessReadWrite).Token).ExecuteSQL(t.Context(), "shop", "SELECT 1"))
	}
	requireCode(t, failure.RateLimited, queryShop())
	require.NoError(t, getError(node.admin.DeleteTenant(t.Context(), "shop")))
	node.createTenant("shop")
	require.NoError(t, queryShop())
}

func TestRefusedForksWriteLittleToTheAuditLog(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.handler.limits.auditRates = newRateTable[auditRateKey](0, 3)
	node.createTenant("shop")
	token, body := node.createToken("shop", adminapi.AccessOwner).Token, `{"name":"shop","expires_in":"`+strings.Repeat("0", 60_000)+`1h"}`
	for _, expected := range []int{http.StatusConflict, http.StatusConflict, http.StatusConflict, http.StatusTooManyRequests} {
		response, reply := node.sendRequest(token, "POST /v1/tenants/shop/fork", body)
		require.Equal(t, expected, response.StatusCode, reply)
	}
	content, err := os.ReadFile(node.handler.auditLog.path)
	require.NoError(t, err)
	require.Equal(t, 6, strings.Count(string(content), `"expires_in":"1h0m0s"`))
	require.Less(t, len(content), 10_000)
	require.NoError(t, getError(node.admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})))
}

func TestOneTokenEvictsOnlyItsOwnOperations(t *testing.T) {
	table := newOperationTable("node")
	finishOperation := func(name string) *operation {
		identity := auth.Identity{TokenID: name, Grant: auth.Grant{TenantName: name}}
		added := table.addOperation(&call{endpoint: &endpoint{}, credentials: credentials{identity: identity}})
		table.finishOperation(added, nil, nil)
		return added
	}
	quiet := finishOperation("quiet")
	for range 2 * maxFinishedOperations {
		finishOperation("busy")
	}
	require.Same(t, quiet, table.findOperation(quiet.getState().ID))
	require.Len(t, table.operations, maxFinishedOperations)
}

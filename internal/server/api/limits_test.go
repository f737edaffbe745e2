package api

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestSizeLimits(t *testing.T) {
	nodes := startCluster(t, 2, "max_request_bytes=1MiB", "max_import_bytes=8KiB").nodes
	nodes[1].createTenant("shop")
	for _, node := range nodes {
		result, err := node.admin.ExecuteSQL(t.Context(), "shop", "SELECT length(?)", make([]byte, 700_000))
		require.NoError(t, err)
		assert.EqualValues(t, 700_000, result.Rows[0][0])
		requireCode(t, failure.TooLarge, getError(node.admin.ExecuteSQL(t.Context(), "shop", "SELECT ?", make([]byte, 800_000))))
		for _, declaredSize := range []int64{9000, -1} {
			requireCode(t, failure.TooLarge, getError(node.admin.ImportTenant(t.Context(), "large", bytes.NewReader(make([]byte, 9000)), declaredSize)))
		}
	}
}

func TestTenantAtItsConcurrencyLimitAffectsNoOtherCaller(t *testing.T) {
	node := startCluster(t, 1, "max_tenant_requests=1").nodes[0]
	node.createTenant("other")
	node.createTenant("busy").fixture.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		assert.Equal(t, failure.RateLimited, failure.CodeOf(getError(node.admin.ExecuteSQL(t.Context(), "busy", "SELECT 1"))))
		assert.NoError(t, getError(node.admin.ExecuteSQL(t.Context(), "other", "SELECT 1")))
		assert.NoError(t, getError(node.admin.GetStatus(t.Context(), "busy")))
		return failure.Errorf(failure.BacklogFull, "the hook ran")
	}})
	require.ErrorContains(t, getError(node.admin.ExecuteSQL(t.Context(), "busy", "CREATE TABLE t (x)")), "the hook ran")
}

func TestRequestRateIsPerTenant(t *testing.T) {
	node := startCluster(t, 1, "tenant_request_rate=1").nodes[0]
	node.createTenant("busy")
	node.createTenant("other")
	var err error
	for attempt := 0; attempt < 100 && err == nil; attempt++ {
		_, err = node.admin.ExecuteSQL(t.Context(), "busy", "SELECT 1")
	}
	requireCode(t, failure.RateLimited, err)
	require.NoError(t, getError(node.admin.ExecuteSQL(t.Context(), "other", "SELECT 1")))
}

func TestOneTenantGetsHalfOfTheOperations(t *testing.T) {
	cluster := startCluster(t, 1, "max_operations=2")
	node := cluster.nodes[0]
	node.createTenant("busy")
	node.createTenant("other")
	cluster.setJob(func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
	operationID := node.startRestore(adminToken, "busy")
	requireCode(t, failure.RateLimited, getError(node.admin.VerifyTenant(t.Context(), "busy")))
	require.NoError(t, getError(node.admin.VerifyTenant(t.Context(), "other")))
	node.handler.Close()
	assert.NotNil(t, node.handler.operations.findOperation(operationID).getState().FinishedAt)
}

func TestLimiterEnforcesTheNodeLimitAndRemovesIdleTenants(t *testing.T) {
	requests := newLimiter("requests", 3, 2, func(scope) bool { return false })
	first, err := requests.reserve(scope{name: "first"}, 2)
	require.NoError(t, err)
	requireCode(t, failure.RateLimited, getError(requests.reserve(scope{name: "second"}, 2)))
	first.release()
	assert.Empty(t, requests.tenantUsage)
	require.NoError(t, getError(requests.reserve(scope{name: "second"}, 2)))
}

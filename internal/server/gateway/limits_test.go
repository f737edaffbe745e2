package gateway_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestSizeLimits(t *testing.T) {
	nodes := apitest.StartCluster(t, 2, "max_request_bytes=1MiB", "max_import_bytes=8KiB").Nodes
	nodes[1].CreateTenant("shop")
	for _, node := range nodes {
		result, err := node.Admin.ExecuteSQL(t.Context(), "shop", "SELECT length(?)", make([]byte, 700_000))
		require.NoError(t, err)
		assert.EqualValues(t, 700_000, result.Rows[0][0])
		apitest.RequireCode(t, failure.TooLarge, apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "shop", "SELECT ?", make([]byte, 800_000))))
		for _, declaredSize := range []int64{9000, -1} {
			apitest.RequireCode(t, failure.TooLarge, apitest.GetError(node.Admin.ImportTenant(t.Context(), "large", bytes.NewReader(make([]byte, 9000)), declaredSize)))
		}
	}
}

func TestTenantAtItsConcurrencyLimitAffectsNoOtherCaller(t *testing.T) {
	node := apitest.StartCluster(t, 1, "max_tenant_requests=1").Nodes[0]
	node.CreateTenant("other")
	node.CreateTenant("busy").Fixture.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		assert.Equal(t, failure.RateLimited, failure.CodeOf(apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "busy", "SELECT 1"))))
		assert.NoError(t, apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "other", "SELECT 1")))
		assert.NoError(t, apitest.GetError(node.Admin.GetStatus(t.Context(), "busy")))
		return failure.Errorf(failure.BacklogFull, "the hook ran")
	}})
	require.ErrorContains(t, apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "busy", "CREATE TABLE t (x)")), "the hook ran")
}

func TestRequestRateIsPerTenant(t *testing.T) {
	node := apitest.StartCluster(t, 1, "tenant_request_rate=1").Nodes[0]
	node.CreateTenant("busy")
	node.CreateTenant("other")
	var err error
	for attempt := 0; attempt < 100 && err == nil; attempt++ {
		_, err = node.Admin.ExecuteSQL(t.Context(), "busy", "SELECT 1")
	}
	apitest.RequireCode(t, failure.RateLimited, err)
	require.NoError(t, apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "other", "SELECT 1")))
}

package sqlapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func TestTransactionEndsAtTheRequestLimit(t *testing.T) {
	for end, expectedValues := range map[string]string{"ROLLBACK": "later", "COMMIT": "open,later"} {
		for refusingIndex := range 2 {
			nodes := apitest.StartCluster(t, 2, "max_tenant_requests=8", "transaction_timeout=1h").Nodes
			nodes[1].CreateTenant("shop")
			holder, writer := &testStream{t: t, entry: nodes[0]}, &testStream{t: t, entry: nodes[0]}
			for _, sql := range []string{"CREATE TABLE t (x)", "BEGIN", "INSERT INTO t VALUES ('open')"} {
				require.Empty(t, holder.executeSQL(sql))
			}
			limits := nodes[refusingIndex].Handler.Gateway.Limits
			apitest.WaitUntilUsed(t, limits.SQLRequests, 0)
			slots, err := limits.SQLRequests.Reserve(gateway.Scope{Name: "shop"}, 8)
			require.NoError(t, err)
			require.Equal(t, failure.RateLimited, writer.executeSQL(end), "a stream without a transaction")
			require.Empty(t, holder.executeSQL(end))
			slots.Release()
			apitest.WaitUntilUsed(t, limits.TransactionEnds, 0)
			require.Empty(t, writer.executeSQL(laterInsert))
			result, err := nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "SELECT group_concat(x) FROM t")
			require.NoError(t, err)
			require.Equal(t, expectedValues, result.Rows[0][0])
		}
	}
}

func TestRollbackIsExemptFromTheRequestRate(t *testing.T) {
	node := apitest.StartCluster(t, 1, "tenant_request_rate=2", "transaction_timeout=1h").Nodes[0]
	node.CreateTenant("shop")
	stream := &testStream{t: t, entry: node}
	require.Empty(t, stream.executeSQL("BEGIN IMMEDIATE"))
	for attemptCount := 0; stream.executeSQL("SELECT 1") != failure.RateLimited; attemptCount++ {
		require.Less(t, attemptCount, 1000)
	}
	require.Empty(t, stream.executeSQL("ROLLBACK"))
}

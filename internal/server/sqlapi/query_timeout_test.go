package sqlapi_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestOnlyTheAdminTokenReplacesTheQueryTimeout(t *testing.T) {
	const infiniteQuery = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[0].CreateTenant("shop")
	ownerToken := nodes[0].CreateToken("shop", adminapi.AccessOwner).Token
	for _, entry := range nodes {
		_, err := entry.Admin.WithQueryTimeout(123*time.Millisecond).ExecuteSQL(t.Context(), "shop", infiniteQuery)
		require.ErrorContains(t, err, "query timeout of 123ms")

		_, err = entry.NewClient(ownerToken).WithQueryTimeout(time.Hour).ExecuteSQL(t.Context(), "shop", "SELECT 1")
		apitest.RequireCode(t, failure.Forbidden, err)

		for _, value := range []string{"10", "0s", "-1h", "169h", "forever"} {
			response, body := entry.SendRequest(apitest.AdminToken, "POST /db/shop/v2/pipeline", `{"requests":[]}`,
				client.QueryTimeoutHeader+": "+value)
			require.Equal(t, http.StatusBadRequest, response.StatusCode, value)
			require.Contains(t, body, client.QueryTimeoutHeader)
		}
	}
}

package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestSQLRouteRefusesAMalformedPointParameter(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("shop")
	for _, query := range []string{"txid=2;", "txid=2%", "tls=0;txid=2", "txid%3D2", "at=%32"} {
		response, _ := node.SendRequest(node.Handler.Gateway.Config.AdminToken, "POST /db/shop/v2/pipeline?"+query, apitest.SelectPipeline)
		require.Equal(t, http.StatusBadRequest, response.StatusCode, query)
	}
}

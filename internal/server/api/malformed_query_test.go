package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSQLRouteRefusesAMalformedPointParameter(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("shop")
	for _, query := range []string{"txid=2;", "txid=2%", "tls=0;txid=2", "txid%3D2", "at=%32"} {
		response, _ := node.sendRequest(node.handler.options.Config.AdminToken, "POST /db/shop/v2/pipeline?"+query, selectPipeline)
		require.Equal(t, http.StatusBadRequest, response.StatusCode, query)
	}
}

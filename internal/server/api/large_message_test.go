package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestMessageWithinTheLimitRunsThroughEveryNode(t *testing.T) {
	nodes := startCluster(t, 2, "max_request_bytes=1MiB").nodes
	nodes[0].createTenant("shop")
	text := strings.Repeat("x", 600_000)
	for _, node := range nodes {
		socket := node.dialSocket(t, "shop")
		require.Empty(t, socket.sendHello(node.createToken("shop", adminapi.AccessReadOnly).Token))
		require.Empty(t, socket.sendRequest(`"type":"open_stream","stream_id":0`))
		require.Empty(t, socket.sendRequest(`"type":"store_sql","sql_id":1,"sql":"SELECT length(?) AS n --`+text+`"`))
		require.Empty(t, socket.sendRequest(`"type":"execute","stmt":{"sql_id":1,"args":[{"type":"text","value":"`+text+`"}]}`))
	}
}

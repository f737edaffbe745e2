package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

func TestRefusedFetchOfACommittedCursorHasAnUnknownOutcome(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("shop")
	socket := node.dialSocket(t, "shop")
	require.Empty(t, socket.sendHello(node.createToken("shop", adminapi.AccessReadWrite).Token))
	require.Empty(t, socket.sendRequest(`"type":"open_stream","stream_id":0`))
	require.Empty(t, socket.sendRequest(`"type":"open_cursor","batch":{"steps":[{"stmt":{"sql":"CREATE TABLE paid(id)"}}]}`))
	node.revokeAllTokens("shop")
	require.Equal(t, failure.OutcomeUnknown, socket.sendRequest(`"type":"fetch_cursor","cursor_id":0,"max_count":9`))
}

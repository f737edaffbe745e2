package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

// fetchWithRevokedToken returns the error code of a fetch from a cursor that has run sql.
func fetchWithRevokedToken(t *testing.T, sql string) failure.Code {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("shop")
	socket := node.dialSocket(t, "shop")
	require.Empty(t, socket.sendHello(node.createToken("shop", adminapi.AccessReadWrite).Token))
	require.Empty(t, socket.sendRequest(`"type":"open_stream","stream_id":0`))
	require.Empty(t, socket.sendRequest(`"type":"open_cursor","batch":{"steps":[{"stmt":{"sql":"`+sql+`"}}]}`))
	node.revokeAllTokens("shop")
	return socket.sendRequest(`"type":"fetch_cursor","cursor_id":0,"max_count":9`)
}

func TestRefusedFetchOfACommittedCursorHasAnUnknownOutcome(t *testing.T) {
	require.Equal(t, failure.OutcomeUnknown, fetchWithRevokedToken(t, "CREATE TABLE paid(id)"))
}

func TestRefusedFetchOfACursorThatBeganATransactionHasAnUnknownOutcome(t *testing.T) {
	require.Equal(t, failure.OutcomeUnknown, fetchWithRevokedToken(t, "BEGIN"))
	require.Equal(t, failure.Unauthorized, fetchWithRevokedToken(t, "SELECT 1"))
}

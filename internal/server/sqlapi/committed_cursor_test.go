package sqlapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

// fetchWithRevokedToken returns the error code of a fetch from a cursor that has run sql.
func fetchWithRevokedToken(t *testing.T, sql string) failure.Code {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("shop")
	socket := node.DialSocket(t, "shop")
	require.Empty(t, socket.SendHello(node.CreateToken("shop", adminapi.AccessReadWrite).Token))
	require.Empty(t, socket.SendRequest(`"type":"open_stream","stream_id":0`))
	require.Empty(t, socket.SendRequest(`"type":"open_cursor","batch":{"steps":[{"stmt":{"sql":"`+sql+`"}}]}`))
	node.RevokeAllTokens("shop")
	return socket.SendRequest(`"type":"fetch_cursor","cursor_id":0,"max_count":9`)
}

func TestRefusedFetchOfACommittedCursorHasAnUnknownOutcome(t *testing.T) {
	require.Equal(t, failure.OutcomeUnknown, fetchWithRevokedToken(t, "CREATE TABLE paid(id)"))
}

func TestRefusedFetchOfACursorThatBeganATransactionHasAnUnknownOutcome(t *testing.T) {
	require.Equal(t, failure.OutcomeUnknown, fetchWithRevokedToken(t, "BEGIN"))
	require.Equal(t, failure.Unauthorized, fetchWithRevokedToken(t, "SELECT 1"))
}

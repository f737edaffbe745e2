package clients_test

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tursodatabase/libsql-client-go/libsql"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// useWebSocket returns target with the scheme ws.
func useWebSocket(target endpoint) endpoint {
	target.url = "ws" + strings.TrimPrefix(target.url, "http")
	return target
}

// openSocket returns one WebSocket, which database/sql cannot replace.
func openSocket(t *testing.T, url, token string) (*sql.Conn, error) {
	connector, err := libsql.NewConnector(url, libsql.WithAuthToken(token))
	require.NoError(t, err)
	return sql.OpenDB(connector).Conn(t.Context())
}

func TestWebSocketFollowsItsTenantAndItsToken(t *testing.T) {
	const name, insert = "shop", "INSERT INTO items VALUES (1)"
	cluster, ctx := clustertest.Start(t, devcluster.Options{}), t.Context()
	admin := client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})
	target := useWebSocket(createEndpoint(t, cluster, name, false))
	executeOnNewSocket := func(url, token, query string) error {
		socket, err := openSocket(t, url, token)
		if err == nil {
			_, err = socket.ExecContext(ctx, query)
		}
		return err
	}
	writer, err := openSocket(t, target.url, target.writeToken)
	require.NoError(t, err)
	_, err = writer.ExecContext(ctx, "CREATE TABLE items(value)")
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		lost, err := writer.BeginTx(ctx, nil)
		require.NoError(t, err)
		before, err := admin.GetStatus(ctx, name)
		require.NoError(t, err)
		_, err = admin.MoveTenant(ctx, name, node.ID)
		require.NoError(t, err)
		_, err = lost.ExecContext(ctx, insert)
		require.Equal(t, before.Owner != node.ID, err != nil, "%v", err)
		_ = lost.Rollback() // It fails after a move.
		_, err = writer.ExecContext(ctx, insert)
		require.NoError(t, err)
	}
	var count int
	require.NoError(t, writer.QueryRowContext(ctx, "SELECT count(*) FROM items").Scan(&count))
	require.Equal(t, len(cluster.Nodes), count)

	require.NoError(t, executeOnNewSocket(strings.TrimSuffix(target.url, "/"), target.readToken, "SELECT 1"))
	require.ErrorContains(t, executeOnNewSocket(target.url, target.readToken, insert), "read-only")
	other := createEndpoint(t, cluster, "other", false)
	require.ErrorContains(t, executeOnNewSocket(target.url, other.writeToken, "SELECT 1"), "handshake error")

	pastURL := strings.TrimSuffix(target.url, "/") + "@2/"
	require.ErrorContains(t, executeOnNewSocket(pastURL, target.writeToken, "SELECT 1"), "handshake error")
	past, err := openSocket(t, pastURL, cluster.Info.AdminToken)
	require.NoError(t, err)
	require.NoError(t, past.QueryRowContext(ctx, "SELECT count(*) FROM items").Scan(&count))
	require.Equal(t, 1, count)

	_, err = admin.RevokeTokens(ctx, name, adminapi.RevokeRequest{Token: target.writeToken})
	require.NoError(t, err)
	_, err = writer.ExecContext(ctx, insert)
	require.ErrorContains(t, err, "revoked")
}

package admin_test

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestAuditLogRecordsEachChangeWithoutSecrets(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[1].CreateTenant("shop")
	ctx, admin := t.Context(), nodes[0].Admin
	token := nodes[0].CreateToken("shop", adminapi.AccessOwner)
	customer := nodes[0].NewClient(token.Token)
	fork, err := customer.ForkTenant(ctx, "shop", "copy", chain.AtTxid(3))
	require.NoError(t, err)
	require.Error(t, apitest.GetError(admin.ForkTenant(ctx, "shop", "copy", chain.AtTxid(3))))
	require.NoError(t, apitest.GetError(admin.RestoreTenant(ctx, "shop", chain.AtTxid(3))))
	require.NoError(t, apitest.GetError(admin.RevokeTokens(ctx, "shop", adminapi.RevokeRequest{Token: token.Token})))
	require.NoError(t, apitest.GetError(admin.DeleteTenant(ctx, "copy")))
	require.NoError(t, apitest.GetError(admin.MoveTenant(ctx, "shop", "node-0")))
	require.NoError(t, apitest.GetError(nodes[1].Admin.AcceptLoss(ctx, "node-0", adminapi.AcceptLossRequest{Confirm: "node-0"})))

	content, events := readAuditLog(t, nodes[1])
	assert.Equal(t, []string{
		"create_token admin ok", "fork token:" + token.ID + " ok", "fork admin tenant_exists", "restore admin ok",
		"revoke_tokens admin ok", "delete admin ok", "move admin ok", "accept_loss admin ok",
	}, events)
	for _, secret := range []string{apitest.AdminToken, apitest.ClusterSecret, token.Token, fork.Token} {
		assert.NotContains(t, string(content), secret)
	}
}

func TestAuditLogRecordsCreationsAndDownloads(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	ctx, admin := t.Context(), node.Admin
	require.NoError(t, apitest.GetError(admin.CreateTenant(ctx, "shop", adminapi.CreateRequest{})))
	require.NoError(t, apitest.GetError(admin.ImportUpload(ctx, "copy", newDumpUpload("CREATE TABLE a (b);"))))
	require.Error(t, apitest.GetError(admin.ImportUpload(ctx, "other", newDumpUpload("CREATE TABEL a (b);"))))
	require.NoError(t, apitest.GetError(admin.ExportTenant(ctx, "shop", io.Discard)))
	require.NoError(t, apitest.GetError(admin.DownloadPoint(ctx, "shop", chain.AtTxid(0), io.Discard)))
	// A download's last record follows its last byte.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, events := readAuditLog(t, node)
		assert.ElementsMatch(collector, []string{
			"create admin ok", "import admin ok", "import admin invalid_request", "export admin ok", "download admin ok",
		}, events)
	}, time.Minute, 10*time.Millisecond)
}

// readAuditLog returns the log, and "ACTION ACTOR OUTCOME" for each action that has ended.
func readAuditLog(t *testing.T, node *apitest.Node) (content []byte, events []string) {
	content, err := node.ReadAuditLog()
	require.NoError(t, err)
	for line := range bytes.Lines(content) {
		var record struct{ Action, Actor, Client, Outcome string }
		require.NoError(t, json.Unmarshal(line, &record))
		assert.Contains(t, record.Client, "127.0.0.1:")
		if record.Outcome != "started" {
			events = append(events, record.Action+" "+record.Actor+" "+record.Outcome)
		}
	}
	return content, events
}

package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func newDumpUpload(dump string) client.Upload {
	return client.Upload{Format: adminapi.FormatDump, Content: strings.NewReader(dump), Size: -1}
}

func TestDryRunOfAnImportCreatesNothing(t *testing.T) {
	const dump = "CREATE TABLE a (id INTEGER PRIMARY KEY, parent REFERENCES a);"
	for _, node := range startCluster(t, 2).nodes {
		for _, admin := range []*client.Client{node.admin, node.newPollingClient()} {
			report, err := admin.CheckImport(t.Context(), "shop", newDumpUpload(dump))
			require.NoError(t, err)
			require.Len(t, report.Differences, 1)
			assert.Equal(t, "foreign_keys_on", report.Differences[0].Code)
		}
		response, _ := node.sendRequest(adminToken, "PUT /v1/tenants/shop?dry_run=true", "")
		assert.Equal(t, http.StatusBadRequest, response.StatusCode)
		requireCode(t, failure.TenantNotFound, getError(node.admin.ExportTenant(t.Context(), "shop", io.Discard)))
	}
}

func TestAuditLogRecordsCreationsAndDownloads(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	ctx, admin := t.Context(), node.admin
	require.NoError(t, getError(admin.CreateTenant(ctx, "shop", adminapi.CreateRequest{})))
	require.NoError(t, getError(admin.ImportUpload(ctx, "copy", newDumpUpload("CREATE TABLE a (b);"))))
	require.Error(t, getError(admin.ImportUpload(ctx, "other", newDumpUpload("CREATE TABEL a (b);"))))
	require.NoError(t, getError(admin.ExportTenant(ctx, "shop", io.Discard)))
	require.NoError(t, getError(admin.DownloadPoint(ctx, "shop", chain.AtTxid(0), io.Discard)))
	// A download's last record follows its last byte.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, events := readAuditLog(t, node)
		assert.ElementsMatch(collector, []string{
			"create admin ok", "import admin ok", "import admin invalid_request", "export admin ok", "download admin ok",
		}, events)
	}, time.Minute, 10*time.Millisecond)
}

// readAuditLog returns the log, and "ACTION ACTOR OUTCOME" for each action that has ended.
func readAuditLog(t *testing.T, node *fakeNode) (content []byte, events []string) {
	content, err := os.ReadFile(node.handler.auditLog.path)
	require.NoError(t, err)
	for line := range bytes.Lines(content) {
		var record auditRecord
		require.NoError(t, json.Unmarshal(line, &record))
		assert.Contains(t, record.Client, "127.0.0.1:")
		if record.Outcome != "started" {
			events = append(events, record.Action+" "+record.Actor+" "+record.Outcome)
		}
	}
	return content, events
}

package admin_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/client"
)

func newDumpUpload(dump string) client.Upload {
	return client.Upload{Format: adminapi.FormatDump, Content: strings.NewReader(dump), Size: -1}
}

func TestDryRunOfAnImportCreatesNothing(t *testing.T) {
	const dump = "CREATE TABLE a (id INTEGER PRIMARY KEY, parent REFERENCES a);"
	for _, node := range apitest.StartCluster(t, 2).Nodes {
		for _, admin := range []*client.Client{node.Admin, node.NewPollingClient()} {
			report, err := admin.CheckImport(t.Context(), "shop", newDumpUpload(dump))
			require.NoError(t, err)
			require.Len(t, report.Differences, 1)
			assert.Equal(t, "foreign_keys_on", report.Differences[0].Code)
		}
		response, _ := node.SendRequest(apitest.AdminToken, "PUT /v1/tenants/shop?dry_run=true", "")
		assert.Equal(t, http.StatusBadRequest, response.StatusCode)
		apitest.RequireCode(t, failure.TenantNotFound, apitest.GetError(node.Admin.ExportTenant(t.Context(), "shop", io.Discard)))
	}
}

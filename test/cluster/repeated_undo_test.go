package cluster_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestRepeatedTableRestoreKeepsTheWritesAfterTheFirst(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.createTenant("shop")
	f.execute("shop", "INSERT INTO items VALUES (1, 'discarded')")
	owner, others := f.findOwner("shop")
	startRestore := func() (operationPath string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, others[0].URL+"/v1/tenants/shop/restore-table",
			strings.NewReader(`{"table": "items", "txid": 1, "replace": true}`))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.Info.AdminToken)
		request.Header.Set("Prefer", "respond-async, attempt=1")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusAccepted, response.StatusCode)
		return response.Header.Get("Location")
	}
	firstPath := startRestore()
	for state := adminapi.OperationRunning; state != adminapi.OperationSucceeded; {
		operation, err := client.Call[adminapi.Operation](t.Context(), f.admin, http.MethodGet, firstPath+"?wait=10s", nil)
		require.NoError(t, err)
		require.Nil(t, operation.Error)
		state = operation.State
	}
	f.execute("shop", "INSERT INTO items VALUES (2, 'later')")

	require.NoError(t, owner.Kill())
	require.NoError(t, owner.Restart(t.Context()))
	status := f.waitForStatus("shop")
	require.Equal(t, firstPath, startRestore())
	require.Equal(t, status.CommitTxid, f.waitForStatus("shop").CommitTxid)
	require.Len(t, f.execute("shop", "SELECT 1 FROM items WHERE payload = 'later'").Rows, 1)

	audit, err := os.ReadFile(filepath.Join(owner.DataDir, "audit.log"))
	require.NoError(t, err)
	require.Regexp(t, `"action":"restore_table".*"outcome":"ok".*"txid":3,"undo_txid":2`, string(audit))
}

package lifecycle_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestOverlappingSmallCommitsAndDeletionsStopAtTheLogCeiling(t *testing.T) {
	for label, test := range map[string]struct {
		sql                     string
		rowBytes, expectedCount int
	}{
		"small inserts":   {"INSERT INTO archive VALUES (randomblob(%d))", 300_000, 5},
		"small deletions": {"DELETE FROM items -- %d", 300_000, 5},
		"large deletions": {"DELETE FROM items -- %d", 600_000, 3},
	} {
		t.Run(label, func(t *testing.T) {
			options := newSingleNodeOptions(0)
			options.Settings.MaxLogBytes = 1 << 20
			runWithOptions(t, options, func(f *fixture) {
				statuses, batons := f.createTenantsWithTable(8), map[string]any{}
				runScript := func(tenant, sql string) (sqlError any) {
					response, err := client.Call[map[string]any](f.ctx, f.admin, "POST", "/db/"+tenant+"/v2/pipeline",
						map[string]any{"baton": batons[tenant], "requests": []any{map[string]any{"type": "sequence", "sql": sql}}})
					require.NoError(f.t, err)
					batons[tenant] = response["baton"]
					return response["results"].([]any)[0].(map[string]any)["error"]
				}
				for _, status := range statuses {
					require.Nil(f.t, runScript(status.Name, fmt.Sprintf("CREATE TABLE archive(payload); INSERT INTO items VALUES (1); "+
						"CREATE TRIGGER keep AFTER DELETE ON items BEGIN INSERT INTO archive VALUES (randomblob(%d)); END", test.rowBytes)))
				}
				f.refuseUploads("/")
				for _, status := range statuses {
					require.Nil(f.t, runScript(status.Name, "BEGIN; "+fmt.Sprintf(test.sql, test.rowBytes)))
				}
				for index, status := range statuses {
					if sqlError := runScript(status.Name, "COMMIT"); index < test.expectedCount {
						require.Nil(f.t, sqlError)
					} else {
						require.Contains(f.t, fmt.Sprint(sqlError), "backlog_full", "index is %d", index)
					}
				}
				f.refuseUploads()
				f.waitUntil(func() error {
					_, err := f.admin.ExecuteSQL(f.ctx, statuses[len(statuses)-1].Name, "DELETE FROM items")
					return err
				})
			})
		})
	}
}

func TestOverlappingInPlaceRestoresMeetTheLogLimit(t *testing.T) {
	const rowBytes, maxLogBytes = 600_000, 1 << 20
	options := newSingleNodeOptions(0)
	options.Settings.MaxLogBytes = maxLogBytes
	runWithOptions(t, options, func(f *fixture) {
		statuses := f.createTenantsWithTable(6)
		for _, status := range statuses {
			for _, sql := range []string{"INSERT INTO items VALUES (randomblob(%d))", "UPDATE items SET payload = randomblob(%d)"} {
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, status.Name, fmt.Sprintf(sql, rowBytes)))
				f.requireSuccess(f.admin.SyncTenant(f.ctx, status.Name))
				f.requireSuccess(f.admin.CompactTenant(f.ctx, status.Name))
				time.Sleep(2 * time.Minute) // The log is released.
			}
		}
		f.refuseUploads("/segments/")
		f.delayStoreResponses(300 * time.Millisecond)
		var committedCount atomic.Int64
		runConcurrently(statuses, func(status adminapi.TenantStatus) {
			if _, err := f.admin.RestoreTenant(f.ctx, status.Name, chain.AtTxid(2)); err == nil {
				committedCount.Add(1)
			} else {
				assert.Equal(f.t, failure.BacklogFull, failure.CodeOf(err), "error: %v", err)
			}
		})
		require.EqualValues(f.t, 2, committedCount.Load(), "the second one fills the log")
	})
}

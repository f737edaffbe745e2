package lifecycle_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func newDiffQuery(from, to chain.Txid) adminapi.DiffQuery {
	return adminapi.DiffQuery{From: chain.AtTxid(from), To: chain.AtTxid(to)}
}

// listChangedKeys returns the operation, table and key of each change in all pages.
func (f *fixture) listChangedKeys(tenant string, query adminapi.DiffQuery) (keys []string) {
	f.t.Helper()
	for page, err := range f.admin.ReadDiffPages(f.ctx, tenant, query) {
		require.NoError(f.t, err)
		for _, change := range page.Changes {
			keys = append(keys, fmt.Sprintf("%s %s %s", change.Operation, change.Table, change.Key))
		}
	}
	return keys
}

func listItemChanges(operation string, firstRowID, lastRowID int) (keys []string) {
	for rowID := firstRowID; rowID <= lastRowID; rowID++ {
		keys = append(keys, fmt.Sprintf(`%s items {"rowid":%d}`, operation, rowID))
	}
	return keys
}

func TestDiffAcceptsEachKindOfPointAndRefusesBadInput(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		mark := f.createMark(name, "release", "")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.insertRows(2)
		for _, from := range []chain.Point{chain.AtTxid(3), chain.AtTime(chain.TimeOf(mark.Receipt.Timestamp)), {Mark: mark.Name}} {
			require.Equal(f.t, listItemChanges("insert", 3, 4), f.listChangedKeys(name, adminapi.DiffQuery{From: from, Limit: 1}))
			require.Equal(f.t, listItemChanges("delete", 3, 4), f.listChangedKeys(name, adminapi.DiffQuery{From: chain.AtTxid(5), To: from}))
		}
		first, err := f.admin.ReadDiffPage(f.ctx, name, adminapi.DiffQuery{From: chain.AtTxid(0), Limit: 1})
		require.NoError(f.t, err)
		require.Equal(f.t, f.checksums[5], first.To.Checksum)
		require.Equal(f.t, "CREATE TABLE items(payload)", *first.SchemaChanges[0].After)
		for query, expected := range map[string]failure.Code{
			"txid=5": "", "from_txid=5": "", "from_txid=0&table=ITEMS": "", "from_txid=0&cursor=" + first.NextCursor: "",
			"": failure.InvalidRequest, "txid=0": failure.InvalidRequest, "txid=2&to_txid=3": failure.InvalidRequest,
			"from_txid=1&from_mark=release": failure.InvalidRequest, "from_time=today": failure.InvalidRequest,
			"txid=2&table=": failure.InvalidRequest, "txid=2&format=csv": failure.InvalidRequest, "txid=2&limit=10001": failure.InvalidRequest,
			"txid=2&cursor=AAAA": failure.InvalidRequest, "from_txid=1&cursor=" + first.NextCursor: failure.InvalidRequest,
			"from_txid=0&table=items&cursor=" + first.NextCursor: failure.InvalidRequest,
			"txid=2&table=absent":                                failure.NotFound, "from_mark=absent": failure.NotFound, "txid=6": failure.NotBackedUp,
			"from_time=1999-01-01T00:00:00Z": failure.PointExpired,
		} {
			_, err := client.Call[adminapi.DiffPage](f.ctx, f.admin, http.MethodGet, "/v1/tenants/"+name+"/diff?"+query, nil)
			require.Equal(f.t, expected, failure.CodeOf(err), "%s: %v", query, err)
		}
	})
}

func TestDiffCursorKeepsItsPointsAcrossWritesMovesAndFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(4)
		query := adminapi.DiffQuery{From: chain.AtTxid(1), Limit: 1}
		for index, disturb := range []func(){
			func() { f.commit("DELETE FROM items") },
			func() { f.moveTenant(f.Machines[1]) },
			func() {
				f.killNode(f.Machines[1])
				f.waitForFailover(f.Machines[1])
				f.requireRowCount(f.admin, 0)
			},
		} {
			page, err := f.admin.ReadDiffPage(f.ctx, name, query)
			require.NoError(f.t, err)
			require.JSONEq(f.t, fmt.Sprintf(`{"rowid":%d}`, index+1), string(page.Changes[0].Key))
			query.Cursor = page.NextCursor
			disturb()
		}
		require.Equal(f.t, listItemChanges("insert", 4, 4), f.listChangedKeys(name, query))
	})
}

func TestDiffNeedsAnOwnerTokenAndIsAuditedOnce(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		owner, query := f.NewClient(f.Machines[1], token.Token), adminapi.DiffQuery{From: chain.AtTxid(1), Limit: 1}
		for _, err := range owner.ReadDiffPages(f.ctx, name, query) {
			require.NoError(f.t, err)
		}
		log, err := vfs.ReadFile(f.owner.Disk.NewProcess(nil), filepath.Join(f.owner.GetSettings().DataDir, "audit.log"))
		require.NoError(f.t, err)
		require.Len(f.t, regexp.MustCompile(`"action":"read_diff".*"from_txid":1.*"to_txid":4`).FindAll(log, -1), 1)
		f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
		_, err = owner.ReadDiffPage(f.ctx, name, query)
		f.requireCode(failure.Unauthorized, err)
	})
}

func TestDiffReadsForksAndDeletedAndDormantTenants(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.requireSuccess(f.admin.ForkTenantWithExpiry(f.ctx, name, "fork", chain.AtTxid(3), "1h"))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "fork", "UPDATE items SET payload = 0"))
		require.Equal(f.t, listItemChanges("update", 1, 2), f.listChangedKeys("fork", adminapi.DiffQuery{From: chain.AtTxid(3)}))
		f.requireSuccess(f.admin.ResetFork(f.ctx, "fork", chain.AtTxid(4)))
		require.Equal(f.t, listItemChanges("insert", 3, 3), f.listChangedKeys("fork", adminapi.DiffQuery{From: chain.AtTxid(3)}))
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, "fork"))

		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		require.Equal(f.t, listItemChanges("insert", 2, 3), f.listChangedKeys(name, adminapi.DiffQuery{From: chain.AtTxid(2)}))
		f.waitUntilDormant()
		require.Equal(f.t, listItemChanges("insert", 1, 3), f.listChangedKeys(name, adminapi.DiffQuery{From: chain.AtTxid(1), Limit: 2}))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		require.Equal(f.t, listItemChanges("insert", 1, 2), f.listChangedKeys("id:"+f.id.String(), newDiffQuery(0, 3)))
	})
}

func TestDiffSpansBothKindsOfInPlaceRestore(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.switchToTarget()
		require.Empty(f.t, f.listChangedKeys(name, newDiffQuery(targetTxid, switchedTxid)))
		require.Len(f.t, f.listChangedKeys(name, newDiffQuery(switchedTxid-1, switchedTxid)), 400+1)
		f.insertRows(2)
		require.Equal(f.t, listItemChanges("insert", 2, 4), f.listChangedKeys(name, newDiffQuery(snapshotTxid, switchedTxid+2)))
		f.rewindToTxid(switchedTxid + 1)
		require.Equal(f.t, listItemChanges("delete", 4, 4), f.listChangedKeys(name, newDiffQuery(switchedTxid+2, switchedTxid+3)))
		require.Equal(f.t, listItemChanges("insert", 3, 3), f.listChangedKeys(name, newDiffQuery(switchedTxid, switchedTxid+3)))
	})
}

func TestDiffStartsAtAMarkWhoseLaterHistoryHasExpired(t *testing.T) {
	runWithHeldMark(t, "", func(f *fixture, mark adminapi.Mark, _ string) {
		query := adminapi.DiffQuery{From: chain.Point{Mark: mark.Name}, Table: "items", Limit: 1}
		require.Equal(f.t, listItemChanges("insert", 3, 4), f.listChangedKeys(name, query)[:2])
		_, err := f.admin.ReadDiffPage(f.ctx, name, adminapi.DiffQuery{From: chain.AtTxid(mark.Receipt.Txid + 1)})
		f.requireCode(failure.PointExpired, err)
	})
}

func TestDiffNamesADamagedObjectAndOutlastsAStoreOutage(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.moveTenant(f.Machines[1])
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: "/segments/"}))
		_, err := f.admin.ReadDiffPage(f.ctx, name, newDiffQuery(1, 3))
		f.requireCode(failure.Unavailable, err)
		require.NoError(f.t, f.Store.SetFaults(1))
		time.Sleep(time.Minute)
		require.Equal(f.t, listItemChanges("insert", 1, 2), f.listChangedKeys(name, newDiffQuery(1, 3)))

		key := f.listKeys(manifest.KindSegment)[0]
		f.moveTenant(f.Machines[2])
		f.damageObjects(emulator.DamageDelete, key)
		_, err = f.admin.ReadDiffPage(f.ctx, name, newDiffQuery(1, 3))
		f.requireCode(failure.ObjectMissing, err)
		require.ErrorContains(f.t, err, key)
	})
}

package lifecycle_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const countItemsSQL = "SELECT count(*), bilberry_txid() FROM items"

// requirePastTxid requires that point is txid, at which createTenant has inserted txid-1 rows.
func (f *fixture) requirePastTxid(caller *client.Client, point string, txid int64) {
	f.t.Helper()
	result, err := caller.ExecuteSQL(f.ctx, name+"@"+point, countItemsSQL)
	require.NoError(f.t, err)
	require.Equal(f.t, []client.Values{{txid - 1, txid}}, result.Rows)
	require.EqualValues(f.t, txid, result.Txid)
}

func (f *fixture) requirePastError(caller *client.Client, point, sql string, expected failure.Code) error {
	f.t.Helper()
	_, err := caller.ExecuteSQL(f.ctx, name+"@"+point, sql)
	f.requireCode(expected, err)
	return err
}

func TestPastSQLReadsEachPointAndWritesNone(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(4)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.insertRows(2)
		for txid := int64(2); txid <= 7; txid++ {
			receipt, err := f.admin.ResolvePoint(f.ctx, name, chain.AtTxid(chain.Txid(txid)))
			require.NoError(f.t, err)
			f.requirePastTxid(f.admin, fmt.Sprint(txid), txid)
			f.requirePastTxid(f.admin, receipt.Timestamp.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano), txid)
			f.requirePastTxid(f.admin, receipt.Timestamp.Add(-1).Format(time.RFC3339Nano), txid-1)
		}
		for _, sql := range []string{"DELETE FROM items", "VACUUM", "PRAGMA user_version=1"} {
			_, err := f.admin.ExecuteSQL(f.ctx, name+"@3", sql)
			require.ErrorContains(f.t, err, "read-only", sql)
		}
		for point, expected := range map[string]failure.Code{
			"": failure.InvalidRequest, "-1": failure.InvalidRequest, "2001-01-01": failure.InvalidRequest,
			"8": failure.NotBackedUp, "1999-01-01T00:00:00Z": failure.PointExpired,
		} {
			_ = f.requirePastError(f.admin, point, countItemsSQL, expected)
		}
		f.insertRows(1)
		f.requirePastTxid(f.admin, "8", 8)
	})
}

func TestPastSQLNeedsAnOwnerTokenAndIsAudited(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		connect := func(access adminapi.Access) *client.Client {
			token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: access})
			require.NoError(f.t, err)
			return f.NewClient(f.Machines[1], token.Token)
		}
		revoked := connect(adminapi.AccessOwner)
		for range 3 {
			f.requirePastTxid(revoked, "2", 2)
		}
		log, err := vfs.ReadFile(f.owner.Disk.NewProcess(nil),
			filepath.Join(f.owner.GetSettings().DataDir, "audit.log"))
		require.NoError(f.t, err)
		require.Len(f.t, regexp.MustCompile(`"action":"past_sql".*"point":"txid 2"`).FindAll(log, -1), 1)

		_ = f.requirePastError(connect(adminapi.AccessReadOnly), "2", countItemsSQL, failure.Forbidden)
		_ = f.requirePastError(connect(adminapi.AccessReadWrite), "2", countItemsSQL, failure.Forbidden)
		f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
		_ = f.requirePastError(revoked, "2", countItemsSQL, failure.Unauthorized)

		owner := connect(adminapi.AccessOwner)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requirePastTxid(f.admin, "2", 2)
		f.requirePastTxid(f.admin, "3", 3)
		_ = f.requirePastError(owner, "2", countItemsSQL, failure.TenantNotFound)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		for _, machine := range f.Machines {
			_ = f.requirePastError(f.connect(machine), "2", countItemsSQL, failure.NotBackedUp)
		}
	})
}

func TestBatonOfAPastPointWorksNowhereElse(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
		require.NoError(f.t, err)
		send := func(caller *client.Client, database string, baton any, sql string) (map[string]any, error) {
			request := map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}}
			return client.Call[map[string]any](f.ctx, caller, "POST", "/db/"+database+"/v2/pipeline",
				map[string]any{"baton": baton, "requests": []any{request}})
		}
		response, err := send(f.admin, name+"@2", nil, "BEGIN")
		require.NoError(f.t, err)
		for database, caller := range map[string]*client.Client{name: f.NewClient(f.owner, token.Token),
			name + "@3": f.admin} {
			_, err = send(caller, database, response["baton"], countItemsSQL)
			require.ErrorContains(f.t, err, "baton")
		}
		f.requireSuccess(send(f.admin, name+"@2", response["baton"], countItemsSQL))
	})
}

func TestOpenPastPointsAreBoundedAndExpire(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(pastsql.MaxOwnerPoints)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		var stream *client.Stream
		for index := range pastsql.MaxOwnerPoints {
			stream = f.admin.OpenStream(fmt.Sprint(name, "@", index+2))
			f.requireSuccess(stream.ExecuteBatch(f.ctx, []client.Statement{{SQL: "PRAGMA foreign_keys=OFF"}}))
		}
		_ = f.requirePastError(f.admin, "1", countItemsSQL, failure.RateLimited)
		require.NoError(f.t, stream.Close(f.ctx))
		f.requirePastTxid(f.admin, "1", 1)

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "20s"}))
		f.waitUntil(func() error {
			if _, err := f.admin.ExecuteSQL(f.ctx, name+"@1",
				countItemsSQL); failure.CodeOf(err) != failure.PointExpired {
				return errors.Join(errors.New("the point has not expired"), err)
			}
			return nil
		})
	})
}

func TestPastSQLNamesAMissingObjectAndFollowsAFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		keys := f.listKeys(manifest.KindSegment)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.insertRows(1)
		former := f.owner
		f.killNode(former)
		f.useOtherNode(former)
		f.damageObjects("delete", keys...)
		f.waitForFailover(former)
		f.requirePastTxid(f.admin, "4", 4)
		require.ErrorContains(f.t, f.requirePastError(f.admin, "2", countItemsSQL, failure.ObjectMissing), keys[0])
	})
}

func TestPointCallsShareTheIndexOfALayer(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(6)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(10 * time.Second) // The log answers until it is released.
		readCount := f.countReads(func(_ *cluster.Machine, key string) bool { return strings.Contains(key, "/segments/") })
		for _, txid := range []chain.Txid{3, 4, 3, 4} {
			f.requireSuccess(f.admin.ResolvePoint(f.ctx, name, chain.AtTxid(txid)))
		}
		require.EqualValues(f.t, 3, readCount.Load(), "the index, and the table for each txid")
	})
}

func TestOpenPastPointOutlastsAMoveAndARestore(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requirePastTxid(f.admin, "3", 3)
		f.moveTenant(f.Machines[1])
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)))
		f.moveTenant(f.owner)
		f.requirePastTxid(f.admin, "3", 3)
	})
}

func TestPointCallsReadTheStoreAtABoundedRate(t *testing.T) {
	runScenario(t, func(f *fixture) {
		const readsPerSecond = 512
		f.createTenant(6)
		receipt, err := f.admin.ResolvePoint(f.ctx, name, chain.AtTxid(3))
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(10 * time.Second) // The log answers until it is released.
		startTime := time.Now()
		var calls errgroup.Group
		calls.SetLimit(256)
		for range 3 * readsPerSecond {
			calls.Go(func() error {
				_, err := f.admin.ResolvePoint(f.ctx, name, chain.AtTime(chain.TimeOf(receipt.Timestamp)))
				return err
			})
		}
		require.NoError(f.t, calls.Wait())
		require.GreaterOrEqual(f.t, time.Since(startTime), 2*time.Second)
	})
}

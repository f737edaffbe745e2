package lifecycle_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) createStaffToken(holder string, role adminapi.Role) string {
	token, err := f.admin.CreateStaffToken(f.ctx, adminapi.StaffTokenRequest{Name: holder, Role: role, ExpiresIn: "1h"})
	require.NoError(f.t, err)
	return token.Token
}

// listStoredEvents returns "ACTION OUTCOME" for each record of query in the store, and asks no node.
func (f *fixture) listStoredEvents(query adminapi.AuditQuery) (events []string) {
	page, err := auditstore.ReadPage(f.ctx, auditstore.Store{Store: f.CloneStore(), Kind: layout.AuditObject}, query, "", 10000)
	require.NoError(f.t, err)
	for _, record := range page.Records {
		events = append(events, record.Action+" "+record.Outcome)
	}
	return events
}

func (f *fixture) waitForStoredEvents(query adminapi.AuditQuery, expected ...string) {
	f.t.Helper()
	f.waitUntil(func() error {
		if actual := f.listStoredEvents(query); !slices.Equal(expected, actual) {
			return fmt.Errorf("the store has the events %q, expected %q", actual, expected)
		}
		return nil
	})
}

func (f *fixture) countAuditObjects() (count int) {
	for _, err := range f.CloneStore().List(f.ctx, layout.AuditObject.FormatKey(), "") {
		require.NoError(f.t, err)
		count++
	}
	return count
}

var ofAda = adminapi.AuditQuery{Holder: "ada"}

func TestAuditRecordsOfAStoreOutageSurviveTheLossOfTheirNode(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		staff := f.NewClient(f.owner, f.createStaffToken("ada", adminapi.RoleAdmin))
		f.refuseUploads("audit/")
		f.requireSuccess(staff.ExecuteSQL(f.ctx, name, "DELETE FROM items"))
		f.requireSuccess(staff.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner}))
		f.killNode(f.owner)
		f.owner.Disk.Erase()
		f.waitForFailover(f.owner)
		// The replicas have the only copies, and those must be on their disks.
		for _, machine := range f.Machines[1:] {
			machine.CutPower(1)()
			f.waitUntilReady(machine)
		}
		require.Empty(t, f.listStoredEvents(ofAda))
		f.refuseUploads()
		f.waitForStoredEvents(ofAda, "sql started", "create_token ok")
		page, err := f.admin.ReadAuditLog(f.ctx, ofAda, "", 100)
		require.NoError(t, err)
		require.Equal(t, []string{f.owner.ID}, page.UnconfirmedNodes)
		require.Contains(t, string(page.Records[0].Details), "DELETE FROM items")
	})
}

func TestActionWithoutADurableAuditRecordIsRefused(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		staff := f.NewClient(f.owner, f.createStaffToken("ada", adminapi.RoleAdmin))
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if machine == f.owner && call.Operation == memfs.Sync && strings.Contains(call.Path, "audit-spool") {
				return syscall.EIO
			}
			return nil
		})))
		for _, err := range []error{
			getError(staff.ExecuteSQL(f.ctx, name, "DELETE FROM items")), getError(staff.DeleteTenant(f.ctx, name)),
			getError(staff.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})),
		} {
			require.ErrorContains(t, err, "audit record")
		}
		f.requireRowCount(f.admin, 3)
		f.waitForStoredEvents(ofAda, "sql started", "sql unavailable", "delete started", "delete unavailable", "create_token ok", "create_token unavailable")
		f.fileHook.Store(nil)
		f.requireSuccess(staff.DeleteTenant(f.ctx, name))
	})
}

func TestFullDiskStillAuditsARevocation(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		staff := f.NewClient(f.owner, f.createStaffToken("ada", adminapi.RoleAdmin))
		f.owner.Disk.SetCapacity(1)
		for range 100 {
			f.requireSuccess(staff.ExecuteSQL(f.ctx, name, "SELECT * FROM items"))
		}
		f.requireSuccess(staff.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
		f.waitForStoredEvents(ofAda, append(slices.Repeat([]string{"sql started"}, 100), "revoke_tokens started", "revoke_tokens ok")...)
	})
}

func TestAuditedActionSurvivesAFrozenReplica(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		staff := f.NewClient(f.owner, f.createStaffToken("ada", adminapi.RoleSupport))
		f.refuseUploads("audit/")
		for _, replica := range f.readOwnerIndex().Replicas {
			resume := f.FindMachine(replica).Pause()
			f.requireSuccess(staff.ExecuteSQL(f.ctx, name, "SELECT * FROM items"))
			resume()
			time.Sleep(time.Minute)
		}
	})
}

func TestStoreOutageKeepsValidStaffTokensAndRevivesNoRevokedOne(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		valid, revoked := f.createStaffToken("ada", adminapi.RoleSupport), f.createStaffToken("bob", adminapi.RoleSupport)
		// This node misses the announcement, and no request makes it read the list.
		unblock := f.Machines[1].BlockStore()
		f.requireSuccess(f.admin.RevokeStaffTokens(f.ctx, adminapi.StaffRevokeRequest{Name: "bob"}))
		unblock()
		time.Sleep(2 * time.Minute)
		for _, machine := range f.Machines {
			defer machine.BlockStore()()
		}
		time.Sleep(10 * time.Minute)
		for _, machine := range f.Machines {
			f.requireSuccess(f.NewClient(machine, valid).ExecuteSQL(f.ctx, name, "SELECT * FROM items"))
			require.Error(t, getError(f.NewClient(machine, revoked).GetCaller(f.ctx)))
		}
	})
}

func TestRestartingNodeRevokesAStaffTokenOrAsksForARetry(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		token, restarting := f.createStaffToken("ada", adminapi.RoleSupport), f.Machines[1]
		restarting.Kill()
		f.waitUntil(func() error {
			_, err := f.connect(restarting).RevokeStaffTokens(f.ctx, adminapi.StaffRevokeRequest{Name: "ada"})
			require.NotEqual(t, failure.Conflict, failure.CodeOf(err), "%v", err)
			return err
		})
		f.requireCode(failure.Unauthorized, getError(f.NewClient(f.Machines[0], token).GetCaller(f.ctx)))
	})
}

func TestStaffCallsReadTheTokenListOnlyOncePerLease(t *testing.T) {
	runScenario(t, func(f *fixture) {
		viewer := f.NewClient(f.owner, f.createStaffToken("ada", adminapi.RoleViewer))
		var readCount atomic.Int64
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if machine == f.owner && method == "GET" && key == layout.AgentTokens.FormatKey()+".0" {
				readCount.Add(1)
			}
		})))
		for range 500 {
			f.requireSuccess(viewer.GetCaller(f.ctx))
			time.Sleep(20 * time.Millisecond)
		}
		require.InDelta(t, 3, readCount.Load(), 1)
		time.Sleep(time.Hour)
		f.requireCode(failure.Unauthorized, getError(viewer.GetCaller(f.ctx)))
	})
}

func TestForksOfAStaffMembersTokenStayAuditedAndEndWithIt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		owner, err := f.NewClient(f.owner, f.createStaffToken("ada", adminapi.RoleAdmin)).CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(t, err)
		fork, err := client.Call[adminapi.ForkResult](f.ctx, f.NewClient(f.owner, owner.Token), "POST", "/v1/tenants/shop/fork", adminapi.ForkRequest{Name: "copy"})
		require.NoError(t, err)
		second, err := f.NewClient(f.owner, owner.Token).CreateToken(f.ctx, "copy", adminapi.TokenRequest{Access: adminapi.AccessReadWrite})
		require.NoError(t, err)
		for _, token := range []string{fork.Token, second.Token} {
			f.requireSuccess(f.NewClient(f.owner, token).ExecuteSQL(f.ctx, "copy", "SELECT * FROM items"))
		}
		f.waitForStoredEvents(adminapi.AuditQuery{Holder: "ada", Tenant: "copy"}, "create_token ok", "sql started", "sql started")
		f.requireSuccess(f.admin.RevokeStaffTokens(f.ctx, adminapi.StaffRevokeRequest{Name: "ada"}))
		for _, token := range []string{fork.Token, second.Token} {
			f.requireCode(failure.Unauthorized, getError(f.NewClient(f.owner, token).ExecuteSQL(f.ctx, "copy", "SELECT 1")))
		}
	})
}

func TestSupportTakesNoDeletedTenantsNameAndItsCallsByIDHaveThatName(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		support := f.NewClient(f.owner, f.createStaffToken("ada", adminapi.RoleSupport))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "other", adminapi.CreateRequest{}))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireCode(failure.TenantExists, getError(client.Call[any](f.ctx, support, "POST", "/v1/tenants/other/fork", adminapi.ForkRequest{Name: name})))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		f.requireSuccess(client.Call[any](f.ctx, support, "GET", "/v1/tenants/id:"+f.id.String()+"/diff?from_txid=0", nil))
		f.waitForStoredEvents(adminapi.AuditQuery{Holder: "ada", Tenant: name}, "read_diff ok")
	})
}

func TestAuditLogIsMergedAndExpiredAfterItsFirstNodeIsLostAndAnIdleClusterWritesNone(t *testing.T) {
	settings := config.Default()
	settings.AuditRetention = time.Hour
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		staff := f.NewClient(f.Machines[1], f.createStaffToken("ada", adminapi.RoleSupport))
		f.killNode(f.owner)
		f.waitForFailover(f.owner)
		for range 40 {
			f.requireSuccess(staff.ExecuteSQL(f.ctx, name, "SELECT * FROM items"))
			time.Sleep(6 * time.Second)
		}
		time.Sleep(2 * time.Minute)
		require.Less(t, f.countAuditObjects(), 40)
		require.Len(t, f.listStoredEvents(ofAda), 40)
		meter := f.startRequestMeter()
		time.Sleep(125 * time.Minute)
		require.Zero(t, f.countAuditObjects())
		meter.mutex.Lock()
		defer meter.mutex.Unlock()
		require.Zero(t, meter.counts["PUT audit"])
	})
}

func getError[Result any](_ Result, err error) error { return err }

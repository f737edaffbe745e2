package lifecycle_test

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const (
	// badUpdateTxid changes 3,000 accounts, and the next commit changes one of them again.
	badUpdateTxid chain.Txid = 4

	unrevertedPlans = "free:2999,later:1"
	revertedPlans   = "later:1,paid:2999"
)

var skippingRevert = adminapi.RevertRequest{Txid: new(badUpdateTxid), OnConflict: adminapi.OnConflictSkip}

func (f *fixture) commitBadUpdate() {
	f.createTenant(0)
	f.commit("CREATE TABLE accounts(id INTEGER PRIMARY KEY, plan, notes)")
	f.commit("INSERT INTO accounts SELECT value, 'paid', randomblob(500) FROM generate_series(1, 3000)")
	f.commit("UPDATE accounts SET plan = 'free', notes = randomblob(500)")
	f.commit("UPDATE accounts SET plan = 'later' WHERE id = 7")
}

// countPlans returns the number of accounts by plan, in the form of revertedPlans.
func (f *fixture) countPlans(tenant string) (counts string) {
	f.t.Helper()
	f.waitUntil(func() error {
		result, err := f.admin.ExecuteSQL(f.ctx, tenant,
			"SELECT group_concat(plan || ':' || count ORDER BY plan) FROM (SELECT plan, count(*) AS count FROM accounts GROUP BY 1)")
		if err == nil {
			counts = fmt.Sprint(result.Rows[0][0])
		}
		return err
	})
	return counts
}

func TestRevertIsAtomicWhenItsOwnerIsKilled(t *testing.T) {
	isLog := func(call memfs.Call) bool { return strings.Contains(call.Path, "/log/") }
	expectedPlans := map[string][]string{
		"while it reads the past":          {unrevertedPlans},
		"while it writes its commit":       {unrevertedPlans, revertedPlans},
		"while it replicates its commit":   {unrevertedPlans, revertedPlans},
		"between its commit and its reply": {revertedPlans},
	}
	for moment, arm := range map[string]func(f *fixture, kill func()){
		"while it reads the past": func(f *fixture, kill func()) {
			f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
				if machine == f.owner && method == http.MethodGet && strings.Contains(key, f.id.String()) {
					kill()
				}
			})))
		},
		"while it writes its commit": func(f *fixture, kill func()) {
			f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
				if machine == f.owner && isLog(call) && len(call.Data) > 10_000 {
					kill()
				}
				return nil
			})))
		},
		"between its commit and its reply": func(f *fixture, kill func()) {
			var auditRecordCount atomic.Int64
			f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
				if machine == f.owner && strings.HasSuffix(call.Path, "audit.log") && call.Operation == memfs.Sync && auditRecordCount.Add(1) == 2 {
					kill()
				}
				return nil
			})))
		},
		"while it replicates its commit": func(f *fixture, kill func()) {
			var replicatedBytes atomic.Int64
			f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
				if machine != f.owner && replicatedBytes.Add(int64(len(call.Data))) > 3000*500 && call.Operation == memfs.Sync {
					kill()
				}
				return nil
			})))
		},
	} {
		t.Run(moment, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.commitBadUpdate()
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				var isKilled atomic.Bool
				defer f.owner.KeepDown()()
				arm(f, func() {
					if !isKilled.Swap(true) {
						f.owner.Kill()
					}
				})
				_, err := f.admin.RevertCommits(f.ctx, name, skippingRevert)
				require.True(t, isKilled.Load())
				f.requireCode(failure.OutcomeUnknown, err)
				f.waitForFailover(f.owner)
				plans := f.countPlans(name)
				require.Contains(t, expectedPlans[moment], plans)

				repeated, err := f.admin.RevertCommits(f.ctx, name, skippingRevert)
				require.NoError(t, err)
				require.Equal(t, plans == revertedPlans, repeated.Txid == 0)
				require.Equal(t, badUpdateTxid+2, repeated.CommitTxid, "exactly one of the calls has committed")
				require.Equal(t, revertedPlans, f.countPlans(name))
				require.NoError(t, f.checkEveryTxid())
			})
		})
	}
}

func TestRevertOnAForkLeavesItsSource(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.commitBadUpdate()
		fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "fork", chain.AtTxid(badUpdateTxid-1), "1h")
		require.NoError(t, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "fork", "UPDATE accounts SET plan = 'free'"))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "fork", "UPDATE accounts SET plan = 'later' WHERE id = 7"))
		_, err = f.admin.RevertCommits(f.ctx, "fork", adminapi.RevertRequest{Txid: &fork.Receipt.Txid})
		f.requireCode(failure.PointExpired, err)
		f.requireSuccess(f.admin.RevertCommits(f.ctx, "fork", skippingRevert))
		require.Equal(t, revertedPlans, f.countPlans("fork"))
		request := adminapi.RestoreTableRequest{Point: adminapi.Point{Txid: &fork.Receipt.Txid}, Table: "accounts", Replace: true}
		f.requireSuccess(f.admin.RestoreTable(f.ctx, "fork", request))
		require.Equal(t, "paid:3000", f.countPlans("fork"))
		require.Equal(t, unrevertedPlans, f.countPlans(name))
	})
}

func TestRevertComparesLaterRestores(t *testing.T) {
	for _, switchBytes := range []int64{0, 1 << 20} {
		t.Run(fmt.Sprint("rewind_switch_bytes ", switchBytes), func(t *testing.T) {
			settings := newSwitchSettings()
			settings.RewindSwitchBytes = switchBytes
			runWithSettings(t, settings, func(f *fixture) {
				f.commitBadUpdate()
				f.commit("CREATE TABLE bulk AS SELECT randomblob(3000) AS content FROM generate_series(1, 1000)")
				f.commit("UPDATE bulk SET content = randomblob(3000)")
				restored := f.rewindToTxid(badUpdateTxid + 2)
				_, isSwitched := f.readManifest().FindRewind(restored.UndoTxid, restored.CommitTxid)
				require.Equal(t, switchBytes > 0, isSwitched)
				f.rewindToTxid(badUpdateTxid)

				result, err := f.admin.RevertCommits(f.ctx, name, skippingRevert)
				require.NoError(t, err)
				require.EqualValues(t, 1, result.ConflictCount)
				require.Equal(t, "free:1,paid:2999", f.countPlans(name))
			})
		})
	}
}

// changeAndChangeBack gives an account a conflict that only the later commits show.
func (f *fixture) changeAndChangeBack(id int) {
	for _, plan := range []string{"other", "free"} {
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, fmt.Sprintf("UPDATE accounts SET plan = '%s' WHERE id = %d", plan, id)))
	}
}

func TestRevertAcrossAnAcceptedLoss(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.commitBadUpdate()
		f.changeAndChangeBack(8)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		f.loseDisks(f.Machines)
		lost := f.waitForStatus().Lost
		require.Len(t, lost, 1)
		f.changeAndChangeBack(9)

		_, err := f.admin.RevertCommits(f.ctx, name, adminapi.RevertRequest{Txid: new(badUpdateTxid + 10)})
		f.requireCode(failure.ObjectMissing, err)
		result, err := f.admin.RevertCommits(f.ctx, name, skippingRevert)
		require.NoError(t, err)
		require.EqualValues(t, 3, result.ConflictCount)
		require.Equal(t, "free:2,later:1,paid:2997", f.countPlans(name))
	})
}

// The local log reports a commit that it has released during the comparison as an error too.
func TestRevertContinuesFromTheStoreWhenTheLocalLogFails(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.commitBadUpdate()
		f.commit("CREATE TABLE bulk(content)")
		for id := range 12 {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO bulk VALUES (randomblob(500000))"))
			f.changeAndChangeBack(100 + id)
		}
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		var readCount atomic.Int64
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			isLogRead := machine == f.owner && call.Operation == memfs.Read && strings.Contains(call.Path, "/log/")
			if isLogRead && bytes.Contains(debug.Stack(), []byte("undo.(*historyScan).compareRecords")) && readCount.Add(1) > 2 {
				return syscall.EIO
			}
			return nil
		})))
		result, err := f.admin.RevertCommits(f.ctx, name, skippingRevert)
		require.NoError(t, err)
		require.Greater(t, readCount.Load(), int64(2))
		require.EqualValues(t, 13, result.ConflictCount)
		require.Equal(t, "free:12,later:1,paid:2987", f.countPlans(name))
	})
}

func TestUndoRefusesAnotherTenantOfTheName(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.commitBadUpdate()
		formerID := f.id
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		_, err := f.admin.RevertCommits(f.ctx, name, skippingRevert)
		f.requireCode(failure.TenantNotFound, err)
		f.commitBadUpdate()
		for route, body := range map[string]any{
			"revert":        skippingRevert,
			"restore-table": adminapi.RestoreTableRequest{Point: adminapi.Point{Txid: new(badUpdateTxid - 1)}, Table: "accounts", Replace: true},
		} {
			_, err := client.Call[any](f.ctx, f.admin, http.MethodPost, "/v1/tenants/shop/"+route+"?expected_id="+formerID.String(), body)
			require.ErrorContains(t, err, "belongs to another tenant")
		}
		require.Equal(t, unrevertedPlans, f.countPlans(name))
	})
}

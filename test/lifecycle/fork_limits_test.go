package lifecycle_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const growingSQL = "CREATE TABLE blobs AS SELECT randomblob(500000) AS content"

// forkWithToken returns a client with the token of the new fork.
func (f *fixture) forkWithToken(caller *client.Client, source, forkName string) *client.Client {
	f.t.Helper()
	fork, err := caller.ForkTenant(f.ctx, source, forkName, chain.Point{})
	require.NoError(f.t, err)
	return f.NewClient(f.Machines[len(f.Machines)-1], fork.Token)
}

func (f *fixture) waitForBlockedWrites(tenant string) {
	f.t.Helper()
	f.waitUntil(func() error {
		status, err := f.admin.GetStatus(f.ctx, tenant)
		if err == nil && !*status.Settings.BlockWrites {
			return fmt.Errorf("tenant %q lacks block_writes", tenant)
		}
		return err
	})
}

func TestChangedLimitsReachTheForksOfOwnerTokens(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.setLimits(name, adminapi.TenantSettings{MaxForkCount: new(10)})
		owner := f.connectAsOwner()
		f.forkWithToken(f.forkWithToken(owner, name, "deleted"), "deleted", "grandchild")
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "deleted"))
		f.forkWithToken(owner, name, "exempt")
		f.setLimits("exempt", adminapi.TenantSettings{MaxSizeBytes: new(int64(0))})
		f.createFork(name, "by-admin", "1h")

		f.setLimits(name, adminapi.TenantSettings{MaxSizeBytes: new(int64(100_000))})
		f.requireSQLCode("quota_exceeded", "grandchild", growingSQL)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "exempt", growingSQL))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "by-admin", growingSQL))

		f.setLimits(name, adminapi.TenantSettings{BlockWrites: new(true)})
		for _, fork := range []string{"grandchild", "exempt"} {
			_, err := f.admin.ExecuteSQL(f.ctx, fork, "PRAGMA user_version = 1")
			require.ErrorContains(f.t, err, "block_writes", fork)
		}
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "by-admin", "PRAGMA user_version = 1"))
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, "deleted", chain.Point{}))
		f.waitForBlockedWrites("deleted")

		f.setLimits(name, adminapi.TenantSettings{BlockWrites: new(false), MaxSizeBytes: new(int64(0)), MaxForkCount: new(4)})
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "grandchild", growingSQL))
		status, err := f.admin.GetStatus(f.ctx, "grandchild")
		require.NoError(f.t, err)
		require.Equal(f.t, new(4), status.Settings.MaxForkCount)
	})
}

func TestForkThatIsBeingCreatedGetsAConcurrentLimit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		owner := f.connectAsOwner()
		var hasRun atomic.Bool
		// The check of the name follows the resolution of the source, and precedes the reservation of the slot.
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == http.MethodGet && strings.HasPrefix(key, catalog.NameKey("racing")) && hasRun.CompareAndSwap(false, true) {
				_, _ = f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{BlockWrites: new(true)})
			}
		})))
		f.forkWithToken(owner, name, "racing")
		require.True(f.t, f.readManifest().Limits.BlocksWrites)
		f.requireBlockedTenants(map[string]bool{"racing": true})
	})
}

func TestForkThatMissedALimitFailsTheCallAndGetsItLater(t *testing.T) {
	settings := config.Default()
	settings.VerifyInterval = 24 * time.Minute // An audit runs in each minute.
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		fork, err := f.connectAsOwner().ForkTenant(f.ctx, name, "copy", chain.Point{})
		require.NoError(f.t, err)
		time.Sleep(time.Minute)
		f.refuseUploads(fork.ID.KeyPrefix() + "manifest")
		_, err = f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{BlockWrites: new(true)})
		f.requireCode(failure.OutcomeUnknown, err)
		require.ErrorContains(f.t, err, `fork "copy"`)
		f.refuseUploads()
		f.waitForBlockedWrites("copy")

		// A restart ends the retries, so the fork's first audit asks.
		f.refuseUploads(fork.ID.KeyPrefix() + "manifest")
		_, err = f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{BlockWrites: new(false)})
		f.requireCode(failure.OutcomeUnknown, err)
		for _, machine := range f.Machines {
			machine.Kill()
		}
		f.refuseUploads()
		time.Sleep(5 * time.Minute)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "copy", growingSQL))
	})
}

func TestUndeletedForkCountsAgainstTheQuota(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.setLimits(name, adminapi.TenantSettings{MaxForkCount: new(1)})
		owner := f.connectAsOwner()
		for _, fork := range []string{"first", "second"} {
			f.forkWithToken(owner, name, fork)
			f.requireSuccess(f.admin.DeleteTenant(f.ctx, fork))
		}
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, "first", chain.Point{}))
		time.Sleep(time.Second)
		require.Empty(f.t, f.forkConcurrently(owner, name, "refused", 1))
	})
}

func TestForkThatRecoveryCompletesCountsAgainstTheQuota(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.setLimits(name, adminapi.TenantSettings{MaxForkCount: new(1)})
		owner := f.connectAsOwner()
		// The fork gets its manifest, but its source stores neither its pin nor its slot.
		f.refuseUploads(f.id.KeyPrefix() + "manifest")
		waitForFork := startCall(func() (any, error) { return owner.ForkTenant(f.ctx, name, "interrupted", chain.Point{}) })
		time.Sleep(2 * time.Second)
		for _, machine := range f.Machines {
			machine.Kill()
		}
		require.Error(f.t, waitForFork())
		require.Empty(f.t, f.readManifest().ForkSlots)
		f.refuseUploads()
		var fork adminapi.TenantStatus
		f.waitUntil(func() (err error) {
			fork, err = f.admin.GetStatus(f.ctx, "interrupted")
			return err
		})
		time.Sleep(time.Minute)
		require.True(f.t, manifest.HasForkSlot(f.readManifest().ForkSlots, fork.ID))
		require.Empty(f.t, f.forkConcurrently(owner, name, "refused", 1))
	})
}

func TestForksOfAPurgedSourceShareTheQuotaOfTheirOldestAncestor(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.setLimits(name, adminapi.TenantSettings{MaxForkCount: new(2)})
		child := f.forkWithToken(f.connectAsOwner(), name, "child")
		time.Sleep(time.Minute)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.PurgeTenant(f.ctx, name, adminapi.PurgeRequest{Confirm: name, KeepsForks: true}))
		grandchild := f.forkWithToken(child, "child", "grandchild")
		require.Len(f.t, f.forkConcurrently(grandchild, "grandchild", "deep", 3), 1)
	})
}

func TestOwnerTokenCannotForkItsWayBeyondTheSizeLimit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.commit(growingSQL)
		large := chain.AtTxid(f.waitForStatus().CommitTxid)
		f.commit("DELETE FROM blobs")
		f.commit("VACUUM")
		f.commit("CREATE TABLE keys AS SELECT value FROM generate_series(1, 9)")
		f.commit("CREATE TRIGGER refill AFTER DELETE ON keys BEGIN INSERT INTO blobs VALUES (randomblob(900000)); END")
		limit := adminapi.TenantSettings{MaxSizeBytes: new(int64(100_000))}
		f.setLimits(name, limit)
		owner := f.connectAsOwner()
		_, err := owner.ForkTenant(f.ctx, name, "large", large)
		f.requireCode(failure.QuotaExceeded, err)
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "large", large))

		// The first deletion takes the headroom, which neither a fork nor the same setting renews.
		f.commit("DELETE FROM keys WHERE value = 1")
		f.forkWithToken(owner, name, "copy")
		f.setLimits(name, limit)
		for _, tenant := range []string{name, "copy"} {
			f.requireSQLCode("quota_exceeded", tenant, "DELETE FROM keys WHERE value = 2")
		}
	})
}

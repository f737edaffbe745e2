package lifecycle_test

import (
	"bytes"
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
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) setLimits(tenant string, settings adminapi.TenantSettings) adminapi.TenantStatus {
	f.t.Helper()
	status, err := f.admin.UpdateSettings(f.ctx, tenant, settings)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) connectAsOwner() *client.Client {
	owner, _ := f.createOwnerClient()
	return owner
}

func (f *fixture) requireSQLCode(expectedCode, tenant, sql string) {
	f.t.Helper()
	_, err := f.admin.ExecuteSQL(f.ctx, tenant, sql)
	f.requireCode(failure.Code(expectedCode), err)
}

func TestSizeLimitHoldsOnEveryPathAndAllowsDeletions(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.commit("CREATE TABLE blobs (id INTEGER PRIMARY KEY, content)")
		f.commit("CREATE VIRTUAL TABLE search USING fts5(body)")
		f.commit("INSERT INTO search SELECT hex(randomblob(8)) || ' ' || hex(randomblob(8)) FROM generate_series(1, 2000)")
		f.commit("INSERT INTO blobs SELECT value, randomblob(100000) FROM generate_series(1, 40)")
		large := f.waitForStatus()
		f.commit("DELETE FROM blobs WHERE id > 1")
		f.commit("VACUUM")
		limited := f.setLimits(name, adminapi.TenantSettings{MaxSizeBytes: new(int64(100_000))})
		require.Greater(f.t, limited.SizeBytes, int64(100_000))

		f.requireSQLCode("quota_exceeded", name, "INSERT INTO blobs VALUES (2, randomblob(50000))")
		_, err := f.admin.ExecuteBatch(f.ctx, name, []client.Statement{
			{SQL: "BEGIN"}, {SQL: "DELETE FROM search WHERE rowid = 1"}, {SQL: "INSERT INTO blobs VALUES (2, randomblob(50000))"}, {SQL: "COMMIT"},
		})
		f.requireCode(failure.QuotaExceeded, err)
		point := adminapi.Point{Txid: &large.CommitTxid}
		for _, isDryRun := range []bool{true, false} {
			_, err = f.admin.RequestRestore(f.ctx, name, adminapi.RestoreRequest{Point: point, DryRun: isDryRun})
			f.requireCode(failure.QuotaExceeded, err)
		}
		_, err = f.admin.RevertCommits(f.ctx, name, adminapi.RevertRequest{Txid: new(large.CommitTxid + 1)})
		f.requireCode(failure.QuotaExceeded, err)
		_, err = f.admin.RestoreTable(f.ctx, name, adminapi.RestoreTableRequest{Table: "blobs", Point: point, NewName: "former"})
		f.requireCode(failure.QuotaExceeded, err)
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{}))
		f.requireSQLCode("quota_exceeded", "copy", "INSERT INTO blobs VALUES (2, randomblob(50000))")
		_, err = f.admin.ResetFork(f.ctx, "copy", chain.AtTxid(large.CommitTxid))
		f.requireCode(failure.QuotaExceeded, err)
		require.Equal(f.t, limited.CommitTxid, f.waitForStatus().CommitTxid)

		f.commit("DELETE FROM search WHERE rowid % 2 = 0")
		require.Greater(f.t, f.waitForStatus().SizeBytes, limited.SizeBytes, "the deletion from the index has added pages")
		f.commit("DELETE FROM blobs")
		f.commit("INSERT INTO blobs VALUES (2, randomblob(50000))")
		f.commit("CREATE TRIGGER refill AFTER DELETE ON blobs BEGIN INSERT INTO blobs VALUES (NULL, randomblob(5000000)); END")
		f.requireSQLCode("quota_exceeded", name, "DELETE FROM blobs WHERE id = 2")
		f.setLimits(name, adminapi.TenantSettings{MaxSizeBytes: new(int64(0))})
		f.commit("DELETE FROM blobs WHERE id = 2")
	})
}

func TestImportAndCreationTakeTheirSettings(t *testing.T) {
	runScenario(t, func(f *fixture) {
		settings := adminapi.TenantSettings{
			Retention: "24h0m0s", DoubleQuotedStrings: new(false), MaxSizeBytes: new(int64(8192)), MaxForkCount: new(0),
			BlockWrites: new(true), DeleteProtection: new(true),
		}
		created, err := f.admin.CreateTenant(f.ctx, "created", adminapi.CreateRequest{TenantSettings: settings})
		require.NoError(f.t, err)
		require.Equal(f.t, settings, created.Settings)
		importDump := func(blobBytes int) (adminapi.ImportResult, error) {
			dump := fmt.Sprintf("BEGIN;\nCREATE TABLE t(x);\nINSERT INTO t VALUES(X'%s');\nCOMMIT;\n", strings.Repeat("00", blobBytes))
			upload := client.Upload{Format: adminapi.FormatDump, Content: bytes.NewBufferString(dump), Size: int64(len(dump)), Settings: settings}
			return f.admin.ImportUpload(f.ctx, "imported", upload)
		}
		_, err = importDump(9000)
		f.requireCode(failure.QuotaExceeded, err)
		imported, err := importDump(10)
		require.NoError(f.t, err)
		require.Equal(f.t, settings, imported.Settings)
		for _, invalid := range []adminapi.TenantSettings{{MaxSizeBytes: new(int64(-1))}, {MaxForkCount: new(-2)}, {MaxForkCount: new(5001)}, {Retention: "0s"}} {
			_, err = f.admin.CreateTenant(f.ctx, "invalid", adminapi.CreateRequest{TenantSettings: invalid})
			f.requireCode(failure.InvalidRequest, err)
			_, err = f.admin.UpdateSettings(f.ctx, "created", invalid)
			f.requireCode(failure.InvalidRequest, err)
		}
	})
}

func TestBlockedWritesAndDeleteProtectionSurviveAFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.commit("CREATE TABLE notes (body)")
		f.commit("INSERT INTO notes VALUES (1)")
		stream := f.admin.OpenStream(name)
		f.requireSuccess(stream.ExecuteBatch(f.ctx, []client.Statement{{SQL: "BEGIN"}, {SQL: "INSERT INTO notes VALUES (2)"}}))
		blocked := f.setLimits(name, adminapi.TenantSettings{BlockWrites: new(true), DeleteProtection: new(true)})
		_, err := stream.ExecuteBatch(f.ctx, []client.Statement{{SQL: "COMMIT"}})
		require.ErrorContains(f.t, err, "block_writes")

		former := f.owner
		f.useOtherNode(former)
		f.killNode(former)
		f.waitForFailover(former)
		for _, sql := range []string{"INSERT INTO notes VALUES (3)", "DELETE FROM notes", "DROP TABLE notes", "VACUUM", "PRAGMA user_version = 1"} {
			_, err := f.admin.ExecuteSQL(f.ctx, name, sql)
			require.ErrorContains(f.t, err, "block_writes", sql)
		}
		_, err = f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1))
		f.requireCode(failure.Conflict, err)
		_, err = f.admin.RevertCommits(f.ctx, name, adminapi.RevertRequest{Txid: &blocked.CommitTxid})
		f.requireCode(failure.Conflict, err)
		_, err = f.admin.RestoreTable(f.ctx, name, adminapi.RestoreTableRequest{Table: "notes", NewName: "former", Point: adminapi.Point{Txid: &blocked.CommitTxid}})
		f.requireCode(failure.Conflict, err)
		_, err = f.admin.DeleteTenant(f.ctx, name)
		f.requireCode(failure.Conflict, err)
		f.requireRowCount(f.admin, 2)
		require.Equal(f.t, blocked.CommitTxid, f.waitForStatus().CommitTxid)

		fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.Point{}, "1h")
		require.NoError(f.t, err)
		require.True(f.t, *fork.Settings.BlockWrites)
		_, err = f.admin.UpdateSettings(f.ctx, "copy", adminapi.TenantSettings{DeleteProtection: new(true)})
		f.requireCode(failure.Conflict, err)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "copy"))
		f.setLimits(name, adminapi.TenantSettings{BlockWrites: new(false), DeleteProtection: new(false)})
		f.commit("DELETE FROM notes")
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	})
}

// forkConcurrently returns the forks of source that the quota has admitted.
func (f *fixture) forkConcurrently(caller *client.Client, source, prefix string, count int) (forks []adminapi.ForkResult) {
	results, waits := make([]adminapi.ForkResult, count), make([]func() error, count)
	for index := range count {
		waits[index] = startCall(func() (_ any, err error) {
			results[index], err = caller.ForkTenantWithExpiry(f.ctx, source, fmt.Sprint(prefix, index), chain.Point{}, "1h")
			return nil, err
		})
	}
	for index, wait := range waits {
		if err := wait(); err != nil {
			f.requireCode(failure.QuotaExceeded, err)
		} else {
			forks = append(forks, results[index])
		}
	}
	return forks
}

func TestForkQuotaCountsAWholeFamilyAcrossOwners(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.createFork(name, "earlier", "1h")
		f.setLimits(name, adminapi.TenantSettings{MaxForkCount: new(5), Retention: "48h"})
		owner := f.connectAsOwner()
		child, err := owner.ForkTenantWithExpiry(f.ctx, name, "child", chain.Point{}, "1h")
		require.NoError(f.t, err)
		grandchild, err := f.NewClient(f.Machines[2], child.Token).ForkTenant(f.ctx, "child", "grandchild", chain.Point{})
		require.NoError(f.t, err)
		require.Equal(f.t, "48h0m0s", grandchild.Settings.Retention)
		require.Len(f.t, f.forkConcurrently(f.NewClient(f.Machines[2], grandchild.Token), "grandchild", "deep", 8), 2)

		former := f.owner
		f.useOtherNode(former)
		f.killNode(former)
		f.waitForFailover(former)
		require.Empty(f.t, f.forkConcurrently(f.admin, name, "refused", 2))
		_, err = f.admin.GetStatusIncludingDeleted(f.ctx, "refused0")
		f.requireCode(failure.TenantNotFound, err)
		f.waitUntil(func() error {
			_, err := f.admin.DeleteTenant(f.ctx, "earlier")
			return err
		})
		require.Len(f.t, f.forkConcurrently(f.admin, name, "later", 8), 1)
	})
}

func TestOnlyOwnerTokensHaveAForkQuotaByDefault(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		owner, forkCount := f.connectAsOwner(), 0
		for round := range manifest.DefaultMaxForkCount/15 + 1 {
			forkCount += len(f.forkConcurrently(owner, name, fmt.Sprint("copy-", round, "-"), 15))
		}
		require.Equal(f.t, manifest.DefaultMaxForkCount, forkCount)
		f.createFork(name, "by-admin", "1h")
	})
}

func TestLimitsRefuseTheCutoverOfAFollowedTenantButNoCommit(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		for code, settings := range map[failure.Code]adminapi.TenantSettings{
			failure.QuotaExceeded: {MaxSizeBytes: new(int64(1)), BlockWrites: new(false)},
			failure.Conflict:      {MaxSizeBytes: new(int64(0)), BlockWrites: new(true)},
		} {
			before := a.setLimits(name, settings)
			a.capture(fmt.Sprintf("CREATE TABLE added_%s AS SELECT randomblob(50000) AS content", code))
			a.deliverSpool()
			require.Greater(a.t, a.waitForStatus().SizeBytes, before.SizeBytes)
			a.requireCode(code, a.startCutover(adminapi.CutoverRequest{})())
		}
	})
}

func TestQuotaAddsNoRoundTripToAFork(t *testing.T) {
	runWithOptions(t, cluster.Options{Settings: config.Default(), StoreProfile: emulator.ProfileNone}, func(f *fixture) {
		f.createForkSource()
		owner := f.connectAsOwner()
		var child adminapi.ForkResult
		var err error
		rounds := f.listRounds(func() { child, err = owner.ForkTenantWithExpiry(f.ctx, name, "child", chain.Point{}, "24h") })
		require.NoError(f.t, err)
		require.Equal(f.t, []string{"read", "write", "write", "read"}, rounds)
		require.True(f.t, manifest.HasForkSlot(f.readManifest().ForkSlots, child.ID))

		// The pin and the slot of a fork's fork are in two manifests. Each write waits here until the other has begun.
		time.Sleep(time.Minute)
		hasBegun := map[string]*atomic.Bool{f.id.KeyPrefix() + "manifest.0": {}, child.ID.KeyPrefix() + "manifest.0": {}}
		var wasSerial atomic.Bool
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if own := hasBegun[key]; own != nil && method == http.MethodPut && !own.Swap(true) {
				time.Sleep(roundGap)
				for _, other := range hasBegun {
					wasSerial.CompareAndSwap(false, !other.Load())
				}
			}
		})))
		grandchild, err := f.NewClient(f.Machines[2], child.Token).ForkTenantWithExpiry(f.ctx, "child", "grandchild", chain.Point{}, "24h")
		require.NoError(f.t, err)
		require.False(f.t, wasSerial.Load())
		require.True(f.t, manifest.HasForkSlot(f.readManifest().ForkSlots, grandchild.ID))
	})
}

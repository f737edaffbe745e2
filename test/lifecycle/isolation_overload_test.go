package lifecycle_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func newSingleNodeOptions(descriptorLimit int64) cluster.Options {
	settings := newSettingsWithoutVerification()
	settings.LogReplicas = 0
	return cluster.Options{Settings: settings, NodeCount: 1, Descriptors: descriptorLimit}
}

func TestQueuedWritersMeetTheLogLimit(t *testing.T) {
	options := newSingleNodeOptions(0)
	options.Settings.MaxLogBytes = 1 << 20
	runWithOptions(t, options, func(f *fixture) {
		f.createTenant(1)
		f.refuseUploads("/")
		baton := f.executeOnStream(nil, "BEGIN IMMEDIATE")
		var waits []func() error
		for range 30 {
			waits = append(waits, startCall(func() (client.Result, error) {
				return f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (randomblob(200000))")
			}))
		}
		time.Sleep(time.Second)
		f.executeOnStream(baton, "COMMIT")
		commitCount := 0
		for _, wait := range waits {
			if err := wait(); err == nil {
				commitCount++
			} else {
				require.ErrorContains(f.t, err, "max_log_bytes")
			}
		}
		require.Equal(f.t, 5, commitCount)
		f.refuseUploads()
		time.Sleep(time.Minute)
		f.insertRows(1)
		f.requireRowCount(f.admin, commitCount+2)
	})
}

func TestRestoreStopsWaitingForAnOpenTransaction(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(0), func(f *fixture) {
		f.createTenant(1)
		baton := f.executeOnStream(nil, "BEGIN IMMEDIATE")
		waitForRestore := startCall(func() (adminapi.RestoreResult, error) { return f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)) })
		for range 8 {
			time.Sleep(5 * time.Second)
			baton = f.executeOnStream(baton, "INSERT INTO items VALUES (1)")
		}
		f.executeOnStream(baton, "COMMIT")
		f.requireCode(failure.Unavailable, waitForRestore())
		f.requireRowCount(f.admin, 9)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
	})
}

// createTenantsWithTable makes count tenants with one commit each, and returns their statuses at txid 0.
func (f *fixture) createTenantsWithTable(count int) (statuses []adminapi.TenantStatus) {
	for index := range count {
		status, err := f.admin.CreateTenant(f.ctx, fmt.Sprint(name, index), adminapi.CreateRequest{})
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, status.Name, "CREATE TABLE items(payload)"))
		statuses = append(statuses, status)
	}
	return statuses
}

func TestDatabasesBeyondTheDescriptorLimitOpenAfterARestart(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(128), func(f *fixture) {
		statuses := f.createTenantsWithTable(48)
		for _, status := range statuses {
			f.requireSuccess(f.admin.CompactTenant(f.ctx, status.Name))
		}
		require.True(f.t, f.owner.Stop(time.Minute))
		f.waitUntilReady(f.owner)
		time.Sleep(time.Second)
		for _, status := range statuses {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, status.Name, countItemsSQL))
		}
	})
}

func TestForkListingsOfATenantShareTheirStoreConnections(t *testing.T) {
	const forkCount = 4
	runWithOptions(t, newSingleNodeOptions(0), func(f *fixture) {
		f.createTenant(1)
		for index := range forkCount {
			f.createFork(name, fmt.Sprint("copy", index), "1h")
		}
		var readCount atomic.Int64
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "GET" && strings.Contains(key, "/manifest.") {
				readCount.Add(1)
				time.Sleep(100 * time.Millisecond)
			}
		})))
		var listings sync.WaitGroup
		for range 20 {
			listings.Go(func() {
				page, err := client.Call[adminapi.TenantList](f.ctx, f.admin, "GET", "/v1/tenants/"+name+"/forks", nil)
				assert.NoError(f.t, err)
				assert.Len(f.t, page.Tenants, forkCount)
			})
		}
		time.Sleep(99 * time.Millisecond)
		assert.LessOrEqual(f.t, readCount.Load(), int64(4*forkCount))
		listings.Wait()
	})
}

func TestRepeatedRestoresBlockNoMoveOrDeletion(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		fork := f.createFork(name, "copy", "1h")
		f.delayStoreResponses(100 * time.Millisecond)
		defer f.repeatRestore(fork, chain.AtTxid(fork.Receipt.Txid))()
		for _, machine := range f.Machines[:2] {
			time.Sleep(time.Second)
			f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, machine.ID))
		}
		time.Sleep(time.Second)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, fork.Name))
		f.requireDeleted(fork.Name)
	})
}

func TestOverlappingTransactionsOfManyTenantsMeetTheLogLimit(t *testing.T) {
	options := newSingleNodeOptions(0)
	options.Settings.MaxLogBytes = 4 << 20
	runWithOptions(t, options, func(f *fixture) {
		statuses, batons := f.createTenantsWithTable(10), map[string]any{}
		f.refuseUploads("/")
		runScript := func(tenant, sql string) (sqlError any) {
			response, err := client.Call[map[string]any](f.ctx, f.admin, "POST", "/db/"+tenant+"/v2/pipeline",
				map[string]any{"baton": batons[tenant], "requests": []any{map[string]any{"type": "sequence", "sql": sql}}})
			require.NoError(f.t, err)
			batons[tenant] = response["baton"]
			return response["results"].([]any)[0].(map[string]any)["error"]
		}
		for _, status := range statuses {
			require.Nil(f.t, runScript(status.Name, "BEGIN; INSERT INTO items VALUES (randomblob(1100000))"))
		}
		for index, status := range statuses {
			if sqlError := runScript(status.Name, "COMMIT"); index < 4 {
				require.Nil(f.t, sqlError)
			} else {
				require.Contains(f.t, fmt.Sprint(sqlError), "backlog_full")
			}
		}
		f.refuseUploads()
		time.Sleep(time.Minute)
		for index, status := range statuses {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, status.Name, "INSERT INTO items VALUES (1)"))
			synced, err := f.admin.SyncTenant(f.ctx, status.Name)
			require.NoError(f.t, err)
			require.Equal(f.t, index < 4, synced.CommitTxid == 3)
		}
	})
}

func (f *fixture) newOwnerTokenClient() *client.Client {
	token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
	require.NoError(f.t, err)
	return f.NewClient(f.owner, token.Token)
}

func TestFailingManifestStallsNoListingOfAnotherToken(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(0), func(f *fixture) {
		f.createTenant(1)
		first, second := f.newOwnerTokenClient(), f.newOwnerTokenClient()
		fork, err := first.ForkTenantWithExpiry(f.ctx, name, "first", chain.Point{}, "1h")
		require.NoError(f.t, err)
		f.requireSuccess(second.ForkTenantWithExpiry(f.ctx, name, "second", chain.Point{}, "1h"))
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, KeyContains: fork.ID.String() + "/manifest"}))
		waitForListing := startCall(func() ([]adminapi.TenantEntry, error) { return first.ListForks(f.ctx, name) })
		time.Sleep(time.Second)
		forks, err := second.ListForks(f.ctx, name)
		require.NoError(f.t, err)
		require.Len(f.t, forks, 1)
		require.NoError(f.t, f.Store.SetFaults(1))
		require.NoError(f.t, waitForListing(), "the second listing must not wait for the timeout of the first")
	})
}

func TestConcurrentForksOfAnOwnerTokenAreBoundedByTheDescriptorLimit(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(1024), func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		caller, resumed := f.newOwnerTokenClient(), make(chan struct{})
		var entryCount atomic.Int64
		var entryKeys sync.Map
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "PUT" && strings.Contains(key, "forks/") {
				if _, isRepeated := entryKeys.LoadOrStore(key, nil); !isRepeated {
					entryCount.Add(1)
				}
				<-resumed
			}
		})))
		var waits []func() error
		for index := range 24 {
			waits = append(waits, startCall(func() (adminapi.ForkResult, error) {
				return caller.ForkTenantWithExpiry(f.ctx, name, fmt.Sprint("copy", index), chain.AtTxid(1), "1h")
			}))
		}
		time.Sleep(time.Second)
		startedCount := entryCount.Load()
		close(resumed)
		for _, wait := range waits {
			require.NoError(f.t, wait())
		}
		require.EqualValues(f.t, 16, startedCount)
	})
}

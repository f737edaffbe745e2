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

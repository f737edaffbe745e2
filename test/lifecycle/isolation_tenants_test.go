package lifecycle_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// openReadTransactions leaves count transactions open, each at another txid.
func (f *fixture) openReadTransactions(count int) {
	for range count {
		f.executeOnStream(f.executeOnStream(nil, "BEGIN TRANSACTION READONLY"), countItemsSQL)
		require.NoError(f.t, f.insertBytes(name, 1))
	}
}

func (f *fixture) replaceRow(tenant string, byteCount int) error {
	_, err := f.admin.ExecuteSQL(f.ctx, tenant, fmt.Sprintf("REPLACE INTO items(rowid, payload) VALUES (1, randomblob(%d))", byteCount))
	return err
}

func TestUndoFilesStayWithinTheDescriptorShare(t *testing.T) {
	const descriptorLimit = 128
	runWithOptions(t, newSingleNodeOptions(descriptorLimit), func(f *fixture) {
		f.createTenant(1)
		f.openReadTransactions(descriptorLimit)
		var openCount atomic.Int64
		f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
			if call.Operation == memfs.Create && strings.Contains(call.Path, "/pages-temporary-") {
				openCount.Add(1)
			}
			return nil
		})))
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(2 * time.Second)
		require.Positive(f.t, openCount.Load())
		require.Less(f.t, openCount.Load(), int64(descriptorLimit/2))
		time.Sleep(time.Minute) // The transactions time out.
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	})
}

func TestReadTransactionsLeaveDiskSpaceForWrites(t *testing.T) {
	runOnSmallDisks(t, func(f *fixture) {
		const rowBytes = 4 << 20
		require.NoError(f.t, f.replaceRow(name, rowBytes))
		f.openReadTransactions(2 * usableBytes / rowBytes)
		var err error
		for attempt := 0; err == nil && attempt < 8; attempt++ {
			err = f.replaceRow(name, 2*rowBytes) // A transaction of this size starts a checkpoint.
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(f.t, err)
	})
}

func TestStalledSnapshotsLeaveASlotForOtherTenants(t *testing.T) {
	options := newSingleNodeOptions(0)
	options.Settings.BackgroundWorkers = 2
	runWithOptions(t, options, func(f *fixture) {
		f.createTenant(1)
		stalled := f.createTenantsWithTable(2)
		f.refuseUploads(stalled[0].ID.KeyPrefix()+"snapshots/", stalled[1].ID.KeyPrefix()+"snapshots/")
		for _, tenant := range []string{stalled[0].Name, stalled[1].Name, name} {
			f.requireSuccess(f.admin.RestoreTenant(f.ctx, tenant, chain.AtTxid(1)))
			time.Sleep(time.Minute)
		}
		require.False(f.t, f.readManifest().CurrentGeneration().IsPending())
	})
}

func TestStalledSegmentUploadsLeaveASlotForOtherTenants(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(0), func(f *fixture) {
		f.createTenant(1)
		stalled := f.commitWithRefusedSegments(8, 6<<20) // These transactions are too large for a pack.
		time.Sleep(time.Second)
		require.NoError(f.t, f.replaceRow(name, 6<<20))
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		f.requireSuccess(f.admin.SyncTenant(ctx, name))
		f.refuseUploads()
		for _, tenant := range stalled {
			f.requireSuccess(f.admin.SyncTenant(f.ctx, tenant))
			f.requireSuccess(f.admin.VerifyTenant(f.ctx, tenant))
		}
	})
}

func TestStalledCompactionsLeaveASlotForOtherTenants(t *testing.T) {
	options := newSingleNodeOptions(0)
	options.Settings.BackgroundWorkers, options.Settings.CompactionInterval = 2, 4*time.Second
	runWithOptions(t, options, func(f *fixture) {
		f.createTenant(1)
		f.commitWithRefusedSegments(16, 1)
		time.Sleep(10 * time.Second)
		compactedTxid := f.readManifest().Compacted.Txid
		require.NoError(f.t, f.insertBytes(name, 1))
		time.Sleep(time.Minute)
		require.Greater(f.t, f.readManifest().Compacted.Txid, compactedTxid)
	})
}

// commitWithRefusedSegments returns the names of new tenants that have each committed byteCount bytes.
func (f *fixture) commitWithRefusedSegments(tenantCount, byteCount int) (names []string) {
	var prefixes []string
	for _, tenant := range f.createTenantsWithTable(tenantCount) {
		names, prefixes = append(names, tenant.Name), append(prefixes, tenant.ID.KeyPrefix()+"segments/")
	}
	f.refuseUploads(prefixes...)
	for _, tenant := range names {
		require.NoError(f.t, f.replaceRow(tenant, byteCount))
	}
	return names
}

// commitUnshippableTransaction commits a transaction that is too large for a pack, while the store refuses its segment.
func (f *fixture) commitUnshippableTransaction() {
	f.createTenant(1)
	f.createNeighbor(neighbor, f.owner)
	f.refuseUploads(f.id.KeyPrefix() + "segments/")
	require.NoError(f.t, f.replaceRow(name, 6<<20))
}

func TestUnshippedTransactionDoesNotKeepTheLogOfOtherTenants(t *testing.T) {
	const writtenMiB = 256
	options := newSingleNodeOptions(0)
	options.Settings.MaxLogBytes = 32 << 20
	runWithOptions(t, options, func(f *fixture) {
		f.commitUnshippableTransaction()
		initialBytes := f.owner.Disk.UsedBytes()
		for index := range writtenMiB / 4 {
			// The text is compressible, which keeps the store small.
			sql := fmt.Sprintf("REPLACE INTO items(rowid, payload) VALUES (1, printf('%%.*c', %d, char(%d)))", 4<<20, '0'+index)
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, neighbor, sql))
			time.Sleep(6 * time.Second)
		}
		require.LessOrEqual(f.t, f.owner.Disk.UsedBytes()-initialBytes, options.Settings.MaxLogBytes+160<<20, "growth of the data directory")
	})
}

func TestUnshippedTransactionDoesNotBlockTheFailoverOfOtherTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.commitUnshippableTransaction()
		f.killNode(f.owner)
		time.Sleep(time.Minute)
		require.NoError(f.t, f.insertBytes(neighbor, 1))
		require.NoError(f.t, f.checkEveryTxid())
		f.refuseUploads()
	})
}

func TestTransactionUnderTheStreamIsRewrittenAndThenDeleted(t *testing.T) {
	for label, hasFailover := range map[string]bool{"by the writer": false, "by a seal": true} {
		t.Run(label, func(t *testing.T) {
			settings := config.Default()
			settings.GCGrace = time.Minute
			runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 3}, func(f *fixture) {
				f.commitUnshippableTransaction()
				prefix := f.readManifest().Owner.Stream.KeyPrefix() + "segments/"
				hasStreamSegment := func() bool {
					return slices.ContainsFunc(f.CloneStore().Keys(), func(key string) bool { return strings.HasPrefix(key, prefix) })
				}
				if hasFailover {
					former := f.owner
					f.killNode(former)
					f.waitForFailover(former)
				}
				time.Sleep(time.Minute)
				require.True(f.t, hasStreamSegment())
				f.refuseUploads()
				time.Sleep(2 * settings.CompactionInterval)
				require.Equal(f.t, f.waitForStatus().CommitTxid, f.readManifest().Compacted.Txid)
				for _, key := range f.listKeys(manifest.KindSegment) {
					require.NotContains(f.t, key, prefix)
				}
				time.Sleep(10 * time.Minute)
				require.False(f.t, hasStreamSegment())
				require.NoError(f.t, f.checkEveryTxid())
				report, err := f.admin.VerifyTenant(f.ctx, name)
				require.NoError(f.t, err)
				require.Empty(f.t, report.Damaged)
			})
		})
	}
}

func TestForksOfAnOwnerTokenLeaveDescriptorsForOtherTenants(t *testing.T) {
	options := newSingleNodeOptions(128)
	options.Settings.TransactionTimeout = 25 * time.Second
	runWithOptions(t, options, func(f *fixture) {
		f.createTenant(1)
		f.createNeighbor(neighbor, f.owner)
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		createFork := func(fork, sql string) error {
			_, err := client.Call[map[string]any](f.ctx, f.NewClient(f.owner, token.Token), "POST", "/v1/tenants/"+name+"/fork",
				map[string]any{"name": fork, "expires_in": "1h"})
			if err == nil {
				_, err = client.Call[map[string]any](f.ctx, f.admin, "POST", "/db/"+fork+"/v2/pipeline",
					map[string]any{"requests": []any{map[string]any{"type": "sequence", "sql": sql}}})
			}
			return err
		}
		for index := range 8 {
			require.NoError(f.t, createFork(fmt.Sprint("idle", index), countItemsSQL), "idle forks must close early")
		}
		for index := range 8 {
			if err := createFork(fmt.Sprint("copy", index), "BEGIN"); err != nil {
				require.ErrorContains(f.t, err, "too many databases are in use")
				require.GreaterOrEqual(f.t, index, 4, "the only busy owner gets half of the node's 8 databases")
				break
			}
		}
		require.NoError(f.t, f.insertBytes(neighbor, 1))
	})
}

// With 128 descriptors a node keeps 8 databases open, so it must close them long before idle_timeout.
func TestDatabasesBeyondTheDescriptorLimitTakeTurns(t *testing.T) {
	const tenantCount = 48
	settings := config.Default()
	settings.IdleTimeout *= 60
	runWithOptions(t, cluster.Options{Settings: settings, Descriptors: 128}, func(f *fixture) {
		for index := range tenantCount {
			f.requireSuccess(f.admin.CreateTenant(f.ctx, fmt.Sprint(name, index), adminapi.CreateRequest{}))
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fmt.Sprint(name, index), fmt.Sprintf("CREATE TABLE items AS SELECT %d", index)))
		}
		var openCount atomic.Int64
		f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
			if call.Operation == memfs.Open && strings.HasSuffix(call.Path, "/database.sqlite") {
				openCount.Add(1)
			}
			return nil
		})))
		for index := range tenantCount {
			result, err := f.admin.ExecuteSQL(f.ctx, fmt.Sprint(name, index), "SELECT * FROM items")
			require.NoError(f.t, err)
			require.EqualValues(f.t, index, result.Rows[0][0])
		}
		require.GreaterOrEqual(f.t, openCount.Load(), int64(tenantCount-8*len(f.Machines)))
	})
}

func TestStalledSnapshotCallsLeaveASlotForOtherTenants(t *testing.T) {
	options := newSingleNodeOptions(0)
	options.Settings.BackgroundWorkers = 2
	runWithOptions(t, options, func(f *fixture) {
		f.createTenant(1)
		stalled := f.createTenantsWithTable(2)
		f.refuseUploads(stalled[0].ID.KeyPrefix()+"snapshots/", stalled[1].ID.KeyPrefix()+"snapshots/")
		var calls sync.WaitGroup
		callErrors := make([]error, len(stalled))
		for index, tenant := range stalled {
			calls.Go(func() { _, callErrors[index] = f.admin.SnapshotTenant(f.ctx, tenant.Name) })
		}
		time.Sleep(5 * time.Second)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
		time.Sleep(30 * time.Second)
		isPending := f.readManifest().CurrentGeneration().IsPending()
		f.refuseUploads()
		calls.Wait()
		require.False(f.t, isPending)
		require.Equal(f.t, []error{nil, nil}, callErrors)
	})
}

func TestYieldedUploadRestartsWhileOtherUploadsWait(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(0), func(f *fixture) {
		f.createTenant(1)
		tenants := f.createTenantsWithTable(9)
		slowUpload := emulator.Rule{Fault: emulator.FaultSlowStream, Method: "PUT", KeyContains: "/segments/", DelayMilliseconds: 4000}
		refusal := emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: tenants[0].ID.KeyPrefix() + "segments/"}
		keepSlotsBusy := func(roundCount int) {
			for range roundCount {
				for _, tenant := range tenants[1:] {
					require.NoError(f.t, f.replaceRow(tenant.Name, 5<<20))
				}
				time.Sleep(3 * time.Second)
			}
		}
		require.NoError(f.t, f.Store.SetFaults(1, refusal, slowUpload))
		keepSlotsBusy(1)
		require.NoError(f.t, f.replaceRow(tenants[0].Name, 6<<20))
		keepSlotsBusy(4)
		require.NoError(f.t, f.Store.SetFaults(1, slowUpload))
		keepSlotsBusy(6)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		f.requireSuccess(f.admin.SyncTenant(ctx, tenants[0].Name))
	})
}

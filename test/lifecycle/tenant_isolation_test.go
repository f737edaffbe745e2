package lifecycle_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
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
		var violation error
		if count := openCount.Load(); count >= descriptorLimit/2 {
			violation = fmt.Errorf("the undo files take %d descriptors of %d", count, descriptorLimit)
		}
		knownbug.ExpectFailure(f.t, "n2004", "the undo files take", violation)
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
		knownbug.ExpectFailure(f.t, "n2005", "resource limit reached: disk", err)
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
		var violation error
		if generation := f.readManifest().CurrentGeneration(); generation.IsPending() {
			violation = fmt.Errorf("generation %s has no snapshot", generation.ID)
		}
		knownbug.ExpectFailure(f.t, "n2006", "has no snapshot", violation)
	})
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
		var violation error
		if growthBytes := f.owner.Disk.UsedBytes() - initialBytes; growthBytes > options.Settings.MaxLogBytes+160<<20 {
			violation = fmt.Errorf("the data directory grew by %d bytes", growthBytes)
		}
		knownbug.ExpectFailure(f.t, "n2007", "the data directory grew", violation)
	})
}

func TestUnshippedTransactionDoesNotBlockTheFailoverOfOtherTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.commitUnshippableTransaction()
		f.takeDown(f.owner)
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(f.t, "n2008", "no reachable owner", f.insertBytes(neighbor, 1))
		f.refuseUploads()
		f.waitUntil(func() error { return f.insertBytes(neighbor, 1) })
	})
}

func TestForksOfAnOwnerTokenLeaveDescriptorsForOtherTenants(t *testing.T) {
	options := newSingleNodeOptions(128)
	options.Settings.TransactionTimeout = 25 * time.Second
	runWithOptions(t, options, func(f *fixture) {
		f.createTenant(1)
		f.createNeighbor(neighbor, f.owner)
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		for index := range 8 {
			fork := fmt.Sprint("copy", index)
			f.requireSuccess(client.Call[map[string]any](f.ctx, f.NewClient(f.owner, token.Token), "POST", "/v1/tenants/"+name+"/fork",
				map[string]any{"name": fork, "expires_in": "1h"}))
			f.requireSuccess(client.Call[map[string]any](f.ctx, f.admin, "POST", "/db/"+fork+"/v2/pipeline",
				map[string]any{"requests": []any{map[string]any{"type": "sequence", "sql": "BEGIN"}}}))
		}
		knownbug.ExpectFailure(f.t, "n2010", "too many databases are in use", f.insertBytes(neighbor, 1))
	})
}

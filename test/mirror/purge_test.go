package mirror_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/residue"
)

func (f *fixture) createMarkedTenant(name string) residue.Search {
	return residue.Search{Tenant: f.createTenant(name), Marker: []byte(rand.Text() + rand.Text())}
}

// writeMarker publishes a commit of name between two of each of neighbours.
func (f *fixture) writeMarker(name string, search residue.Search, neighbours ...string) {
	commit := func(tenant, sql string) {
		f.waitUntil(func() error {
			_, err := f.tryCommit(tenant, sql)
			return err
		})
	}
	for _, neighbour := range neighbours {
		commit(neighbour, insertStatement)
	}
	commit(name, fmt.Sprintf("INSERT INTO items VALUES ('%s')", search.Marker))
	for _, neighbour := range neighbours {
		commit(neighbour, insertStatement)
	}
	for _, tenant := range append(neighbours, name) {
		f.requireSuccess(f.admin.SyncTenant(f.t.Context(), tenant))
	}
}

func (f *fixture) findObjects(search residue.Search, store objectstore.Store) []string {
	keys, err := search.FindObjects(f.t.Context(), store)
	require.NoError(f.t, err)
	return keys
}

func (f *fixture) findFiles(search residue.Search, nodes ...*devcluster.Process) (found []string) {
	for _, node := range nodes {
		paths, err := search.FindFiles(vfs.OS, node.DataDir)
		require.NoError(f.t, err)
		found = append(found, paths...)
	}
	return found
}

// runPurge runs `bilberry tenant purge`.
func (f *fixture) runPurge(node *devcluster.Process, arguments ...string) (receipt adminapi.PurgeResult, _ error) {
	command := exec.CommandContext(f.t.Context(), clustertest.BuildBinary(f.t), append([]string{"tenant", "purge", "--json"}, arguments...)...)
	command.Dir, command.Env = f.t.TempDir(), []string{"BILBERRY_URL=" + node.URL, "BILBERRY_TOKEN=" + f.Info.AdminToken}
	err := runCommand(command, &receipt)
	return receipt, err
}

// requireExactHistories restores each recorded state of the tenants with names from store.
func (f *fixture) requireExactHistories(store devcluster.StoreInfo, names ...string) {
	for _, name := range names {
		status, err := f.admin.GetStatus(f.t.Context(), name)
		require.NoError(f.t, err)
		for _, expected := range f.histories[status.ID] {
			restored, err := f.restoreFrom(store, name, selectTxid(expected)...)
			require.NoError(f.t, err)
			require.Equal(f.t, expected, restored)
		}
	}
}

func TestPurgeAfterAMoveAndAFailoverLeavesNoMarkerOnAnyDiskOrInEitherBucket(t *testing.T) {
	f := startPortableFixture(t, devcluster.Options{NodeCount: 4})
	entry, failed := f.Nodes[0], f.Nodes[2]
	search := f.createMarkedTenant("shop")
	var neighbours []string
	for _, node := range f.Nodes {
		neighbours = append(neighbours, "neighbour-of-"+node.ID)
		f.createTenant(neighbours[len(neighbours)-1])
		f.requireSuccess(f.admin.MoveTenant(t.Context(), neighbours[len(neighbours)-1], node.ID))
	}
	for _, owner := range f.Nodes[1:3] {
		f.requireSuccess(f.admin.MoveTenant(t.Context(), "shop", owner.ID))
		f.writeMarker("shop", search, neighbours...)
		f.mirrorOnce()
	}
	require.NoError(t, failed.Kill())
	f.writeMarker("shop", search, neighbours...)
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.mirrorOnce()
	before := strings.Join(f.findFiles(search, f.Nodes...), "\n") + fmt.Sprint(f.findObjects(search, f.openSource()), f.findObjects(search, f.openTarget()))
	for _, part := range []string{"/log/", "/replicas/", "database.sqlite", "/packs/", "/segments/", layout.MirrorData.FormatKey()} {
		require.Contains(t, before, part)
	}

	planned, err := f.runPurge(entry, "shop", "--dry-run")
	require.NoError(t, err)
	assert.Equal(t, search.Tenant, planned.ID)
	_, err = f.runPurge(entry, "shop")
	requireCode(t, failure.InvalidRequest, err)
	f.requireSuccess(f.restoreFrom(f.Info.Store, formatID(search.Tenant)))

	receipt, err := f.runPurge(entry, "shop", "--force")
	requireCode(t, failure.Unavailable, err)
	require.Len(t, receipt.PendingNodes, 1)
	assert.Equal(t, failed.ID, receipt.PendingNodes[0].Node)
	assert.Empty(t, f.findFiles(search, f.Nodes[0], f.Nodes[1], f.Nodes[3]))
	assert.Empty(t, f.findObjects(search, f.openSource()))

	// The mirror still has the tenant.
	var report mirror.RepairReport
	require.NoError(t, runCommand(f.newCommand(f.Info.Store, "store", "repair", "--from", f.target.URL), &report))
	assert.Empty(t, f.findObjects(search, f.openSource()))
	f.mirrorOnce()
	assert.Empty(t, f.findObjects(search, f.openTarget()))

	require.NoError(t, failed.Restart(t.Context()))
	f.waitUntil(func() error {
		if paths := f.findFiles(search, failed); len(paths) > 0 {
			return fmt.Errorf("%q hold the tenant's data", paths)
		}
		return nil
	})
	receipt, err = f.runPurge(failed, formatID(search.Tenant), "--force")
	require.NoError(t, err)
	assert.Len(t, receipt.Nodes, len(f.Nodes))
	assert.Empty(t, f.findFiles(search, f.Nodes...))
	assert.Empty(t, f.findObjects(search, f.openSource()))
	f.requireExactHistories(f.Info.Store, neighbours...)
	f.requireExactHistories(f.target, neighbours...)

	f.destroyCluster()
	f.recoverTarget()
	f.startRecoveredCluster(1, nil)
	_, err = f.restoreFrom(f.target, formatID(search.Tenant))
	requireCode(t, failure.PointExpired, err)
	receipt, err = f.runPurge(f.Nodes[0], formatID(search.Tenant), "--force")
	require.NoError(t, err, "%+v", receipt)
	assert.Empty(t, f.findObjects(search, f.openTarget()))
	assert.Empty(t, receipt.RemovedNodes)

	f.waitUntil(func() error {
		_, err := f.admin.DeleteTenant(t.Context(), neighbours[0])
		return err
	})
	receipt, err = f.runPurge(f.Nodes[0], neighbours[0], "--force")
	require.NoError(t, err, "%+v", receipt)
	assert.Empty(t, f.findObjects(residue.Search{Tenant: receipt.ID}, f.openTarget()))
	assert.Empty(t, f.listETags(f.openTarget(), layout.OwnershipMarker.FormatKey(receipt.ID)))
}

// failingWriteStore fails every write after the first remainingCount.
type failingWriteStore struct {
	objectstore.Store
	remainingCount *atomic.Int64
}

func (s failingWriteStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if !layout.Probe.Matches(key) && s.remainingCount.Add(-1) < 0 {
		return "", errKilled
	}
	return s.Store.Put(ctx, key, data, options)
}

func (s failingWriteStore) Delete(ctx context.Context, keys ...string) error {
	if !layout.Probe.Matches(keys[0]) && s.remainingCount.Add(-1) < 0 {
		return errKilled
	}
	return s.Store.Delete(ctx, keys...)
}

func TestMirrorThatIsKilledAtAnyWriteOfAPurgeKeepsTheNeighboursPiecesAndThenErasesBundlesAndBranches(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	search, neighbourID := f.createMarkedTenant("shop"), f.createTenant("neighbour")
	f.compactTenants("shop", "neighbour")
	rollBack := f.prepareRollback()
	f.writeMarker("shop", search)
	f.mirrorOnce()
	rollBack()
	f.admin = client.New(f.Nodes[0].URL, f.Info.AdminToken, client.Options{})
	f.publishRows("shop", 2)
	f.compactTenants("shop")
	require.Equal(t, 1, f.mirrorOnce().CountBranches())
	f.writeMarker("shop", search, "neighbour")
	f.mirrorOnce()
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.requireSuccess(f.runPurge(f.Nodes[0], "shop", "--force"))
	source, mirrored := readImage(t, f.openSource()), readImage(t, f.openTarget())
	// Without its new manifest, the neighbour needs its pieces in the shared bundle.
	isNeighbourManifest := func(key string) bool { return strings.Contains(key, neighbourID.String()) }
	last := f.histories[neighbourID][len(f.histories[neighbourID])-1]

	for writeCount, isComplete := int64(0), false; !isComplete; writeCount++ {
		original, target := hiddenKeyStore{source.load(t), isNeighbourManifest}, mirrored.load(t)
		require.Contains(t, fmt.Sprint(f.findObjects(search, target)), layout.MirrorBranch.FormatKey())
		remainingCount := new(atomic.Int64)
		remainingCount.Store(writeCount)
		_, err := runDefaultPass(t.Context(), original, failingWriteStore{target, remainingCount})
		require.True(t, err == nil || errors.Is(err, errKilled), "error: %v", err)
		requireLatestState(t, target, neighbourID, last)
		if isComplete = remainingCount.Load() >= 0; !isComplete {
			f.requireSuccess(runDefaultPass(t.Context(), original, target))
		}
		require.Empty(t, f.findObjects(search, target), "after %d writes", writeCount)
		require.NotEmpty(t, f.listETags(target, layout.MirrorData.FormatKey()))
		requireLatestState(t, target, neighbourID, last)
	}
}

// runDefaultPass is runPass with the grace period that an operator has.
func runDefaultPass(ctx context.Context, source, target objectstore.Store) (mirror.Report, error) {
	running, err := mirror.New(ctx, source, target, mirror.Options{})
	if err != nil {
		return mirror.Report{}, err
	}
	return running.RunPass(ctx)
}

func requireLatestState(t *testing.T, store objectstore.Store, id chain.TenantID, expected state) {
	t.Helper()
	reader, err := restore.Open(t.Context(), store, id)
	require.NoError(t, err)
	result, err := reader.Verify(t.Context(), chain.Point{}, restore.Options{})
	require.NoError(t, err)
	require.Equal(t, expected.Checksum, result.Position.Checksum)
}

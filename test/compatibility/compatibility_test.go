package compatibility_test

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/inspect"
)

type storedFixture struct {
	directory string
	tenants   map[string]*expectedTenant
	// records is nil for a fixture without recordsFileName.
	records *expectedRecords
}

func runOnEachFixture(t *testing.T, test func(*testing.T, storedFixture)) {
	entries, err := os.ReadDir("testdata")
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		fixture := storedFixture{directory: filepath.Join("testdata", entry.Name())}
		content, err := os.ReadFile(filepath.Join(fixture.directory, expectedFileName))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, &fixture.tenants))
		require.NotEmpty(t, fixture.tenants)
		if content, err = os.ReadFile(filepath.Join(fixture.directory, recordsFileName)); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, errors.Join(err, json.Unmarshal(content, &fixture.records)))
		}
		t.Run(entry.Name(), func(t *testing.T) { test(t, fixture) })
	}
}

func (f storedFixture) openArchive(t *testing.T, name string) *zip.ReadCloser {
	archive, err := zip.OpenReader(filepath.Join(f.directory, name))
	require.NoError(t, err)
	t.Cleanup(func() { archive.Close() })
	return archive
}

func (f storedFixture) uploadObjects(t *testing.T, store objectstore.Store) {
	f.uploadArchive(t, storeArchiveName, store)
}

func (f storedFixture) uploadArchive(t *testing.T, name string, store objectstore.Store) {
	archive := f.openArchive(t, name)
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
		_, err = store.Put(t.Context(), file.Name, content, objectstore.PutOptions{})
		require.NoError(t, err)
	}
}

// restartCluster starts nodes on the fixture's store and data directories, but emptyNode on an empty disk.
func (f storedFixture) restartCluster(t *testing.T, emptyNode string, faults ...emulator.Rule) (testCluster, objectstore.Store) {
	cluster := startCluster(t, t.TempDir(), "")
	cluster.killNodes()
	require.NoError(t, cluster.Stores[0].Kill())
	require.NoError(t, cluster.Stores[0].EraseDisk())
	require.NoError(t, cluster.Stores[0].Restart(t.Context()))
	store := clustertest.OpenStore(t, cluster.Info.Store)
	f.uploadObjects(t, store)
	replaceRecordLocation(t, store, cluster.Info.Store.URL)
	for _, node := range cluster.Nodes {
		replaceNodeURL(t, store, node)
		require.NoError(t, node.EraseDisk())
		if node.ID != emptyNode {
			require.NoError(t, os.CopyFS(node.DataDir, f.openArchive(t, node.ID+".zip")))
			replaceBindingURL(t, node.DataDir, cluster.Info.Store.URL)
		}
	}
	require.NoError(t, cluster.Emulator.SetFaults(t.Context(), 1, faults...))
	require.NoError(t, devcluster.StartAll(t.Context(), cluster.Nodes))
	return cluster, store
}

// replaceNodeURL keeps the nodes from connecting to the recorded port, which may now be another program's.
func replaceNodeURL(t *testing.T, store objectstore.Store, node *devcluster.Process) {
	key := "nodes/" + node.ID + "/index"
	record, err := register.Read(t.Context(), store, key)
	require.NoError(t, err)
	_, err = register.Swap(t.Context(), store, key, record, regexp.MustCompile(`http://[\d.:]+`).ReplaceAll(record.Data, []byte(node.URL)))
	require.NoError(t, err)
}

func openReader(t *testing.T, store objectstore.Store, name string) *restore.Reader {
	id, err := catalog.ResolveName(t.Context(), store, name)
	require.NoError(t, err)
	reader, err := restore.Open(t.Context(), store, id)
	require.NoError(t, err)
	return reader
}

func requireExactRestores(t *testing.T, store objectstore.Store, name string, tenant expectedTenant, lastTxid chain.Txid) {
	reader := openReader(t, store, name)
	head, _, err := reader.Head(t.Context())
	require.NoError(t, err)
	require.Equal(t, lastTxid, head.Txid, name)
	path := filepath.Join(t.TempDir(), "restored.db")
	for _, expected := range tenant.States[:lastTxid-tenant.States[0].Txid+1] {
		// The first state of a fork was committed before the fork existed.
		timestamp := max(chain.TimeOf(expected.Timestamp), reader.Manifest().CreatedAt)
		for _, point := range []chain.Point{chain.AtTxid(expected.Txid), chain.AtTime(timestamp)} {
			result, err := reader.ToFile(t.Context(), point, path, restore.Options{})
			if point.Time != nil && failure.CodeOf(err) == failure.TimestampUncertain && slices.Contains(tenant.UnshippedTxids, expected.Txid) {
				requireCandidate(t, err, expected.Txid)
				continue
			}
			require.NoError(t, err, "%s of %s", point, name)
			require.Empty(t, result.Damaged)
			require.Equal(t, expected.Checksum, result.Position.Checksum)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected.SHA256, fmt.Sprintf("%x", sha256.Sum256(content)), "%s of %s", point, name)
		}
	}
}

func requireCandidate(t *testing.T, uncertainErr error, txid chain.Txid) {
	_, candidates, _ := strings.Cut(uncertainErr.Error(), "is one of txids ")
	var first, last chain.Txid
	_, err := fmt.Sscanf(candidates, "%d to %d", &first, &last)
	require.NoError(t, err, "%v", uncertainErr)
	require.True(t, first <= txid && txid <= last, "expected txid %d among the candidates: %v", txid, uncertainErr)
}

func TestStoredBackupRestoresEveryPublishedState(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, fixture storedFixture) {
		store := memstore.New()
		fixture.uploadObjects(t, store)
		for _, key := range store.Keys() {
			_, err := inspect.DescribeObject(t.Context(), store, key)
			require.NoError(t, err)
		}
		fixture.requireStoredRecords(t, store)
		for name, expected := range fixture.tenants {
			requireExactRestores(t, store, name, *expected, expected.PublishedTxid)
			requireSourceTimes(t, store, name, expected)
			requireStoredMarks(t, store, name, expected)
			if expected.UncertainTime != 0 {
				requireUncertainTime(t, store, name, expected.UncertainTime)
			}
		}
	})
}

func requireUncertainTime(t *testing.T, store objectstore.Store, name string, timestamp chain.Time) {
	_, err := openReader(t, store, name).Resolve(t.Context(), chain.AtTime(timestamp))
	require.Equal(t, failure.TimestampUncertain, failure.CodeOf(err), "%s: %v", name, err)
}

func TestKilledClusterRecoversFromItsDataDirectories(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, fixture storedFixture) {
		// Without snapshots, a node cannot hide an unreadable local file by rebuilding it.
		cluster, store := fixture.restartCluster(t, "", emulator.Rule{Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: "/snapshots/"})
		fixture.requireLastStates(cluster)
		require.NoError(t, cluster.Emulator.ClearFaults(t.Context()))
		fixture.requireContinuedHistory(cluster, store)
	})
}

func TestKilledClusterRecoversFromReplicaLogs(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, fixture storedFixture) {
		cluster, store := fixture.restartCluster(t, "node-1")
		fixture.requireLastStates(cluster)
		fixture.requireContinuedHistory(cluster, store)
	})
}

func (f storedFixture) listPermanentTenants() map[string]*expectedTenant {
	tenants := maps.Clone(f.tenants)
	maps.DeleteFunc(tenants, func(_ string, tenant *expectedTenant) bool { return tenant.Expiring })
	return tenants
}

func (f storedFixture) requireLastStates(cluster testCluster) {
	for name, expected := range f.listPermanentTenants() {
		status, err := cluster.admin.GetStatusIncludingDeleted(cluster.t.Context(), name)
		require.NoError(cluster.t, err)
		require.Equal(cluster.t, expected.Deleted, status.DeletedAt != nil, name)
		if !expected.Deleted {
			require.Equal(cluster.t, expected.getLastState(), cluster.exportState(name), name)
		}
	}
}

// requireContinuedHistory commits to each tenant, and compacts old and new transactions together.
func (f storedFixture) requireContinuedHistory(cluster testCluster, store objectstore.Store) {
	t, ctx := cluster.t, cluster.t.Context()
	f.requireServedRecords(cluster, true)
	f.requireLimits(cluster)
	for name, expected := range f.listPermanentTenants() {
		states := expected.States
		if expected.Deleted {
			cluster.requireSuccess(cluster.admin.RestoreTenant(ctx, name, chain.Point{}))
			states = append(states, cluster.exportState(name))
			require.Equal(t, expected.getLastState().SHA256, states[len(states)-1].SHA256)
		}
		cluster.requireMarksAndRestores(name, expected)
		cluster.requireSourceStatus(name, expected)
		lastTxid := expected.getLastState().Txid
		if !expected.isReadOnly() {
			result, err := cluster.admin.ExecuteSQL(ctx, name, "CREATE TABLE after_upgrade(value)")
			require.NoError(t, err)
			lastTxid = result.Txid
		}
		cluster.requireSuccess(cluster.admin.SyncTenant(ctx, name))
		cluster.requireSuccess(cluster.admin.CompactTenant(ctx, name))
		report, err := cluster.admin.VerifyTenant(ctx, name)
		require.NoError(t, err)
		require.True(t, report.OK, "%s: %+v", name, report)
		continued := expectedTenant{States: append(states, cluster.exportState(name)), UnshippedTxids: expected.UnshippedTxids}
		requireExactRestores(t, store, name, continued, lastTxid)
		requireSourceTimes(t, store, name, expected)
		requireStoredMarks(t, store, name, expected)
	}
}

// Package cluster_test tests the product on separate processes, through its public interfaces.
package cluster_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

const waitTimeout = 3 * time.Minute

var (
	fastFailover = map[string]string{"failover_timeout": "3s"}
	// noFailover is the default of these tests, so that a slow machine does not change owners.
	noFailover = map[string]string{"failover_timeout": "1h", "suspect_timeout": "2s"}
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type fixture struct {
	*devcluster.Cluster
	t *testing.T
	// admin talks to the node that useNode selected.
	admin *client.Client
}

func startFixture(t *testing.T, nodeCount int, overrides map[string]string) *fixture {
	t.Helper()
	t.Parallel()
	settings := maps.Clone(noFailover)
	maps.Copy(settings, overrides)
	f := &fixture{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: nodeCount, Settings: settings}), t: t}
	f.useNode(f.Nodes[0])
	return f
}

func (f *fixture) newClient(node *devcluster.Process) *client.Client {
	return client.New(node.URL, f.Info.AdminToken, client.Options{})
}

func (f *fixture) useNode(node *devcluster.Process) { f.admin = f.newClient(node) }

// findOwner returns the owner of name, and directs admin to another node.
func (f *fixture) findOwner(name string) (owner *devcluster.Process, others []*devcluster.Process) {
	owner = f.FindNode(f.waitForStatus(name).Owner)
	for _, node := range f.Nodes {
		if node != owner {
			others = append(others, node)
		}
	}
	f.useNode(others[0])
	return owner, others
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) { assert.NoError(collect, check()) }, waitTimeout, 50*time.Millisecond)
}

func (f *fixture) waitForStatus(name string) (status adminapi.TenantStatus) {
	f.t.Helper()
	f.waitUntil(func() (err error) {
		status, err = f.admin.GetStatus(f.t.Context(), name)
		return err
	})
	return status
}

// createTenant makes a tenant whose txid 1 creates the table items.
func (f *fixture) createTenant(name string) {
	f.t.Helper()
	_, err := f.admin.CreateTenant(f.t.Context(), name, adminapi.CreateRequest{})
	require.NoError(f.t, err)
	f.execute(name, "CREATE TABLE items(id INTEGER PRIMARY KEY, payload)")
}

func (f *fixture) createTenants(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("tenant-%d", index))
		f.createTenant(names[index])
	}
	return names
}

func (f *fixture) execute(name, sql string) client.Result {
	f.t.Helper()
	result, err := f.admin.ExecuteSQL(f.t.Context(), name, sql)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) insertRow(name string, size int) exportedState {
	f.t.Helper()
	f.execute(name, fmt.Sprintf("INSERT INTO items(payload) VALUES (randomblob(%d))", size))
	return f.export(name)
}

func (f *fixture) syncTenant(name string) {
	f.t.Helper()
	_, err := f.admin.SyncTenant(f.t.Context(), name)
	require.NoError(f.t, err)
}

// exportedState identifies the bytes that SQLite wrote, which never pass through a patch.
type exportedState struct {
	adminapi.Receipt
	hash string
}

func (f *fixture) export(name string) exportedState {
	f.t.Helper()
	hasher := sha256.New()
	receipt, err := f.admin.ExportTenant(f.t.Context(), name, hasher)
	require.NoError(f.t, err)
	return exportedState{receipt, hex.EncodeToString(hasher.Sum(nil))}
}

type restoreOutput struct {
	Txid    chain.Txid
	Objects []struct{ Key, Kind string }
	hash    string
}

// restore runs `bilberry restore`. If that fails, it checks that no file is left.
func (f *fixture) restore(name string, pointArguments ...string) (output restoreOutput, restoreErr *failure.Error) {
	f.t.Helper()
	directory := f.t.TempDir()
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "restored.sqlite")
	arguments := append([]string{"restore", name, "--store", f.Info.Store.URL, "--output", path, "--json"}, pointArguments...)
	command := clustertest.NewCommand(f.t, f.Cluster, arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if command.Run() != nil {
		require.NoError(f.t, json.Unmarshal(stderr.Bytes(), &restoreErr), stderr.String())
		entries, err := os.ReadDir(directory)
		require.NoError(f.t, err)
		require.Empty(f.t, entries)
		return output, restoreErr
	}
	require.NoError(f.t, json.Unmarshal(stdout.Bytes(), &output))
	file, err := os.Open(path)
	require.NoError(f.t, err)
	defer file.Close()
	hasher := sha256.New()
	_, err = io.Copy(hasher, file)
	require.NoError(f.t, err)
	output.hash = hex.EncodeToString(hasher.Sum(nil))
	return output, nil
}

func (f *fixture) requireExactRestore(name string, expected exportedState) restoreOutput {
	f.t.Helper()
	output, err := f.restore(name, "--txid", fmt.Sprint(expected.Txid))
	require.Nil(f.t, err)
	require.Equal(f.t, expected.Txid, output.Txid)
	require.Equal(f.t, expected.hash, output.hash, "txid %d of %s", expected.Txid, name)
	return output
}

func requireCode(t *testing.T, expected failure.Code, err error) {
	t.Helper()
	require.Equal(t, expected, failure.CodeOf(err), "error: %v", err)
}

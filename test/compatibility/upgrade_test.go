package compatibility_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

var releasesDirectory = flag.String("releases", "", "directory with an executable bilberry-COMMIT of each release")

func findReleasedBinary(t *testing.T, commit string) string {
	if *releasesDirectory == "" {
		t.Skip("run make test-upgrade")
	}
	return filepath.Join(*releasesDirectory, "bilberry-"+commit)
}

// loadedTenant has a client that inserts numbered rows through random nodes.
type loadedTenant struct {
	name string
	// acknowledgedTxids maps the id of each acknowledged row to its txid. It is complete once the load has ended.
	acknowledgedTxids map[int64]chain.Txid
	acknowledgedCount atomic.Int64
	states            []expectedState
}

func (l *loadedTenant) insertRows(ctx context.Context, nodes []*client.Client) {
	for id := int64(1); contextutil.Sleep(ctx, 10*time.Millisecond); id++ {
		result, err := nodes[rand.IntN(len(nodes))].ExecuteSQL(ctx, l.name,
			"INSERT INTO items VALUES (?, bilberry_txid() + 1, hex(randomblob(200)))", id)
		if err == nil {
			l.acknowledgedTxids[id] = result.Txid
			l.acknowledgedCount.Add(1)
		}
	}
}

func (l *loadedTenant) requireAcknowledgedRows(cluster testCluster) {
	result, err := cluster.admin.ExecuteSQL(cluster.t.Context(), l.name, "SELECT id, txid FROM items")
	require.NoError(cluster.t, err)
	storedTxids := map[int64]chain.Txid{}
	for _, row := range result.Rows {
		storedTxids[row[0].(int64)] = chain.Txid(row[1].(int64))
	}
	require.Len(cluster.t, storedTxids, len(result.Rows), "a write was applied twice")
	require.Subset(cluster.t, storedTxids, l.acknowledgedTxids)
}

func (l *loadedTenant) waitForWrites(t *testing.T) {
	minCount := l.acknowledgedCount.Load() + 20
	require.Eventually(t, func() bool { return l.acknowledgedCount.Load() >= minCount }, time.Minute, 10*time.Millisecond)
}

// exerciseOperations moves the tenant to node, and makes that node write and read each kind of object.
func (l *loadedTenant) exerciseOperations(cluster testCluster, node string) {
	t, ctx := cluster.t, cluster.t.Context()
	l.waitForWrites(t)
	cluster.requireSuccess(cluster.admin.MoveTenant(ctx, l.name, node))
	l.states = append(l.states, cluster.exportState(l.name))
	cluster.requireSuccess(cluster.admin.CompactTenant(ctx, l.name))
	cluster.requireSuccess(cluster.admin.SnapshotTenant(ctx, l.name))
	for index, expected := range l.states {
		fork := fmt.Sprintf("%s-%d-%d", l.name, len(l.states), index)
		cluster.requireSuccess(cluster.admin.ForkTenant(ctx, l.name, fork, chain.AtTxid(expected.Txid)))
		first := cluster.exportState(fork)
		require.Equal(t, expected.SHA256, first.SHA256)
		cluster.requireSuccess(cluster.admin.ExecuteSQL(ctx, fork, "DROP TABLE items"))
		cluster.requireSuccess(cluster.admin.RestoreTenant(ctx, fork, chain.AtTxid(first.Txid)))
		require.Equal(t, expected.SHA256, cluster.exportState(fork).SHA256)
	}
	report, err := cluster.admin.VerifyTenant(ctx, l.name)
	require.NoError(t, err)
	require.True(t, report.OK, "%+v", report)
}

func countNodesWithOpenGate(cluster testCluster) (count int) {
	store := clustertest.OpenStore(cluster.t, cluster.Info.Store)
	for _, node := range cluster.Nodes {
		record, err := register.Read(cluster.t.Context(), store, "nodes/"+node.ID+"/index")
		require.NoError(cluster.t, err)
		count += strings.Count(string(record.Data), fmt.Sprintf(`"version":%d`, formatgate.CurrentFormat))
	}
	return count
}

// loadedCluster has as many tenants as nodes, each with a client that writes until stopLoad returns.
type loadedCluster struct {
	testCluster
	tenants  []*loadedTenant
	stopLoad func()
}

func startLoadedCluster(t *testing.T, commit string) loadedCluster {
	processes := clustertest.Start(t, devcluster.Options{
		Binary: findReleasedBinary(t, commit), Settings: map[string]string{"compaction_interval": "1s"},
	})
	var nodes []*client.Client
	for _, node := range processes.Nodes {
		nodes = append(nodes, client.New(node.URL, processes.Info.AdminToken, client.Options{}))
	}
	var clients sync.WaitGroup
	loadCtx, cancel := context.WithCancel(t.Context())
	cluster := loadedCluster{testCluster: testCluster{processes, t, nodes[0]}, stopLoad: func() {
		cancel()
		clients.Wait()
	}}
	t.Cleanup(cluster.stopLoad)
	for index := range nodes {
		tenant := &loadedTenant{name: fmt.Sprint("shop", index), acknowledgedTxids: map[int64]chain.Txid{}}
		cluster.requireSuccess(cluster.admin.CreateTenant(t.Context(), tenant.name, adminapi.CreateRequest{}))
		cluster.requireSuccess(cluster.admin.ExecuteSQL(t.Context(), tenant.name, "CREATE TABLE items(id, txid, payload)"))
		clients.Go(func() { tenant.insertRows(loadCtx, nodes) })
		cluster.tenants = append(cluster.tenants, tenant)
	}
	return cluster
}

func (c loadedCluster) requireAcknowledgedRows() {
	c.stopLoad()
	for _, tenant := range c.tenants {
		tenant.requireAcknowledgedRows(c.testCluster)
		c.t.Logf("%s has all of its %d acknowledged writes", tenant.name, len(tenant.acknowledgedTxids))
	}
}

// requireCompleteUpgrade follows the start of the last node on the current release, and ends the load.
func (c loadedCluster) requireCompleteUpgrade() {
	require.Eventually(c.t, func() bool { return countNodesWithOpenGate(c.testCluster) == len(c.Nodes) }, time.Minute, 100*time.Millisecond)
	for index, tenant := range c.tenants {
		tenant.exerciseOperations(c.testCluster, c.Nodes[index].ID)
	}
	c.requireAcknowledgedRows()
}

// requireRefusedMarkDryRun requires that one tenant's owner is upgraded, and another node is not.
func (c loadedCluster) requireRefusedMarkDryRun(binary string) {
	command := exec.CommandContext(c.t.Context(), binary, "fleet", "mark", "before", "--all", "--dry-run")
	command.Env = []string{"BILBERRY_URL=" + c.Nodes[0].URL, "BILBERRY_TOKEN=" + c.Info.AdminToken}
	output, err := command.CombinedOutput()
	require.Error(c.t, err)
	require.Contains(c.t, string(output), "marks can be used only once every node is upgraded")
	require.Contains(c.t, string(output), "Would mark 0 tenants")
}

func TestClusterUpgradesNodeByNodeUnderLoad(t *testing.T) {
	for _, commit := range peerReleaseCommits {
		t.Run(commit, func(t *testing.T) { checkNodeByNodeUpgrade(t, commit) })
	}
}

func checkNodeByNodeUpgrade(t *testing.T, commit string) {
	t.Parallel()
	cluster := startLoadedCluster(t, commit)
	current, released := clustertest.BuildBinary(t), findReleasedBinary(t, commit)

	// The first node is rolled back, and so is the second when only one node is left to upgrade.
	for stepIndex, step := range []struct {
		nodeIndex int
		binary    string
	}{{0, current}, {0, released}, {1, current}, {2, current}, {1, released}, {0, current}, {1, current}} {
		require.Zero(t, countNodesWithOpenGate(cluster.testCluster))
		node := cluster.Nodes[step.nodeIndex]
		require.NoError(t, node.Stop())
		node.Command[0] = step.binary
		require.NoError(t, node.Restart(t.Context()))
		for index, tenant := range cluster.tenants {
			tenant.exerciseOperations(cluster.testCluster, cluster.Nodes[(stepIndex+index)%len(cluster.Nodes)].ID)
		}
		if stepIndex == 0 && commit == format4Commit {
			cluster.requireRefusedMarkDryRun(current)
		}
	}
	cluster.requireCompleteUpgrade()
	cluster.requireReleaseStaysOut(commit)
}

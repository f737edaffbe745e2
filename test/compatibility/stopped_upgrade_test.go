package compatibility_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// These lists are in order of release. Only peerReleaseCommits run beside the current release.
var (
	excludedReleaseCommits = []string{"a0e669e", "8b00272", "ad6a748"}
	peerReleaseCommits     = []string{format4Commit, "dbd7b3a6"}
	releaseCommits         = slices.Concat(excludedReleaseCommits, peerReleaseCommits)
)

const format4Commit = "e1eab94"

const logSearchBytes = 1 << 20

func waitForLogText(t *testing.T, node *devcluster.Process, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(node.ReadLogTail(logSearchBytes), text) },
		time.Minute, 50*time.Millisecond, "the log of %s lacks %q", node.ID, text)
}

func TestClusterOfEachReleaseOpensAfterAllNodesStop(t *testing.T) {
	for _, commit := range releaseCommits {
		for signal, stopNode := range map[string]func(*devcluster.Process) error{
			"SIGTERM": (*devcluster.Process).Stop, "SIGKILL": (*devcluster.Process).Kill,
		} {
			t.Run(commit+"/"+signal, func(t *testing.T) {
				t.Parallel()
				cluster := startLoadedCluster(t, commit)
				cluster.recordStatesAndForks()
				for _, node := range cluster.Nodes {
					require.NoError(t, stopNode(node))
					node.Command[0] = clustertest.BuildBinary(t)
				}
				require.NoError(t, devcluster.StartAll(t.Context(), cluster.Nodes))
				cluster.requireCompleteUpgrade()
				cluster.requireForks()
				cluster.requireReleaseStaysOut(commit)
			})
		}
	}
}

func TestClusterOfEachReleaseOpensWithoutOneOfItsMachines(t *testing.T) {
	for _, commit := range excludedReleaseCommits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, commit)
			cluster.recordStatesAndForks()
			cluster.killNodes()
			upgraded, absent := cluster.Nodes[:2], cluster.Nodes[2]
			for _, node := range upgraded {
				node.Command[0] = clustertest.BuildBinary(t)
				require.NoError(t, node.Start())
			}
			waitForLogText(t, upgraded[0], "awaited_node="+absent.ID)

			require.NoError(t, absent.Start())
			waitForLogText(t, absent, "nodes/"+absent.ID+"/index")
			require.NoError(t, absent.Kill())
			cluster.requireSuccess(cluster.admin.RemoveNode(t.Context(), absent.ID))
			require.Eventually(t, func() bool { return countNodesWithOpenGate(cluster.testCluster) == len(upgraded) },
				time.Minute, 100*time.Millisecond)

			require.NoError(t, absent.EraseDisk())
			absent.Command[0] = clustertest.BuildBinary(t)
			require.NoError(t, devcluster.StartAll(t.Context(), cluster.Nodes))
			cluster.requireCompleteUpgrade()
			cluster.requireForks()
		})
	}
}

func TestNodeRefusesToRunBesideAReleaseBeforeFormat4(t *testing.T) {
	for _, commit := range excludedReleaseCommits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, commit)
			node := cluster.Nodes[2]
			require.NoError(t, node.Stop())
			node.Command[0] = clustertest.BuildBinary(t)
			require.NoError(t, node.Start())
			waitForLogText(t, node, "stop every node of the cluster, then start them all on this release")

			require.NoError(t, node.Stop())
			node.Command[0] = findReleasedBinary(t, commit)
			require.NoError(t, node.Restart(t.Context()), "the refusal has changed nothing")
			for _, tenant := range cluster.tenants {
				tenant.waitForWrites(t)
			}
			cluster.requireAcknowledgedRows()
		})
	}
}

func (l *loadedTenant) getEarlierForkName() string { return fmt.Sprint(l.name, "-earlier") }

func (c loadedCluster) recordStatesAndForks() {
	for _, tenant := range c.tenants {
		tenant.waitForWrites(c.t)
		state := c.exportState(tenant.name)
		tenant.states = append(tenant.states, state)
		c.requireSuccess(c.admin.ForkTenant(c.t.Context(), tenant.name, tenant.getEarlierForkName(), chain.AtTxid(state.Txid)))
	}
}

func (c loadedCluster) requireForks() {
	for _, tenant := range c.tenants {
		require.Equal(c.t, tenant.states[0].SHA256, c.exportState(tenant.getEarlierForkName()).SHA256)
	}
}

func (c loadedCluster) requireReleaseStaysOut(commit string) {
	node := c.Nodes[2]
	require.NoError(c.t, node.Kill())
	node.Command[0] = findReleasedBinary(c.t, commit)
	require.NoError(c.t, node.Start())
	waitForLogText(c.t, node, "nodes/"+node.ID+"/index")
	require.Equal(c.t, len(c.Nodes), countNodesWithOpenGate(c.testCluster), "the earlier release has rewritten its record")
}

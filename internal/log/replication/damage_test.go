package replication

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// findFiles returns the files in the node's directory whose name matches pattern.
func (n *testNode) findFiles(pattern string) (paths []string) {
	require.NoError(n.cluster.t, filepath.WalkDir(n.options.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if isMatch, _ := filepath.Match(pattern, entry.Name()); isMatch {
			paths = append(paths, path)
		}
		return nil
	}))
	require.NotEmpty(n.cluster.t, paths)
	return paths
}

func (n *testNode) flipByte(path string, offset int) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(n.cluster.t, err)
	value := make([]byte, 1)
	_, readErr := file.ReadAt(value, int64(offset))
	_, writeErr := file.WriteAt([]byte{^value[0]}, int64(offset))
	require.NoError(n.cluster.t, errors.Join(readErr, writeErr, file.Close()))
}

// damageEntry flips a byte of the acknowledged entry with the given index.
func (n *testNode) damageEntry(index int) {
	path := n.findFiles("*.log")[0]
	content, err := os.ReadFile(path)
	require.NoError(n.cluster.t, err)
	n.flipByte(path, bytes.Index(content, n.cluster.acknowledged[index][:]))
}

// commitTransaction commits txid of the first acknowledged tenant.
func (c *testCluster) commitTransaction(txid chain.Txid) {
	require.NoError(c.t, c.leader.WaitDurable(c.newTimeout(time.Minute), c.appendTransaction(txid)))
}

func (c *testCluster) appendTransaction(txid chain.Txid) (end uint64) {
	record := chain.Record{Position: chain.Position{Txid: txid, Time: chain.Time(txid)}, Final: true}
	entry := nodelog.Entry{Kind: nodelog.KindRecord, Tenant: c.acknowledged[0], Record: record}
	_, end, err := c.leader.Append(nodelog.AppendEntry(nil, &entry))
	require.NoError(c.t, err)
	return end
}

// recoverLog repeats the node's recovery until it seals: a slow disk can time an attempt out.
func (n *testNode) recoverLog(acceptLoss bool) (report Report) {
	n.cluster.waitUntil("the recovery by "+n.options.NodeID, func() bool {
		var err error
		report, err = n.service.Recover(n.cluster.t.Context(), n.cluster.id, acceptLoss)
		return err == nil
	})
	return report
}

func (n *testNode) waitForCopyRemoval() {
	n.cluster.waitUntil("the removal of the copy on "+n.options.NodeID, func() bool {
		entries, err := os.ReadDir(n.service.getReplicasDirectory())
		return err == nil && len(entries) == 0
	})
}

// commitFiller moves the earlier entries out of the tail that each copy keeps in memory.
func (c *testCluster) commitFiller() {
	part := chain.Record{Position: chain.Position{Txid: 1}, Patches: []chain.PagePatch{{Page: 1, Data: make([]byte, 400_000)}}}
	entry := nodelog.Entry{Kind: nodelog.KindRecord, Tenant: c.acknowledged[0], Record: part}
	_, _, err := c.leader.Append(nodelog.AppendEntry(nil, &entry))
	require.NoError(c.t, err)
	c.commitEntries(1)
}

func TestRecoveryWaitsForTheOnlyIntactCopy(t *testing.T) {
	t.Parallel()
	removeFiles := func(n *testNode, pattern string) {
		for _, path := range n.findFiles(pattern) {
			require.NoError(t, os.Remove(path))
		}
	}
	for name, damage := range map[string]func(n *testNode, image string){
		"rollback":     (*testNode).replaceDisk,
		"middle frame": func(n *testNode, _ string) { n.damageEntry(5) },
		"last frame":   func(n *testNode, _ string) { n.damageEntry(7) },
		"lost files":   func(n *testNode, _ string) { removeFiles(n, "*.log") },
		"truncation": func(n *testNode, _ string) {
			removeFiles(n, "end")
			require.NoError(t, os.Truncate(n.findFiles("*.log")[0], 200))
		},
	} {
		for faultyIndex, role := range []string{"owner", "member"} {
			t.Run(name+" on the "+role, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 3, 2)
				faulty, late := c.nodes[faultyIndex], c.nodes[1-faultyIndex]
				c.setStoreBlocked(true)
				c.commitEntries(3)
				c.waitForCopies("n1", "n2")
				c.nodes[2].stopService()
				image := faulty.saveDiskImage()
				c.commitEntries(5)
				c.stopAllServices()
				damage(faulty, image)
				faulty.startService()
				c.nodes[2].startService()

				_, err := faulty.service.Recover(t.Context(), c.id, false)
				require.ErrorIs(t, err, ErrNoQuorum)
				require.NotEqual(t, pack.StateSealed, c.readIndex().State)
				late.startService()
				c.requireSealWithoutLoss()
			})
		}
	}
}

func TestSealTakesEachRangeFromAnIntactCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	c.commitEntries(1)
	c.nodes[2].stopService()
	c.commitEntries(7)
	c.stopAllServices()
	c.nodes[0].damageEntry(2)
	c.nodes[1].damageEntry(4)
	c.nodes[0].damageEntry(6)
	c.nodes[1].flipByte(c.nodes[1].findFiles(metadataFileName)[0], 20)
	c.nodes[1].flipByte(c.nodes[1].findFiles("*.log")[0], 15)
	for _, n := range c.nodes {
		n.startService()
	}
	c.requireSealWithoutLoss()
}

// startClusterWithDamagedOwner has acknowledged an entry that only n1 holds intact. n2 is stopped.
func startClusterWithDamagedOwner(t *testing.T) *testCluster {
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	c.nodes[2].stopService()
	c.commitEntries(5)
	c.commitFiller()
	c.nodes[0].damageEntry(2)
	return c
}

func TestBackfillTakesADamagedFrameFromAnotherMember(t *testing.T) {
	t.Parallel()
	c := startClusterWithDamagedOwner(t)
	c.nodes[2].startService()
	c.waitForCopies("n2")
	c.commitEntries(1)
	require.Zero(t, c.nodes[2].service.Stats().WriteFailures)
	c.nodes[0].stopService()
	c.setStoreBlocked(false)
	c.requireSealWithoutLoss()
}

func TestDamageThatNoMemberReplacesEndsTheEpochWithoutLoss(t *testing.T) {
	t.Parallel()
	c := startClusterWithDamagedOwner(t)
	c.nodes[1].stopService()
	c.nodes[2].startService()
	c.waitUntil("the leader's failure", func() bool { return c.leader.Err() != nil })
	require.ErrorIs(t, c.leader.Err(), logfile.ErrCorruptFrame)
	c.setStoreBlocked(false)
	_, err := c.nodes[0].service.Recover(t.Context(), c.id, false)
	require.ErrorIs(t, err, ErrNoQuorum)
	c.nodes[1].startService()
	c.requireSealWithoutLoss()
}

func TestDamageWithoutReplicasNeedsAcceptLoss(t *testing.T) {
	t.Parallel()
	for _, damagedIndex := range []int{2, 4} {
		c := startCluster(t, 1, 0)
		owner := c.nodes[0]
		c.commitEntries(5)
		c.stopAllServices()
		owner.damageEntry(damagedIndex)
		owner.startService()

		_, err := owner.service.Recover(t.Context(), c.id, false)
		require.ErrorIs(t, err, ErrNoQuorum)
		report, err := owner.service.AssessLoss(t.Context(), c.id)
		require.NoError(t, err)
		require.False(t, report.HasQuorum)
		require.Equal(t, c.leader.DurableOffset(), report.ProvenEnd)

		require.False(t, owner.recoverLog(true).HasQuorum)
		require.Len(t, c.readIndex().Tenants, damagedIndex)
		c.openEpoch()
		require.Len(t, listQuarantinedLogs(t, owner.service), 1)
	}
}

func TestCommitsBeyondAnAcceptedLossAreQuarantined(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	c.commitEntries(1)
	c.commitTransaction(1)
	c.waitForCopies("n2")
	c.nodes[2].stopService()
	c.commitTransaction(2)
	c.commitTransaction(3)
	c.stopAllServices()
	c.nodes[2].startService()
	c.nodes[2].recoverLog(true)
	c.nodes[2].waitForCopyRemoval()
	require.Empty(t, listQuarantinedLogs(t, c.nodes[2].service))

	// The member returns only after a later epoch has begun.
	c.nodes[0].startService()
	c.openEpoch()
	c.nodes[1].startService()
	for _, n := range c.nodes[:2] {
		c.waitUntil("the quarantine on "+n.options.NodeID, func() bool { return len(listQuarantinedLogs(t, n.service)) == 1 })
		directory := listQuarantinedLogs(t, n.service)[0]
		content, err := os.ReadFile(filepath.Join(directory, quarantineReportName))
		require.NoError(t, err)
		var report quarantineReport
		require.NoError(t, json.Unmarshal(content, &report))
		commits := report.Tenants[c.acknowledged[0]]
		require.Equal(t, []chain.Txid{2, 3}, []chain.Txid{commits.FirstTxid, commits.LastTxid})
		require.FileExists(t, filepath.Join(directory, "000000000000.log"))

		require.NoError(t, os.RemoveAll(directory))
		require.Empty(t, listQuarantinedLogs(t, n.service))
	}

	// The owner may need the records below the seal to repair a pack.
	kept, err := logfile.Open(vfs.OS, c.nodes[0].service.OwnLogDirectory(c.id, 1), 0)
	require.NoError(t, err)
	frames, err := kept.ReadFrames(0, batchBytes)
	require.NoError(t, errors.Join(err, kept.Close()))
	require.EqualValues(t, c.readIndex().Losses[0].EndOffset, len(frames))
}

func TestLossIsRefusedWhileARunningNodeHasNotReportedItsCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	c.commitEntries(1)
	c.nodes[2].stopService()
	c.commitEntries(2)
	c.stopAllServices()
	var isRunning atomic.Bool
	isRunning.Store(true)
	c.nodes[2].options.IsRunning = func(_ context.Context, node string) bool { return node == "n1" && isRunning.Load() }
	c.nodes[2].startService()

	_, err := c.nodes[2].service.Recover(t.Context(), c.id, true)
	require.ErrorContains(t, err, "node n1 is running")
	require.NotEqual(t, pack.StateSealed, c.readIndex().State)
	isRunning.Store(false)
	require.True(t, c.nodes[2].recoverLog(true).Sealed)
}

func TestUnacknowledgedTailIsNotQuarantined(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	owner := c.nodes[0]
	c.commitEntries(1)
	owner.storeBlocked.Store(true)
	c.setPartition("n0", true)
	c.appendTransaction(1)
	c.waitForCopies("n0")
	c.requireSealWithoutLoss()
	owner.stopService()
	owner.storeBlocked.Store(false)
	c.setPartition("n0", false)
	owner.startService()
	c.openEpoch()
	require.Empty(t, listQuarantinedLogs(t, owner.service))
}

func TestOwnerRestartDoesNotWaitForAMemberThatWasLostEarlier(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.commitEntries(3)
	c.nodes[2].stopService()
	c.commitEntries(3)
	c.waitUntil("the member's removal", func() bool { return slices.Equal(c.readIndex().Replicas, []string{"n1"}) })
	c.commitEntries(3)
	c.stopAllServices()
	c.nodes[0].startService()
	c.nodes[1].startService()
	c.requireSealWithoutLoss()
}

func listQuarantinedLogs(t *testing.T, service *Service) []string {
	t.Helper()
	paths, err := service.ListQuarantinedLogs()
	require.NoError(t, err)
	return paths
}

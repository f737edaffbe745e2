package replication

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestReplicasSealTheLogOfALostOwnerAndRemoveTheirCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.commitEntries(5)
	c.setPartition("n1", true)
	c.commitEntries(5)
	c.nodes[0].stopService()
	c.setPartition("n1", false)
	c.requireSealWithoutLoss()
	c.waitUntil("OnSealed on both replicas", func() bool { return c.sealedCount.Load() == 2 })
	for _, n := range c.nodes[1:] {
		c.waitUntil("the removal of the copy and its connections", func() bool {
			entries, err := os.ReadDir(n.service.getReplicasDirectory())
			return err == nil && len(entries) == 0 && n.service.Stats().ConnectionCount == 0
		})
	}
}

func TestAllNodesRestartAndOneMayHaveLostItsDisk(t *testing.T) {
	t.Parallel()
	for _, lostNode := range []string{"none", "n0", "n1"} {
		t.Run(lostNode, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 2)
			c.commitEntries(10)
			c.stopAllServices()
			for _, n := range c.nodes {
				if n.options.NodeID == lostNode {
					n.eraseDisk()
				}
				n.startService()
			}
			c.requireSealWithoutLoss()
		})
	}
}

func TestOwnerLostBeforeItsFirstAppendIsRecovered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.nodes[0].stopService()
	c.requireSealWithoutLoss()
}

func TestOwnerOnOldThenEmptyDiskLosesNoAcknowledgedEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	owner := c.nodes[0]
	c.commitEntries(3)
	for _, image := range []string{owner.saveDiskImage(), t.TempDir()} {
		c.commitEntries(3)
		owner.stopService()
		owner.replaceDisk(image)
		owner.startService()
		c.waitUntil("the owner's recovery", func() bool {
			_, err := owner.service.Recover(t.Context(), c.id, false)
			return err == nil
		})
		c.requireSealWithoutLoss()
		c.openEpoch()
	}
	c.commitEntries(1)
}

func TestRolledBackCopyDoesNotCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	c.commitEntries(3)
	image := c.nodes[1].saveDiskImage()
	c.commitEntries(3)
	c.waitForCopies("n1", "n2")
	c.nodes[1].stopService()
	require.NoError(t, c.leader.ConfirmOwnership(t.Context())) // Carries the proof about n1 to n2.
	c.nodes[0].stopService()
	c.nodes[1].replaceDisk(image)
	c.nodes[1].startService()
	c.setStoreBlocked(false)

	c.waitUntil("a report of the rollback", func() bool {
		report, err := c.nodes[2].service.Recover(t.Context(), c.id, false)
		return err != nil && len(report.Copies) == 3 && findCondition(report, "n1") == protocol.ConditionBehind
	})
	require.NotEqual(t, pack.StateSealed, c.readIndex().State)
	c.nodes[0].startService()
	c.requireSealWithoutLoss()
}

func findCondition(report Report, node string) protocol.Condition {
	for _, copyReport := range report.Copies {
		if copyReport.Node == node {
			return copyReport.Condition
		}
	}
	return ""
}

func TestTwoLostCopiesNeedAcceptLoss(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.commitEntries(5)
	c.waitForCopies("n2")
	c.stopAllServices()
	c.nodes[1].eraseDisk()
	for _, n := range c.nodes[1:] {
		n.options.SuspectTimeout = time.Second // Leaves the fence's fsync two seconds.
		n.startService()
	}
	survivor := c.nodes[2].service

	_, err := survivor.Recover(t.Context(), c.id, false)
	require.ErrorIs(t, err, ErrNoQuorum)
	require.ErrorContains(t, err, "the copy on n0 is unreachable")
	require.ErrorContains(t, err, "the copy on n1 is empty")
	report, err := survivor.AssessLoss(t.Context(), c.id)
	require.NoError(t, err)
	require.Equal(t, c.leader.DurableOffset(), report.End)
	require.Contains(t, report.String(), "at risk")
	require.NotEqual(t, pack.StateSealed, c.readIndex().State)

	report, err = survivor.Recover(t.Context(), c.id, true)
	require.NoError(t, err)
	require.True(t, report.Sealed)
	require.False(t, report.HasQuorum)
	c.requireSealWithoutLoss()
}

func TestAssessLossUsesTheProofsInPacksAboveTheMark(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.commitEntries(5)
	c.waitForCopies("n1", "n2")
	c.stopAllServices()
	index := c.readIndex()
	// The pack shows that the copy on n1 was rolled back.
	published := pack.Pack{Stream: c.id, ID: pack.ID{Epoch: index.Epoch, Sequence: index.Mark + 1}}
	published.CopyOffsets = map[string]uint64{"n1": c.leader.DurableOffset() + 1}
	_, err := c.store.Put(t.Context(), published.Key(c.id), published.Encode(pack.NewBody()), objectstore.PutOptions{IfAbsent: true})
	require.NoError(t, err)
	c.nodes[1].startService()
	c.nodes[2].startService()

	var report Report
	c.waitUntil("a reply from n1", func() bool {
		report, err = c.nodes[2].service.AssessLoss(t.Context(), c.id)
		return err == nil && findCondition(report, "n1") != protocol.ConditionUnreachable
	})
	require.False(t, report.HasQuorum)
	require.Equal(t, protocol.ConditionBehind, findCondition(report, "n1"))
}

func TestFormerOwnerCannotAcknowledgeThroughReplicasThatLostTheirFence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.commitEntries(3)
	c.nodes[0].storeBlocked.Store(true)
	c.setPartition("n0", true)
	c.requireSealWithoutLoss()
	c.setStoreBlocked(true)
	for _, n := range c.nodes[1:] {
		n.stopService()
		n.eraseDisk()
	}
	for _, n := range c.nodes[1:] {
		n.startService()
	}
	c.setPartition("n0", false)

	_, end := c.appendEntry()
	c.waitForCopies("n0", "n1", "n2")
	require.ErrorIs(t, c.leader.ConfirmOwnership(c.newTimeout(testSuspectTimeout)), context.DeadlineExceeded)
	require.Less(t, c.leader.DurableOffset(), end)
	c.nodes[0].storeBlocked.Store(false)
	require.ErrorIs(t, c.leader.WaitDurable(t.Context(), end), ErrFenced)
}

func TestLiveOwnerIsNotRecoveredByAnotherNode(t *testing.T) {
	c := startCluster(t, 4, 2)
	_, err := c.nodes[3].service.Recover(t.Context(), c.id, true)
	require.ErrorIs(t, err, ErrOwnerAlive)
	c.commitEntries(1)
}

func TestOwnerSealsItsLiveLogAlone(t *testing.T) {
	t.Parallel()
	for _, closesFirst := range []bool{false, true} {
		c := startCluster(t, 3, 2)
		c.commitEntries(5)
		c.nodes[1].stopService()
		c.nodes[2].stopService()
		if closesFirst {
			require.NoError(t, c.leader.Close())
		}
		_, err := c.nodes[0].service.Recover(t.Context(), c.id, false)
		require.NoError(t, err)
		require.Error(t, c.leader.Err())
		c.requireSealWithoutLoss()
	}
}

func TestRecoveryReadsAnotherCopyIfOneIsCorrupt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	c.commitEntries(5)
	c.commitFiller()
	c.waitForCopies("n1", "n2")
	c.nodes[0].stopService()
	c.nodes[1].damageEntry(2)
	c.nodes[1].storeBlocked.Store(false)
	c.requireSealWithoutLoss()
}

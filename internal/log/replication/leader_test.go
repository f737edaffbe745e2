package replication

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/logfile"
)

func TestAcknowledgementAndOwnershipNeedAReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.commitEntries(3)
	require.NoError(t, c.leader.ConfirmOwnership(t.Context()))

	c.setStoreBlocked(true)
	c.setPartition("n0", true)
	_, end := c.appendEntry()
	require.ErrorIs(t, c.leader.WaitDurable(c.newTimeout(testSuspectTimeout), end), context.DeadlineExceeded)
	require.ErrorIs(t, c.leader.ConfirmOwnership(c.newTimeout(testSuspectTimeout)), context.DeadlineExceeded)

	c.setPartition("n0", false)
	require.NoError(t, c.leader.WaitDurable(c.newTimeout(time.Minute), end))
	require.NoError(t, c.leader.ConfirmOwnership(t.Context()))
}

func TestOwnerWithoutReplicasRecoversFromItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.commitEntries(3)
	require.NoError(t, c.leader.ConfirmOwnership(t.Context()))
	c.stopAllServices()
	require.ErrorIs(t, c.leader.ConfirmOwnership(t.Context()), ErrClosed)
	c.nodes[0].startService()
	_, err := c.nodes[0].service.Recover(t.Context(), c.id, false)
	require.NoError(t, err)
	c.requireSealWithoutLoss()
}

func TestDeadReplicaIsReplacedByASpare(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 2)
	c.commitEntries(5)
	c.nodes[1].stopService()
	c.commitEntries(5)
	c.waitUntil("the replacement", func() bool { return slices.Contains(c.leader.Stats().Replicas, "n3") })
	require.ElementsMatch(t, []string{"n2", "n3"}, c.readIndex().Replicas)
	c.nodes[0].stopService()
	c.requireSealWithoutLoss()
}

func TestMisplacedReplicaIsReplacedWithoutLoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 2)
	c.nodes[0].stopService()
	c.nodes[0].options.FindMisplacedReplica = func(replicas []string) string {
		if slices.Contains(replicas, "n1") {
			return "n1"
		}
		return ""
	}
	c.nodes[0].startService()
	c.openEpoch()
	c.commitEntries(5)
	c.waitUntil("the replacement", func() bool {
		return slices.Equal(slices.Sorted(slices.Values(c.leader.Stats().Replicas)), []string{"n2", "n3"})
	})
	c.commitEntries(5)
	c.waitForCopies("n2", "n3")
	c.nodes[0].stopService()
	c.nodes[1].stopService()
	c.requireSealWithoutLoss()
}

func TestUndersizedReplicaSetGrows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.nodes[1].stopService()
	c.nodes[2].stopService()
	_, err := c.nodes[0].service.ChooseReplicas(c.newTimeout(testSuspectTimeout), c.id, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	c.nodes[2].startService()
	c.openEpoch()
	c.commitEntries(3)
	require.Equal(t, []string{"n2"}, c.readIndex().Replicas)
	c.nodes[1].startService()
	c.waitUntil("the second member", func() bool { return len(c.readIndex().Replicas) == 2 })
}

func TestReplicaReturnsWithOldOrEmptyDiskDuringStoreOutage(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty=", isEmpty), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 2)
			c.setStoreBlocked(true)
			c.commitEntries(3)
			returning := c.nodes[1]
			image := returning.saveDiskImage()
			c.commitEntries(3)
			c.waitForCopies("n1")
			returning.stopService()
			if returning.replaceDisk(image); isEmpty {
				returning.eraseDisk()
			}
			c.commitEntries(3)
			returning.startService()
			c.waitForCopies("n1")
			// Only n2 can confirm this round, which validates the new load ID of n1.
			c.setPartition("n1", true)
			require.NoError(t, c.leader.ConfirmOwnership(t.Context()))
			c.setPartition("n2", true)
			c.commitEntries(3)

			c.nodes[0].stopService()
			c.setPartition("n2", false)
			c.setStoreBlocked(false)
			c.requireSealWithoutLoss()
		})
	}
}

func TestUnresponsiveReplicaCatchesUpFromTheFileAndIsTrimmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	c.setPartition("n1", true)
	var end uint64
	for payload := make([]byte, logfile.MaxPayloadSize); end < 3*windowBytes; {
		var err error
		_, end, err = c.leader.Append(payload)
		require.NoError(t, err)
		require.NoError(t, c.leader.WaitDurable(t.Context(), end))
	}
	require.Less(t, c.leader.Stats().SentBytes, end+2*windowBytes)
	c.setPartition("n1", false)
	c.waitForCopies("n1")
	require.EqualValues(t, end, c.nodes[1].service.Stats().CopyBytes)
	c.leader.ReleaseReplicas(end)
	c.waitUntil("the trim", func() bool { return c.nodes[1].service.Stats().CopyBytes < 2*windowBytes })
}

func TestReplicaThatCannotAllocateFilesLagsAndCatchesUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.setStoreBlocked(true)
	// A non-empty directory at the path of the first log file makes its allocation fail.
	obstacle := filepath.Join(c.nodes[1].service.getReplicasDirectory(), formatCopyName(c.leader.log), fmt.Sprintf("%020d", 0), "000000000000.log")
	require.NoError(t, os.MkdirAll(filepath.Join(obstacle, "child"), 0o700))
	c.commitEntries(5)
	c.waitUntil("a failed write", func() bool { return c.nodes[1].service.Stats().WriteFailures > 0 })
	c.commitEntries(5)
	c.waitForCopies("n1")
}

func TestFailedWriteStopsTheLeaderAndFailsWaiters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.commitEntries(1)
	require.NoError(t, c.leader.File().Close())
	c.leader.syncReady.Notify()
	require.ErrorIs(t, c.leader.WaitDurable(t.Context(), c.leader.DurableOffset()+1), os.ErrClosed)
	<-c.leader.Done()
	require.ErrorIs(t, c.leader.ConfirmOwnership(t.Context()), os.ErrClosed)
	c.requireSealWithoutLoss()
}

func TestPartitionedReplicaAndStoreOutageCauseNoFailover(t *testing.T) {
	c := startCluster(t, 3, 2)
	for _, injectFault := range []func(){
		func() { c.blockedLinks.Store([2]string{"n0", "n1"}, true) },
		func() { c.setPartition("n1", true) },
		func() { c.setStoreBlocked(true) },
	} {
		injectFault()
		time.Sleep(3 * testSuspectTimeout)
		c.commitEntries(1)
	}
	require.Equal(t, pack.StateOpen, c.readIndex().State)
	require.Zero(t, c.nodes[1].service.Stats().Suspicions)
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	t.Parallel()
	_, err := NewService(Options{NodeID: "n0"})
	require.ErrorContains(t, err, "SuspectTimeout")
	c := startCluster(t, 2, 1)
	_, err = c.nodes[0].service.StartLeader(c.id, 1, []string{"n1"}, nil)
	require.ErrorContains(t, err, "already had a leader")
	_, err = c.nodes[0].service.StartLeader(c.id, 2, nil, nil)
	require.ErrorContains(t, err, "expected 1 to 1 other nodes")
	_, err = c.nodes[1].service.ChooseReplicas(t.Context(), c.id, 2)
	require.ErrorContains(t, err, "cannot lead")
}

// BenchmarkLeader reports the time per operation of concurrent clients. TMPDIR selects the disk.
func BenchmarkLeader(b *testing.B) {
	payload := make([]byte, 300)
	operations := map[string]func(*Leader) error{
		"confirm": func(leader *Leader) error { return leader.ConfirmOwnership(context.Background()) },
		"commit": func(leader *Leader) error {
			_, end, err := leader.Append(payload)
			if err != nil {
				return err
			}
			return leader.WaitDurable(context.Background(), end)
		},
	}
	for _, setting := range []struct {
		operation                 string
		replicaCount, clientCount int
	}{{"commit", 0, 1}, {"commit", 2, 1}, {"commit", 0, 64}, {"commit", 2, 64}, {"confirm", 2, 1}, {"confirm", 2, 64}} {
		b.Run(fmt.Sprintf("%s/replicas=%d/clients=%d", setting.operation, setting.replicaCount, setting.clientCount), func(b *testing.B) {
			c := startCluster(b, 1+setting.replicaCount, setting.replicaCount)
			c.commitEntries(1)
			var startedCount atomic.Int64
			var clients errgroup.Group
			b.ResetTimer()
			for range setting.clientCount {
				clients.Go(func() (err error) {
					for err == nil && startedCount.Add(1) <= int64(b.N) {
						err = operations[setting.operation](c.leader)
					}
					return err
				})
			}
			require.NoError(b, clients.Wait())
		})
	}
}

func TestCloseWakesEveryBlockedWaiter(t *testing.T) {
	c := startCluster(t, 3, 2)
	errs := make(chan error, 4*maxShardCount)
	ctx := c.newTimeout(time.Minute)
	for range cap(errs) {
		go func() { errs <- c.leader.WaitDurable(ctx, 1<<40) }()
	}
	c.commitEntries(3)
	require.NoError(t, c.leader.Close())
	for range cap(errs) {
		require.ErrorIs(t, <-errs, ErrClosed)
	}
	require.NoError(t, ctx.Err(), "the timeout woke a waiter, expected Close to wake it")
}

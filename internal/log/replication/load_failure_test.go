package replication

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

// newFailingDisk fails operation on a first log file, and decrements failureCount, while that is positive.
func newFailingDisk(operation memfs.Operation, failureCount *atomic.Int64) vfs.FS {
	return memfs.NewDisk(0).NewProcess(func(call memfs.Call) error {
		if call.Operation == operation && strings.HasSuffix(call.Path, "0.log") && failureCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	})
}

func TestOwnLogCountsAgainOnceItCanBeLoaded(t *testing.T) {
	t.Parallel()
	var failureCount atomic.Int64
	c := newCluster(t, 1, 0)
	owner := c.nodes[0]
	owner.stopService()
	owner.options.FS = newFailingDisk(memfs.Open, &failureCount)
	owner.startService()
	c.openEpoch()
	c.commitEntries(3)
	owner.stopService()
	owner.startService()

	failureCount.Store(1000)
	_, err := owner.service.Recover(t.Context(), c.id, false)
	require.ErrorIs(t, err, ErrNoQuorum)
	failureCount.Store(1)
	report, err := owner.service.Recover(t.Context(), c.id, false)
	require.NoError(t, err)
	require.Equal(t, c.leader.DurableOffset(), report.End)
}

func TestOwnLogThatWasReclaimedAfterAQueryIsEmptyAndNotDamaged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	owner := c.nodes[0]
	c.openEpoch()
	c.commitEntries(3)
	owner.stopService()
	owner.startService()
	log := protocol.LogID{Stream: c.id, Epoch: 1}
	queryEnd := func() (end uint64) {
		owner.service.answerAsOwner(protocol.Message{Kind: protocol.KindQuery, Log: log}, func(replies ...protocol.Message) {
			end = replies[0].Offset
		})
		return end
	}
	require.Equal(t, c.leader.DurableOffset(), queryEnd())

	require.NoError(t, vfs.OS.RemoveAll(owner.service.OwnLogDirectory(c.id, 1)))
	require.Zero(t, queryEnd())
}

func TestReplicaCopyIsEmptyOnlyIfItsFsyncsKeepFailing(t *testing.T) {
	t.Parallel()
	for initialFailureCount, isKept := range map[int64]bool{1: true, 2: true, 1000: false} {
		var failureCount atomic.Int64
		log := protocol.LogID{Epoch: 1}
		storage := copyStorage{disk: newFailingDisk(memfs.Sync, &failureCount), directory: "/copy"}
		require.NoError(t, storage.performWork(protocol.DiskWork{Reset: true, Metadata: &protocol.Metadata{Log: log}}))
		_, acknowledgedEnd, err := storage.file.Load().Append([]byte("acknowledged"))
		require.NoError(t, err)
		require.NoError(t, storage.performWork(protocol.DiskWork{}))

		failureCount.Store(initialFailureCount)
		_, _, err = storage.file.Load().Append([]byte("unacknowledged"))
		require.NoError(t, err)
		require.ErrorIs(t, storage.performWork(protocol.DiskWork{}), syscall.EIO)
		_, err = storage.loadCopy(log)
		require.NoError(t, err)
		file := storage.file.Load()
		require.Equal(t, isKept, file != nil && file.End() >= acknowledgedEnd, "%d failures", initialFailureCount)
		storage.closeFile()
	}
}

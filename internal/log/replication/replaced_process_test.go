package replication

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessThatHasNotOpenedAnEpochDoesNotSealItWithItsEmptyCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	replaced := &testNode{Store: c.store, cluster: c, options: c.nodes[0].options}
	replaced.options.Directory, replaced.options.Store = t.TempDir(), c.store
	replaced.startService()
	c.openEpoch()
	c.commitEntries(3)
	c.setStoreBlocked(true)
	c.nodes[0].stopService()

	c.setPartition("n0", true) // The replaced process has no answer from the members before it decides.
	_, err := replaced.service.prepareLeader(c.leader.log)
	require.NoError(t, err)
	_, err = replaced.service.Recover(t.Context(), c.id, false)
	require.ErrorIs(t, err, ErrNoQuorum)
	c.setPartition("n0", false)
	c.setStoreBlocked(false)
	c.requireSealWithoutLoss()
}

func TestReplacedMemberDoesNotSealWithItsOutdatedCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	member := c.nodes[2]
	member.stopService()
	member.options.WatchAddresses = func(context.Context, []string) func(string) error {
		return func(node string) error { return map[string]error{"n2": errInjected}[node] }
	}
	member.startService()
	c.openEpoch()
	c.commitEntries(1)
	c.waitForCopies("n1", "n2")
	// The epoch may have opened with n2 alone, and only a member that the index lists starts a recovery.
	c.waitUntil("both members in the index", func() bool { return len(c.readIndex().Replicas) == 2 })

	c.setStoreBlocked(true)
	c.nodes[0].stopService()
	c.nodes[2].storeBlocked.Store(false)
	_, err := member.service.recoverEpoch(t.Context(), c.leader.log, false)
	require.ErrorIs(t, err, errInjected)
	index := c.readIndex()
	require.False(t, index.IsSealed(1))
	c.setStoreBlocked(false)
	c.requireSealWithoutLoss()
}

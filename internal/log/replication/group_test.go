package replication

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// startTimedCluster returns three nodes whose owner has ownerClock, and whose replicas are replicaLead ahead.
func startTimedCluster(t *testing.T, ownerClock timerecord.Clock, replicaLead *atomic.Int64) *testCluster {
	c := newCluster(t, 3, 2)
	for index, n := range c.nodes {
		n.stopService()
		n.options.SuspectTimeout, n.options.CommitInterval = 10*time.Second, 5*time.Millisecond
		if index == 0 {
			n.options.TimeRecorder = timerecord.NewRecorder(nil, ownerClock)
		} else {
			n.options.Clock = func() chain.Time { return chain.Now().Add(time.Duration(replicaLead.Load())) }
		}
	}
	for _, n := range c.nodes {
		n.startService()
	}
	c.openEpoch()
	c.commitEntries(1)
	return c
}

func newCheckedClock() *clock.Bounded {
	checked := clock.NewBounded(nil)
	checked.ObserveStore(time.Now(), time.Now(), time.Now())
	return checked
}

func (c *testCluster) appendCommit(commitTime chain.Time) (end uint64, err error) {
	entry := nodelog.Entry{Kind: nodelog.KindRecord, Tenant: chain.NewTenantID(), Record: chain.Record{Final: true}}
	_, end, err = c.leader.AppendCommit(nodelog.AppendEntry(nil, &entry), commitTime)
	return end, err
}

// findLagBeforeCommit returns the largest lag that the log states before its first commit.
func (c *testCluster) findLagBeforeCommit() (lag time.Duration) {
	for entry, err := range nodelog.ReadEntries(c.leader.File().ReadFrames, 0, c.leader.File().End()) {
		require.NoError(c.t, err)
		if entry.Record.Final {
			break
		}
		lag = max(lag, entry.TimeError.Behind)
	}
	return lag
}

func TestCommitStaysInMemoryUntilItsGroupHasTheLagThatAReplicaShows(t *testing.T) {
	const pause = time.Hour
	var replicaLead atomic.Int64
	c := startTimedCluster(t, newCheckedClock(), &replicaLead)
	startOffset := c.leader.File().End()
	c.setPartition("n0", true)
	end, err := c.appendCommit(chain.Now())
	require.NoError(t, err)
	require.Error(t, c.leader.WaitDurable(c.newTimeout(200*time.Millisecond), end))
	syncedOffset, isPending := c.leader.GetSyncProgress()
	require.Equal(t, startOffset, syncedOffset)
	require.False(t, isPending, "the wait for a replica is no stall of the disk")

	replicaLead.Store(int64(pause))
	c.setPartition("n0", false)
	require.NoError(t, c.leader.WaitDurable(c.newTimeout(time.Minute), end))
	require.InEpsilon(t, pause, c.findLagBeforeCommit(), 0.1)
}

func TestGroupHasTheLagThatAJumpAfterItsCommitHasCorrected(t *testing.T) {
	for _, lag := range []time.Duration{0, time.Hour} {
		c := startTimedCluster(t, newCheckedClock(), new(atomic.Int64))
		end, err := c.appendCommit(chain.Now().Add(-lag))
		require.NoError(t, err)
		require.NoError(t, c.leader.WaitDurable(c.newTimeout(time.Minute), end))
		require.InDelta(t, lag, c.findLagBeforeCommit(), float64(time.Minute))
	}
}

// answerCountingClock counts the statuses of the replicas.
type answerCountingClock struct {
	*clock.Bounded
	answerCount atomic.Int64
}

func (c *answerCountingClock) ObserveReplica(chain.Time) { c.answerCount.Add(1) }

func TestReplicaAnswersGrowWithGroupsAndNotWithCommits(t *testing.T) {
	const clientCount, commitsPerClient = 128, 40
	ownerClock := &answerCountingClock{Bounded: newCheckedClock()}
	c := startTimedCluster(t, ownerClock, new(atomic.Int64))
	ownerClock.answerCount.Store(0)
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			for range commitsPerClient {
				time.Sleep(time.Duration(client) * 40 * time.Microsecond) // The commits arrive one by one.
				assert.NoError(t, c.leader.WaitForRecentAnswer(t.Context(), time.Minute))
				end, err := c.appendCommit(chain.Now())
				assert.NoError(t, err)
				assert.NoError(t, c.leader.WaitDurable(t.Context(), end))
			}
		})
	}
	clients.Wait()
	answersPerCommit := float64(ownerClock.answerCount.Load()) / (clientCount * commitsPerClient)
	t.Logf("%.3f answers for each commit", answersPerCommit)
	require.Less(t, answersPerCommit, 0.2)
}

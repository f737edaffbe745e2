//go:build linux

package large_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const maxWritePauseSeconds = 2

func TestMoveUnderLoadPausesWritesBriefly(t *testing.T) {
	f := startFixture(t, *moveGigabytes)
	running := f.startLoad(f.large)
	target, move := f.Cluster.Nodes[1], interval{from: running.GetElapsed()}
	status, err := f.Nodes[0].MoveTenant(t.Context(), f.large.Name, target.ID)
	require.NoError(t, err)
	require.Equal(t, target.ID, status.Owner)
	f.logRate("move", running.GetElapsed()-move.from)
	f.waitUntil(func() bool { return running.ListTenants()[0].GetAcknowledgedTxid() > uint64(status.CommitTxid) })
	move.to = running.GetElapsed()
	histories := f.stopLoad(running)

	f.checkLimit("write pause in seconds", findLongestPause(histories[0]).Seconds(), maxWritePauseSeconds)
	f.checkLimit("lag of the neighbors in seconds", findMaxLag(histories[1:], move.containsOffset), maxLag.Seconds())
	f.checkPeakMemory(target, maxRestoreMemoryMB)
	f.logLatencies("during the move", histories, workload.ClassBusy, move)
	t.Logf("errors: %v", measure.Summarize(histories, maxLoadDuration).ComputeTotal().ErrorCounts)
	f.requireExactBackup(histories[0])
}

// findLongestPause returns the longest time between two consecutive acknowledgements.
func findLongestPause(history measure.History) (longest time.Duration) {
	var times []time.Duration
	for attempt := range history.Attempts.All() {
		if attempt.IsAcknowledged() {
			times = append(times, attempt.Finished)
		}
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		longest = max(longest, times[index]-times[index-1])
	}
	return longest
}

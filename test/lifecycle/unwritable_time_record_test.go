package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// commitWithUnwritableKeys commits after a pause, while every PUT of keys fails.
func (l *timeline) commitWithUnwritableKeys(keys ...string) {
	l.createNeighbor(neighbor, l.owner)
	l.commitRows(1)
	l.refuseUploads(keys...)
	l.pauseMachines(20 * time.Second)
	l.commitWithoutSync()
	time.Sleep(5 * time.Second)
}

func (l *timeline) requireNeighborBackup() {
	l.t.Helper()
	l.requireSuccess(l.admin.ExecuteSQL(l.ctx, neighbor, "INSERT INTO items VALUES (1)"))
	time.Sleep(2 * time.Minute)
	status, err := l.admin.GetStatusIncludingDeleted(l.ctx, neighbor)
	require.NoError(l.t, err)
	require.Equal(l.t, status.CommitTxid, status.BackupTxid)
	l.requireSuccess(l.admin.ResolvePoint(l.ctx, neighbor, chain.AtTime(chain.Now().Add(-time.Minute))))
}

func TestUnwritableKeysOfATenantStopNoBackupDuringAClockFault(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys("time-", catalog.ManifestKey(l.id))
		status := l.waitForStatus()
		require.Equal(l.t, status.CommitTxid, status.BackupTxid)
		l.requireNeighborBackup()
		require.False(l.t, l.checkSample(l.samples[1]), "a timestamp in the pause")
		require.Equal(l.t, 1, l.countInexactSamples())
		l.refuseUploads()
	})
}

func TestUnwritableKeysOfATenantStopNoRecovery(t *testing.T) {
	for label, isCommitPublished := range map[string]bool{"commit in a pack": true, "commit in the seal": false} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				keys := []string{"time-", l.id.KeyPrefix()}
				if isCommitPublished {
					l.commitWithUnwritableKeys(keys...)
				} else {
					l.commitWithUnwritableKeys("streams/")
				}
				inPause := chain.AtTime(chain.Now())
				l.restartAllNodes(func() {
					l.refuseUploads(keys...)
					l.setClockErrors(0, 0)
				})
				l.requireNeighborBackup()
				_, err := l.restorePoint(inPause)
				l.requireCode(failure.TimestampUncertain, err)
				l.refuseUploads()
			})
		})
	}
}

func TestUnreadableTimeRecordsOmitNoRangeAndStopNoRecovery(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitRows(1)
		require.NoError(l.t, l.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, KeyContains: "time-"}))
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		l.restartAllNodes(func() {})
		status := l.waitForStatus()
		require.Equal(l.t, status.CommitTxid, status.BackupTxid)
		l.endStoreFaults()
		time.Sleep(time.Minute)
		require.False(l.t, l.checkSample(l.samples[1]), "a timestamp in the pause")
	})
}

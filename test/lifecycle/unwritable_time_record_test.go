package lifecycle_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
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

func TestUnwritableTimeRecordStopsNoOtherBackup(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id), timerecord.GetWitnessKey(l.id))
		l.requireNeighborBackup()
		_, err := l.restorePoint(chain.AtTime(l.samples[1].trueTime))
		l.requireCode(failure.NotBackedUp, err)

		l.refuseUploads()
		l.requireSuccess(l.admin.SyncTenant(l.ctx, name))
		_, err = l.restorePoint(chain.AtTime(l.samples[1].trueTime))
		l.requireCode(failure.TimestampUncertain, err)
		require.Equal(l.t, 1, l.countInexactSamples())
	})
}

func TestUnwritableTimeRegisterStopsNoRecovery(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id))
		inPause := chain.AtTime(chain.Now())
		l.restartAllNodes(func() {})
		l.requireNeighborBackup()
		_, err := l.restorePoint(inPause)
		l.requireCode(failure.TimestampUncertain, err)
		l.refuseUploads()
	})
}

func TestUnwritableTimeRegisterAndWitnessStopNoRecovery(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id), timerecord.GetWitnessKey(l.id))
		inPause := chain.AtTime(chain.Now())
		l.owner.Kill()
		time.Sleep(2 * time.Minute)
		l.requireNeighborBackup()
		_, err := l.restorePoint(inPause)
		l.requireCode(failure.TimestampUncertain, err)
		l.refuseUploads()
	})
}

func TestUnwritableManifestDuringAClockFaultStopsNoOtherBackup(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(catalog.ManifestKey(l.id))
		l.requireNeighborBackup()
		l.restartAllNodes(func() {})
		l.requireNeighborBackup()
		l.refuseUploads()
	})
}

func TestUnwritableTimeRecordAndManifestStopNoRecovery(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id), timerecord.GetWitnessKey(l.id), catalog.ManifestKey(l.id))
		l.owner.Kill()
		time.Sleep(2 * time.Minute)
		_, err := l.admin.ExecuteSQL(l.ctx, neighbor, "SELECT 1")
		knownbug.ExpectFailure(l.t, "n1508", "the node is starting|recovering", err)
		l.refuseUploads()
		l.waitUntilReady(l.owner)
		l.requireNeighborBackup()
	})
}

func TestTornUploadsDuringAClockFaultFailNoLaterTimestamp(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitRows(1)
		require.NoError(l.t, l.Store.SetFaults(1,
			emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "time-records/"},
			emulator.Rule{Fault: emulator.FaultPartial, KeyContains: "time-witnesses/"}))
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		time.Sleep(5 * time.Second)
		l.restartAllNodes(func() { l.refuseUploads() })
		l.setClockErrors(0, 0)
		time.Sleep(5 * time.Minute)
		l.requireSuccess(l.restorePoint(chain.AtTime(chain.Now().Add(-time.Minute))))
	})
}

func TestRecoveryStoresTheRangesOfATenantThatPacksOmitted(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id))
		inPause := chain.AtTime(chain.Now())
		l.restartAllNodes(func() {
			l.refuseUploads()
			l.setClockErrors(0, 0) // Only the record of the node still shows the pause.
		})
		l.requireNeighborBackup()
		l.commitRows(1)
		_, err := l.restorePoint(inPause)
		l.requireCode(failure.TimestampUncertain, err)
	})
}

func TestOmittedCommitIsPublishedWithoutAHeartbeat(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id))
		time.Sleep(time.Minute)
		repaired := make(chan struct{})
		repair := sync.OnceFunc(func() {
			l.refuseUploads()
			close(repaired)
		})
		l.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "PUT" && strings.Contains(key, "/packs/") {
				repair()
			}
		})))
		<-repaired
		time.Sleep(4 * time.Second) // The next heartbeat is due after 5 s of simulated time.
		status := l.waitForStatus()
		require.Equal(l.t, status.CommitTxid, status.BackupTxid)
	})
}

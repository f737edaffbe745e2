package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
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

func TestTimesOfTheRangeBeforeALostPackRestore(t *testing.T) {
	for testName, lostIndex := range map[string]int{"first_commit_of_a_fork": 0, "later_commit": 1} {
		t.Run(testName, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.requireSuccess(f.admin.CreateTenant(f.ctx, "source", adminapi.CreateRequest{}))
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "source", "CREATE TABLE items(payload)"))
				f.requireSuccess(f.admin.ForkTenant(f.ctx, "source", name, chain.Point{}))
				time.Sleep(time.Second) // The fork's snapshot is committed.
				status := f.waitForStatus()
				f.id, f.owner = status.ID, f.FindMachine(status.Owner)
				f.useOtherNode(f.owner)
				f.insertRows(3)
				key := f.listKeys(manifest.KindPack)[lostIndex]
				f.refuseUploads("/segments/")
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.killNode(f.owner)
				f.damageObjects(emulator.DamageDelete, key)
				f.refuseUploads(key) // A replica would rewrite the pack.
				f.waitForFailover(f.owner)
				f.waitUntilLossIsListed()

				ranges := f.waitForStatus().Restorable
				require.Len(f.t, ranges, 2)
				for _, span := range ranges {
					for _, point := range []chain.Point{
						chain.AtTime(chain.TimeOf(span.FromTime)), chain.AtTime(chain.TimeOf(span.ToTime)),
					} {
						result, err := f.restorePoint(point)
						require.NoError(f.t, err, "%s of %+v", point, span)
						require.GreaterOrEqual(f.t, result.Position.Txid, span.FromTxid)
						require.LessOrEqual(f.t, result.Position.Txid, span.ToTxid)
					}
				}
			})
		})
	}
}

func TestSecondWithinAStoreOutageRestoresOnceItsBacklogIsUploaded(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.startOutage()
		committed, err := f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)")
		require.NoError(f.t, err)
		point := chain.AtTime(chain.TimeOf(time.Now().Add(time.Second).Truncate(time.Second)))
		time.Sleep(outageDuration)
		_, err = f.restorePoint(point) // It reads a copy of the store, as the outage leaves it.
		f.requireCode(failure.NotBackedUp, err)

		f.endOutage()
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		result, err := f.restorePoint(point)
		require.NoError(f.t, err)
		require.Equal(f.t, committed.Txid, result.Position.Txid)
	})
}

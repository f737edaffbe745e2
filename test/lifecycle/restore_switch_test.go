package lifecycle_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// In runWithMistake, the first snapshot is at snapshotTxid, and mistakeTxid changes every page of targetTxid.
const snapshotTxid, targetTxid, mistakeTxid, switchedTxid chain.Txid = 3, 4, 5, 7

func newSwitchSettings() config.Config {
	settings := newSettingsWithoutVerification()
	settings.RewindSwitchBytes, settings.GCGrace = 1<<20, time.Second
	return settings
}

// runWithMistake runs scenario at txid 6, which follows a snapshot of the mistake. The table items has 3 rows, and 2 at the target.
func runWithMistake(t *testing.T, settings config.Config, scenario func(f *fixture)) {
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.commit("CREATE TABLE bulk AS SELECT randomblob(3000) AS content FROM generate_series(1, 400)")
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.insertRows(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.commit("UPDATE bulk SET content = randomblob(3000)")
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.insertRows(1)
		scenario(f)
	})
}

// switchToTarget also records the checksum of the new txid.
func (f *fixture) switchToTarget() adminapi.RestoreResult {
	f.t.Helper()
	restored := f.rewindToTxid(targetTxid)
	f.checksums[restored.UndoTxid+1] = f.checksums[targetTxid]
	require.Equal(f.t, restored.UndoTxid+1, restored.CommitTxid)
	_, isSwitched := f.readManifest().FindRewind(restored.UndoTxid, restored.CommitTxid)
	require.True(f.t, isSwitched)
	return restored
}

func (f *fixture) requireLiveState(expectedTxid chain.Txid) {
	f.t.Helper()
	var receipt adminapi.Receipt
	f.waitUntil(func() (err error) {
		receipt, err = f.admin.ExportTenant(f.ctx, name, io.Discard)
		return err
	})
	require.Equal(f.t, f.checksums[expectedTxid], receipt.Checksum)
}

func (f *fixture) findSnapshotKey(txid chain.Txid) string {
	for _, generation := range f.readManifest().Generations {
		if generation.Base.Txid == txid && generation.Snapshot != nil {
			return generation.Snapshot.Chunks[0].Key
		}
	}
	return ""
}

func (f *fixture) findSegmentKey(txid chain.Txid) string {
	for _, generation := range f.readManifest().Generations {
		for _, ref := range generation.Segments {
			if ref.FirstTxid <= txid && txid <= ref.Last.Txid {
				return ref.Objects[0].Key
			}
		}
	}
	f.t.Fatalf("no segment has txid %d", txid)
	return ""
}

func (f *fixture) waitUntilNothingIsRetired() {
	f.waitUntil(func() error {
		for _, machine := range f.Machines {
			if paths := machine.ListFiles("retired/"); len(paths) > 0 {
				return fmt.Errorf("%s has %s", machine.ID, paths[0])
			}
		}
		return nil
	})
}

func TestSwitchKeepsEveryPointTimeAndForkExactAndCanBeUndone(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.refuseUploads("/snapshots/") // Every later point needs the path through the target.
		time.Sleep(2 * time.Second)
		before := chain.Now()
		restored := f.switchToTarget()
		after := chain.Now()
		f.requireRowCount(f.admin, 2)
		time.Sleep(time.Second)
		f.insertRows(2)
		require.NoError(f.t, f.checkTxids(2, 3, 4, 5, 6, 7, 8, 9))
		time.Sleep(15 * time.Second)
		for limit, expected := range map[chain.Time]chain.Txid{before: restored.UndoTxid, after: switchedTxid} {
			result, err := f.restorePoint(chain.AtTime(limit))
			require.NoError(f.t, err)
			require.Equal(f.t, expected, result.Position.Txid)
		}
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		for txid, rowCount := range map[chain.Txid]int{6: 3, 7: 2, 8: 3, 9: 4} {
			fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, fmt.Sprint("fork-", txid), chain.AtTxid(txid), "1h")
			require.NoError(f.t, err)
			exported, err := f.admin.ExportTenant(f.ctx, fork.Name, io.Discard)
			require.NoError(f.t, err)
			require.Equal(f.t, f.checksums[txid], exported.Checksum)
			past, err := f.admin.ExecuteSQL(f.ctx, fmt.Sprintf("%s@%d", name, txid), "SELECT * FROM items")
			require.NoError(f.t, err)
			require.Len(f.t, past.Rows, rowCount)
		}
		f.refuseUploads()
		f.waitUntilNothingIsRetired()
		f.rewindToTxid(restored.UndoTxid)
		f.requireLiveState(restored.UndoTxid)
		report, err := f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.True(f.t, report.OK, "%+v", report)
		f.requireSuccess(f.admin.ResetFork(f.ctx, "fork-6", chain.AtTxid(8)))
	})
}

func TestSwitchIsAtomicIfItsOwnerStopsAtAnyWrite(t *testing.T) {
	for writeCount := 1; writeCount <= 11; writeCount++ {
		for _, isDiskLost := range []bool{false, true} {
			t.Run(fmt.Sprint(writeCount, " ", isDiskLost), func(t *testing.T) {
				runWithMistake(t, newSwitchSettings(), func(f *fixture) {
					remainingCount, stopped := writeCount, make(chan func(), 1)
					f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, _ string) {
						if machine == f.owner && method == "PUT" {
							if remainingCount--; remainingCount == 0 {
								stopped <- f.owner.CutPower(uint64(writeCount))
							}
						}
					})))
					_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(targetTxid))
					if restorePower := <-stopped; isDiskLost {
						f.waitForFailover(f.owner)
					} else {
						restorePower()
					}
					f.requireSuccess(f.admin.GetFleet(f.ctx))
					status := f.waitForStatus()
					if err == nil || status.CommitTxid == switchedTxid {
						f.checksums[switchedTxid] = f.checksums[targetTxid]
						require.Equal(f.t, switchedTxid, status.CommitTxid)
					}
					f.requireLiveState(status.CommitTxid)
					f.insertRows(1)
					require.NoError(f.t, f.checkTxids(4, 5, 6, status.CommitTxid, status.CommitTxid+1))
				})
			})
		}
	}
}

func TestSwitchWhoseManifestIsRefusedChangesNothingOrIsUnknown(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.refuseUploads(catalog.ManifestKey(f.id))
		time.AfterFunc(time.Minute, func() { f.refuseUploads() })
		_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(targetTxid))
		time.Sleep(time.Minute)
		status := f.waitForStatus()
		if status.CommitTxid == switchedTxid {
			require.True(f.t, err == nil || failure.CodeOf(err) == failure.OutcomeUnknown, "%v", err)
			f.requireLiveState(targetTxid)
		} else {
			require.Error(f.t, err)
			f.requireLiveState(6)
		}
	})
}

func TestStandbyKeepsTheDamagedStateThatASwitchReplaces(t *testing.T) {
	settings := newSwitchSettings()
	settings.StandbySizeBytes = 1 << 20
	for _, isOwnerLost := range []bool{false, true} {
		t.Run(fmt.Sprint(isOwnerLost), func(t *testing.T) {
			runWithMistake(t, settings, func(f *fixture) {
				standby := f.waitForStandby(nil)
				f.useOtherNode(f.owner, standby)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				time.Sleep(3 * time.Minute) // The log is released, and its packs are collected.
				f.damageObjects(emulator.DamageFlip, f.findSnapshotKey(mistakeTxid), f.findSegmentKey(mistakeTxid))
				restored := f.switchToTarget()
				if isOwnerLost {
					f.killNode(f.owner)
					f.owner.Disk.Erase()
				}
				require.Error(f.t, f.checkTxids(restored.UndoTxid), "the reply waited for a repair")
				f.requireLiveState(targetTxid)
				f.waitUntil(func() error { return f.checkTxids(restored.UndoTxid) })
				f.insertRows(1)
				require.NoError(f.t, f.checkTxids(switchedTxid, switchedTxid+1))
				f.rewindToTxid(restored.UndoTxid)
				f.requireLiveState(restored.UndoTxid)
			})
		})
	}
}

func TestSwitchWithoutAStandbyRepairsTheStateThatItReplaces(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(3 * time.Minute)
		f.damageObjects(emulator.DamageFlip, f.findSnapshotKey(mistakeTxid), f.findSegmentKey(mistakeTxid))
		restored := f.rewindToTxid(targetTxid)
		f.killNode(f.owner)
		f.owner.Disk.Erase()
		require.NoError(f.t, f.checkTxids(restored.UndoTxid))
		f.requireLiveState(targetTxid)
	})
}

func TestStandbyFollowsASwitchAndClaimsItsTenant(t *testing.T) {
	settings := newSwitchSettings()
	settings.StandbySizeBytes = 1 << 20
	runWithMistake(t, settings, func(f *fixture) {
		standby := f.waitForStandby(nil)
		f.useOtherNode(f.owner, standby)
		f.switchToTarget()
		f.insertRows(2)
		time.Sleep(time.Minute)
		f.waitUntilNothingIsRetired()
		f.refuseDownloads("/snapshots/")
		f.killNode(f.owner)
		require.Equal(f.t, standby, f.waitForFailover(f.owner))
		f.requireLiveState(switchedTxid + 2)
	})
}

// damageTarget flips a byte of the table bulk on both paths to the target.
func (f *fixture) damageTarget() {
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	time.Sleep(3 * time.Minute) // The log is released, and its packs are collected.
	f.damageObjects(emulator.DamageFlip, f.findSnapshotKey(snapshotTxid), f.findSegmentKey(snapshotTxid))
}

func TestSwitchToADamagedTargetIsListedAsLostAndCanBeUndone(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint(isRestarted), func(t *testing.T) {
			runWithMistake(t, newSwitchSettings(), func(f *fixture) {
				f.damageTarget()
				restored := f.switchToTarget()
				f.waitUntil(func() error {
					if lost, isLost := f.readManifest().FindLostRange(switchedTxid); !isLost || lost.FromTxid != switchedTxid {
						return errors.New("the txid of the switch is not listed as lost")
					}
					return nil
				})
				_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT sum(length(hex(content))) FROM bulk")
				f.requireCode(failure.ObjectCorrupt, err)
				require.False(f.t, f.waitForStatus().Protected)
				if isRestarted {
					f.killNode(f.owner)()
					f.waitForStatus()
				}

				undone := f.rewindToTxid(restored.UndoTxid)
				f.requireLiveState(restored.UndoTxid)
				f.insertRows(1)
				require.NoError(f.t, f.checkTxids(undone.UndoTxid+2))
				require.True(f.t, f.waitForStatus().Protected)
			})
		})
	}
}

func TestDamageToTheTargetAfterASwitchStartsARepair(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.refuseUploads("/snapshots/")
		f.switchToTarget()
		f.insertRows(1)
		f.damageTarget()
		verified := startCall(func() (adminapi.VerifyResult, error) { return f.admin.VerifyTenant(f.ctx, name) })
		time.Sleep(time.Minute)
		status := f.waitForStatus()
		require.False(f.t, status.Protected)
		for _, restorable := range status.Restorable {
			for txid := restorable.FromTxid; txid <= restorable.ToTxid; txid++ {
				f.requireSuccess(f.restorePoint(chain.AtTxid(txid)))
			}
		}
		f.refuseUploads()
		require.NoError(f.t, verified())
		f.insertRows(1)
		require.NoError(f.t, f.checkTxids(6, switchedTxid+2))
	})
}

func TestExpiryKeepsTheTargetForAsLongAsAPointNeedsIt(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		const retention = 2 * time.Hour
		time.Sleep(retention * 3 / 4)
		f.switchToTarget()
		f.insertRows(1)
		fork := f.createFork(name, "shared", "48h")
		time.Sleep(time.Minute)
		f.insertRows(1)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: retention.String()}))

		time.Sleep(retention * 3 / 4) // The snapshot of the mistake is now older than every retained point.
		_, err := f.admin.ResolvePoint(f.ctx, name, chain.AtTxid(targetTxid))
		f.requireCode(failure.PointExpired, err)
		require.Equal(f.t, snapshotTxid, f.readManifest().OldestBase().Txid)
		if key := f.findSnapshotKey(switchedTxid); key != "" {
			f.damageObjects(emulator.DamageDelete, key)
		}
		require.NoError(f.t, f.checkTxids(switchedTxid, switchedTxid+1))
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))

		time.Sleep(retention)
		require.Empty(f.t, f.readManifest().Rewinds)
		require.NoError(f.t, f.restoreForkTxid(fork, fork.Receipt.Txid))
	})
}

func TestSwitchCanBeUndoneIfOneDamagedSnapshotHasItsTargetAndTheStateThatItReplaces(t *testing.T) {
	settings := newSwitchSettings()
	settings.StandbySizeBytes = 1 << 20
	for _, isOwnerLost := range []bool{false, true} {
		t.Run(fmt.Sprint(isOwnerLost), func(t *testing.T) {
			runWithSettings(t, settings, func(f *fixture) {
				f.createTenant(1)
				f.commit("CREATE TABLE bulk AS SELECT randomblob(3000) AS content FROM generate_series(1, 400)")
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.insertRows(1)
				f.commit("UPDATE bulk SET content = CAST(substr(content, 1, 2990) || randomblob(10) AS BLOB)")
				standby := f.waitForStandby(nil)
				f.useOtherNode(f.owner, standby)
				f.killNode(standby)() // Its cache has the snapshot.
				f.damageTarget()
				restored := f.switchToTarget()
				require.Error(f.t, f.checkTxids(restored.UndoTxid))
				if isOwnerLost {
					f.killNode(f.owner)
					f.owner.Disk.Erase()
				}
				f.waitUntil(func() error {
					_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(restored.UndoTxid))
					return err
				})
				f.requireLiveState(restored.UndoTxid)
				f.insertRows(1)
				require.NoError(f.t, f.checkTxids(f.waitForStatus().CommitTxid))
				f.waitUntil(func() error { return f.checkTxids(restored.UndoTxid) })
				require.Error(f.t, f.checkTxids(restored.CommitTxid), "the damage did not reach the target")
			})
		})
	}
}

func TestHistoryExpiresWhileEachSwitchGoesBackBeyondThePreviousOne(t *testing.T) {
	settings := newSwitchSettings()
	settings.RewindSwitchBytes, settings.Retention = 1, 3*time.Minute
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.commit("CREATE TABLE bulk AS SELECT randomblob(3000) AS content FROM generate_series(1, 40)")
		const firstTargetTxid chain.Txid = 3
		for target, count := firstTargetTxid, 0; count < 9; count++ {
			f.commit("UPDATE bulk SET content = randomblob(3000)")
			time.Sleep(time.Minute)
			target = f.rewindToTxid(target).UndoTxid
		}
		checkExpiry := func() error {
			if oldestTxid := f.readManifest().OldestBase().Txid; oldestTxid <= firstTargetTxid {
				return fmt.Errorf("the generation of txid %d is still stored", oldestTxid)
			}
			return nil
		}
		require.NoError(f.t, checkExpiry())
	})
}

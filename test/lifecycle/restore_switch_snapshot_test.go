package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// waitForSnapshot returns the key of the first chunk of the snapshot at txid.
func (f *fixture) waitForSnapshot(txid chain.Txid) (key string) {
	f.t.Helper()
	f.waitUntil(func() error {
		if key = f.findSnapshotKey(txid); key == "" {
			return fmt.Errorf("txid %d has no snapshot", txid)
		}
		return nil
	})
	return key
}

func TestSwitchGetsItsSnapshotWhileClientsWrite(t *testing.T) {
	for label, interrupt := range map[string]func(*fixture){
		"same process": func(*fixture) {},
		"restart":      func(f *fixture) { f.killNode(f.owner)() },
		"lost disk": func(f *fixture) {
			f.killNode(f.owner)
			f.owner.Disk.Erase()
			f.waitForFailover(f.owner)
		},
	} {
		t.Run(label, func(t *testing.T) {
			runWithMistake(t, newSwitchSettings(), func(f *fixture) {
				f.useOtherNode(f.owner)
				f.refuseUploads("/snapshots/")
				f.switchToTarget()
				f.insertRows(2)
				interrupt(f)
				f.waitForStatus()
				f.insertRows(1)
				f.refuseUploads()
				f.waitForSnapshot(switchedTxid)
				f.damageTarget()
				require.Error(f.t, f.checkTxids(targetTxid))
				require.NoError(f.t, f.checkTxids(switchedTxid, switchedTxid+1, switchedTxid+2, switchedTxid+3))
			})
		})
	}
}

func TestOwnerKeepsTheBaseOfASwitchWhoseTargetIsDamagedBeforeTheUpload(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.refuseUploads("/snapshots/")
		f.switchToTarget()
		f.insertRows(2)
		f.damageTarget()
		f.killNode(f.owner)() // Its cache has the target.
		f.refuseUploads()
		f.waitForSnapshot(switchedTxid)
		require.NoError(f.t, f.checkTxids(switchedTxid, switchedTxid+1))
	})
}

func TestVerificationOfARangeChecksTheTargetOfASwitchWithoutASnapshot(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		f.switchToTarget()
		snapshotKey := f.waitForSnapshot(switchedTxid)
		f.insertRows(2)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		for range 100 { // They keep the verification's random sample away from the switch.
			f.commit("INSERT INTO items VALUES (1)")
		}
		f.damageTarget()
		f.damageObjects(emulator.DamageDelete, snapshotKey)
		report, err := f.admin.VerifySelection(f.ctx, name, adminapi.VerifyRequest{FromTxid: new(mistakeTxid), ToTxid: new(switchedTxid + 2)})
		require.NoError(f.t, err)
		require.Error(f.t, f.checkTxids(switchedTxid))
		require.True(f.t, slices.ContainsFunc(report.Lost, func(lost adminapi.Range) bool { return lost.FromTxid == switchedTxid }), "%+v", report)
	})
}

func TestSwitchWhoseTargetHasExpiredRebuildsOrListsItsDamagedSnapshot(t *testing.T) {
	for _, isCollected := range []bool{false, true} {
		t.Run(fmt.Sprint(isCollected), func(t *testing.T) {
			settings := newSwitchSettings()
			settings.RewindSwitchBytes, settings.GCGrace = 1, time.Minute
			runWithSettings(t, settings, func(f *fixture) {
				f.createTenant(1)
				f.commit("CREATE TABLE bulk AS SELECT randomblob(3000) AS content FROM generate_series(1, 40)")
				for target, count := chain.Txid(3), 0; count < 4; count++ {
					f.commit("UPDATE bulk SET content = randomblob(3000)")
					time.Sleep(2 * time.Minute)
					undoTxid := f.rewindToTxid(target).UndoTxid
					f.checksums[undoTxid+1], target = f.checksums[target], undoTxid
				}
				f.applyRetention(100 * time.Second)
				var detached []manifest.Rewind
				for startTime := time.Now(); len(detached) == 0; time.Sleep(time.Second) {
					require.Less(f.t, time.Since(startTime), time.Minute)
					current := f.readManifest()
					detached = current.ListBypassingRewinds(current.OldestBase().Txid)
				}
				rootTxid := detached[0].Base.Txid
				if f.applyRetention(time.Hour); isCollected {
					time.Sleep(3 * settings.GCGrace)
				}
				f.damageObjects(emulator.DamageDelete, f.findSnapshotKey(rootTxid))
				f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
				_, isLost := f.readManifest().FindLostRange(rootTxid + 1)
				require.Equal(f.t, isCollected, isLost)
				require.Equal(f.t, isCollected, f.checkTxids(rootTxid+1) != nil)
			})
		})
	}
}

package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// crashOwnerAfterSwitch kills the owner once the manifest has a switch, and deletes the snapshots. It returns after failed claims.
func (f *fixture) crashOwnerAfterSwitch() (startOwner func()) {
	var hasCrashed atomic.Bool
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		isSwap := machine == f.owner && method == "PUT" && strings.Contains(key, "/manifest")
		if isSwap && len(f.readManifest().Rewinds) > 0 && hasCrashed.CompareAndSwap(false, true) {
			startOwner = f.killNode(f.owner)
			f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(f.id.KeyPrefix()+"snapshots/")...)
		}
	})))
	_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(targetTxid))
	require.Error(f.t, err)
	require.True(f.t, hasCrashed.Load())
	time.Sleep(time.Minute)
	require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
	return startOwner
}

func TestOwnerThatCrashedDuringASwitchToALostTargetClaimsItsTenantAndUndoesTheSwitch(t *testing.T) {
	settings := newSwitchSettings()
	settings.SparseThresholdBytes = 1 << 30
	runWithMistake(t, settings, func(f *fixture) {
		f.crashOwnerAfterSwitch()()
		status := f.waitForStatus()
		require.Equal(f.t, f.owner.ID, status.Owner)
		require.False(f.t, status.Protected)
		require.EqualValues(f.t, switchedTxid, status.CommitTxid)
		time.Sleep(5 * time.Minute) // The files are the last copy of the replaced state.

		f.waitUntil(func() error {
			_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(switchedTxid-1))
			return err
		})
		f.requireLiveState(switchedTxid - 1)
		f.insertRows(1)
		f.waitUntil(func() error { return f.checkTxids(f.waitForStatus().CommitTxid) })
	})
}

func TestOwnerWithAnEmptyDiskDoesNotGiveUpTheTargetOfASwitch(t *testing.T) {
	settings := newSwitchSettings()
	settings.SparseThresholdBytes = 1 << 30
	runWithMistake(t, settings, func(f *fixture) {
		startOwner := f.crashOwnerAfterSwitch()
		previous := f.readManifest().Owner
		f.owner.Disk.Erase()
		startOwner()
		time.Sleep(time.Minute)
		require.Equal(f.t, previous, f.readManifest().Owner)
	})
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// resolveWithClocks resolves timestamp in store as `bilberry restore` does.
func (f *fixture) resolveWithClocks(store objectstore.Store, timestamp chain.Time) (chain.Txid, restore.Completeness, error) {
	reader, err := restore.Open(f.ctx, store, f.id)
	require.NoError(f.t, err)
	reader.UseClocks(restore.Clocks{})
	completeness, err := reader.FindCompleteness(f.ctx)
	require.NoError(f.t, err)
	position, err := reader.Resolve(f.ctx, chain.AtTime(timestamp))
	return position.Txid, completeness, err
}

func TestSealClosesNoTimeWhileTheWriteOfASwitchMayArrive(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		const delay = 30 * time.Second
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(time.Minute)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
			Fault: emulator.FaultDelayedApply, Method: "PUT", KeyContains: "/manifest.", DelayMilliseconds: float64(delay.Milliseconds()),
		}))
		wait := startCall(func() (adminapi.RestoreResult, error) {
			return f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(targetTxid))
		})
		time.Sleep(2 * time.Second)
		f.killNode(f.owner)
		crashTime := chain.Now()
		time.Sleep(delay / 2)
		_, completeness, err := f.resolveWithClocks(f.CloneStore(), crashTime)
		f.requireCode(failure.NotBackedUp, err)
		require.False(f.t, completeness.IsSealed)

		time.Sleep(delay / 2)
		f.endStoreFaults()
		require.Error(f.t, wait())
		f.waitForFailover(f.owner)
		f.waitUntil(func() error {
			txid, _, err := f.resolveWithClocks(f.CloneStore(), crashTime)
			require.True(f.t, err != nil || txid == switchedTxid, "txid %d", txid)
			return err
		})
	})
}

func TestSealClosesLaterTimesOnlyInTheBucketThatItsClusterUses(t *testing.T) {
	runSingleNode(t, func(f *fixture) {
		f.createTenant(2)
		f.restartCluster(func() {
			time.Sleep(time.Minute)
			for state, isCurrent := range map[clusterrecord.State]bool{
				clusterrecord.StateActive: true, clusterrecord.StateFrozen: true,
				clusterrecord.StateRetired: false, clusterrecord.StateMirror: false, clusterrecord.StateRecovering: false,
			} {
				store := f.CloneStore()
				stored, err := clusterrecord.Read(f.ctx, store)
				require.NoError(f.t, err)
				next := stored.Record
				next.State = state
				f.requireSuccess(clusterrecord.Swap(f.ctx, store, stored, next))
				_, completeness, err := f.resolveWithClocks(store, chain.Now().Add(-10*time.Second))
				if require.Equal(f.t, isCurrent, completeness.IsSealed, state); isCurrent {
					require.NoError(f.t, err, state)
				} else {
					f.requireCode(failure.NotBackedUp, err)
				}
			}
		})
	})
}

func TestRecentSecondOfADormantTenantResolvesAfterItsManifestIsRewrittenOrLosesACopy(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.deleteUntilDormant()
		time.Sleep(time.Minute)
		loseCopy := func() { f.damageObjects(emulator.DamageDelete, register.CopyKeys(catalog.ManifestKey(f.id))[0]) }
		for _, change := range []func(){f.saveManifest(), loseCopy} {
			change()
			txid, _, err := f.resolveWithClocks(f.CloneStore(), chain.Now().Add(-10*time.Second))
			require.NoError(f.t, err)
			require.Equal(f.t, f.readManifest().Compacted.Txid, txid)
		}
	})
}

package lifecycle_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// checkForkBases returns nil if each fork restores at the point of its source.
func (f *fixture) checkForkBases(forks ...adminapi.ForkResult) (err error) {
	for _, fork := range forks {
		reader, openErr := restore.Open(f.ctx, f.CloneStore(), fork.ID)
		require.NoError(f.t, openErr)
		restored, restoreErr := reader.Verify(f.ctx, chain.AtTxid(fork.Receipt.Txid), restore.Options{})
		if err = errors.Join(err, restoreErr); restoreErr == nil {
			require.Equal(f.t, f.checksums[fork.Receipt.Txid], restored.Position.Checksum)
		}
	}
	return err
}

// expireWithForks leaves files at txid 4 on f.owner, which is down, and makes a shared fork of each of
// pinnedTxids, which are below 9. It returns once only the held generations lead to those.
func (f *fixture) expireWithForks(isDeleted bool, pinnedTxids ...chain.Txid) (forks []adminapi.ForkResult, restartNode func()) {
	f.createTenant(3)
	time.Sleep(2 * config.Default().IdleTimeout)
	restartNode = f.killNode(f.owner)
	f.useOtherNode(f.owner, f.waitForFailover(f.owner))
	f.waitForStatus()
	f.insertRows(5)
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	for _, txid := range pinnedTxids {
		fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, fmt.Sprint("copy-", txid), chain.AtTxid(txid), "24h")
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
		forks = append(forks, fork)
	}
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
	if isDeleted {
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	}
	time.Sleep(2 * time.Minute)
	require.Equal(f.t, isDeleted, f.readManifest().IsTombstone())
	require.Equal(f.t, pinnedTxids, f.readManifest().ListHeldTxids(0))
	return forks, restartNode
}

func (f *fixture) getHeldKey(kind manifest.ObjectKind) string {
	first := f.readManifest().Held[0]
	if kind == manifest.KindSnapshot {
		return first.Snapshot.Chunks[0].Key
	}
	return first.Segments[0].Objects[0].Key
}

func TestExpiredFilesRepairThePointsThatForksPin(t *testing.T) {
	for label, test := range map[string]struct {
		damagedKind            manifest.ObjectKind
		pinnedTxids, recovered []chain.Txid
	}{
		"snapshot, pin at the files":    {manifest.KindSnapshot, []chain.Txid{4}, []chain.Txid{4}},
		"snapshot, pins around":         {manifest.KindSnapshot, []chain.Txid{2, 6, 8}, []chain.Txid{6, 8}},
		"segment, pin at the files":     {manifest.KindSegment, []chain.Txid{4, 6}, []chain.Txid{4}},
		"segment between files and pin": {manifest.KindSegment, []chain.Txid{6}, nil},
	} {
		for _, isDeleted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/deleted=%t", label, isDeleted), func(t *testing.T) {
				settings := config.Default()
				settings.GCGrace = 5 * time.Second
				runWithSettings(t, settings, func(f *fixture) {
					forks, restartNode := f.expireWithForks(isDeleted, test.pinnedTxids...)
					f.damageObjects(emulator.DamageDelete, f.getHeldKey(test.damagedKind))
					for _, fork := range forks {
						require.Error(f.t, f.checkForkBases(fork))
					}

					restartNode()
					f.waitUntilFilesAreRemoved(f.owner)
					time.Sleep(time.Minute) // The replaced objects are deleted.
					for _, fork := range forks {
						err := f.checkForkBases(fork)
						require.Equal(f.t, slices.Contains(test.recovered, fork.Receipt.Txid), err == nil, "%s: %v", fork.Name, err)
					}
				})
			})
		}
	}
}

func TestTombstoneThatHoldsObjectsHealsItsManifest(t *testing.T) {
	copyKeys := func(f *fixture) []string { return register.CopyKeys(catalog.ManifestKey(f.id)) }
	for label, damage := range map[string]func(*fixture){
		"one copy after the other": func(f *fixture) {
			f.damageObjects(emulator.DamageDelete, copyKeys(f)[0])
			time.Sleep(2 * time.Minute)
			f.damageObjects(emulator.DamageDelete, copyKeys(f)[1])
		},
		"both copies": func(f *fixture) {
			f.damageObjects(emulator.DamageDelete, copyKeys(f)...)
			time.Sleep(2 * time.Minute)
		},
	} {
		t.Run(label, func(t *testing.T) {
			settings := config.Default()
			settings.GCGrace, settings.VerifyInterval = 5*time.Second, 24*time.Minute
			runWithSettings(t, settings, func(f *fixture) {
				forks, _ := f.expireWithForks(true, 4)
				damage(f)
				require.NoError(f.t, f.checkForkBases(forks...))
			})
		})
	}
}

func TestDeletedSourceRepairsWhatItsForksNeedBeforeItExpires(t *testing.T) {
	for _, kind := range []manifest.ObjectKind{manifest.KindSnapshot, manifest.KindSegment} {
		t.Run(string(kind), func(t *testing.T) {
			runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
				f.createTenant(3)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				fork, damagedKey := f.createFork(name, "copy", "72h"), f.listKeys(kind)[0]
				f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "60s"}))
				f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
				time.Sleep(30 * time.Second)
				f.damageObjects(emulator.DamageDelete, damagedKey)
				require.Error(f.t, f.checkForkBases(fork))

				time.Sleep(3 * time.Minute)
				require.True(f.t, f.readManifest().IsTombstone())
				require.NoError(f.t, f.checkForkBases(fork))
			})
		})
	}
}

func TestDrainSavesAPinnedTxidThatOnlyTheFilesOfATombstoneHave(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		fork := f.createFork(name, "copy", "72h")
		f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, f.Machines[1].ID))
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(2 * time.Minute)
		require.True(f.t, f.readManifest().IsTombstone())
		f.damageObjects(emulator.DamageDelete, f.getHeldKey(manifest.KindSnapshot))

		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.NoError(f.t, f.checkForkBases(fork))
	})
}

func TestExpiredLogStaysWhileItIsTheLastCopyOfAPinnedTxid(t *testing.T) {
	settings := newSettingsWithoutVerification()
	settings.GCGrace = 5 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		forks, restartNode := f.expireWithForks(true, 2) // The files are past that txid.
		f.damageObjects(emulator.DamageDelete, f.getHeldKey(manifest.KindSegment))
		f.damageObjects(emulator.DamageDelete, f.getHeldKey(manifest.KindSnapshot)) // Otherwise the log repairs the txid.
		restartNode()
		_, err := f.admin.DrainNode(f.ctx, f.owner.ID)
		f.requireCode(failure.Conflict, err)

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, forks[0].Name, adminapi.TenantSettings{Retention: "10s"}))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, forks[0].Name))
		f.waitUntilUnpinned()
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
	})
}

func TestExpiredLogRepairsThePointsThatForksPin(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted=", isDeleted), func(t *testing.T) {
			settings := newSettingsWithoutVerification()
			settings.GCGrace = 5 * time.Second
			runWithSettings(t, settings, func(f *fixture) {
				forks, restartNode := f.expireWithForks(isDeleted, 2, 3) // The files are past those txids.
				f.damageObjects(emulator.DamageDelete, f.getHeldKey(manifest.KindSegment))
				require.Error(f.t, f.checkForkBases(forks[0]))
				restartNode()
				f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
				for _, fork := range forks {
					require.NoError(f.t, f.checkForkBases(fork))
				}
			})
		})
	}
}

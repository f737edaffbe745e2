package lifecycle_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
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
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// createForkSource makes a tenant of 3 MB, which is too large to be copied before a fork's reply.
func (f *fixture) createForkSource() {
	f.createTenant(1)
	f.commit(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 750)
		INSERT INTO items SELECT randomblob(100) || zeroblob(3800) FROM n`)
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.insertRows(2)
}

func (f *fixture) createFork(source, forkName, expiresIn string) adminapi.ForkResult {
	f.t.Helper()
	fork, err := f.admin.ForkTenantWithExpiry(f.ctx, source, forkName, chain.Point{}, expiresIn)
	require.NoError(f.t, err)
	f.requireSuccess(f.admin.ExecuteSQL(f.ctx, forkName, "INSERT INTO items VALUES (randomblob(100))"))
	return fork
}

func (f *fixture) listKeysWithPrefix(prefix string) []string {
	return slices.DeleteFunc(f.CloneStore().Keys(), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// requireExactFork compares the live database of a fork with its backup.
func (f *fixture) requireExactFork(fork adminapi.ForkResult) (live adminapi.Receipt) {
	f.t.Helper()
	f.waitUntil(func() (err error) {
		live, err = f.admin.ExportTenant(f.ctx, fork.Name, io.Discard)
		return err
	})
	f.requireSuccess(f.admin.SyncTenant(f.ctx, fork.Name))
	reader, err := restore.Open(f.ctx, f.CloneStore(), fork.ID)
	require.NoError(f.t, err)
	restored, err := reader.Verify(f.ctx, chain.AtTxid(live.Txid), restore.Options{})
	require.NoError(f.t, err)
	require.Equal(f.t, live.Checksum, restored.Position.Checksum)
	require.Greater(f.t, live.Txid, fork.Receipt.Txid)
	return live
}

func (f *fixture) waitForForkStatus(forkName string, isReached func(adminapi.TenantStatus) bool) {
	f.t.Helper()
	f.waitUntil(func() error {
		status, err := f.admin.GetStatusIncludingDeleted(f.ctx, forkName)
		if err == nil && !isReached(status) {
			return fmt.Errorf("the status is %+v", status)
		}
		return err
	})
}

func (f *fixture) waitUntilUnpinned() {
	f.t.Helper()
	f.waitUntil(func() error {
		if len(f.readManifest().Pins) > 0 {
			return errors.New("the source is still pinned")
		}
		return nil
	})
}

func TestLazyForkReleasesItsPinAndNeedsNoObjectOfItsSource(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "copy", "")
		require.False(f.t, fork.Shared)
		require.Equal(f.t, &adminapi.ForkOrigin{Tenant: name, TenantID: f.id, Txid: fork.Receipt.Txid}, fork.ForkedFrom)
		f.waitUntilUnpinned()
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(f.id.KeyPrefix()+"s")...)
		f.requireExactFork(fork)
	})
}

func TestSharedForkSurvivesEveryChangeOfItsSourceAndIsDeletedOnTime(t *testing.T) {
	settings := config.Default()
	settings.Retention, settings.GCGrace = time.Minute, 5*time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "copy", "8m")
		require.True(f.t, fork.Shared)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)))
		f.moveTenant(f.Machines[1])
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		time.Sleep(2 * time.Minute)
		require.True(f.t, f.readManifest().IsTombstone())

		f.requireSuccess(f.admin.MoveTenant(f.ctx, "copy", f.Machines[1].ID))
		f.killNode(f.Machines[1])
		f.waitForFailover(f.Machines[1])
		f.requireExactFork(fork)
		require.Empty(f.t, f.listKeysWithPrefix(fork.ID.KeyPrefix()+"snapshots/"))

		time.Sleep(time.Until(*fork.ExpiresAt) - time.Second)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "copy", "SELECT 1"))
		time.Sleep(3 * time.Second)
		_, err := f.admin.ExecuteSQL(f.ctx, "copy", "SELECT 1")
		f.requireCode(failure.TenantNotFound, err)
		time.Sleep(8 * time.Minute)
		for _, prefix := range []string{f.id.KeyPrefix() + "s", fork.ID.KeyPrefix() + "s", "forks/", "names/shop/former"} {
			require.Empty(f.t, f.listKeysWithPrefix(prefix))
		}
	})
}

func TestForkMadeWhileTheClocksAreBehindKeepsItsLifetime(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		setOffset := func(offset time.Duration) {
			for _, machine := range l.Machines {
				machine.SetClockOffset(offset)
			}
			l.SetStoreClockOffset(offset)
			time.Sleep(time.Minute)
		}
		time.Sleep(10 * time.Minute) // The commit time of a recent point would bound the error.
		setOffset(-2 * time.Hour)
		l.createFork(name, "copy", "5m")
		setOffset(0)
		l.requireSuccess(l.admin.ExecuteSQL(l.ctx, "copy", "SELECT 1"))
		setOffset(2 * time.Hour)
		l.requireSuccess(l.admin.ExecuteSQL(l.ctx, "copy", "SELECT 1"))
	})
}

func TestUndeletedForkIsPermanentAndIndependent(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "copy", "5s")
		require.Equal(f.t, "24h0m0s", fork.Settings.Retention)
		f.waitForForkStatus("copy", func(status adminapi.TenantStatus) bool { return status.DeletedAt != nil })
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, "copy", chain.Point{}))
		time.Sleep(time.Minute)
		require.Empty(f.t, f.readManifest().Pins)
		f.waitForForkStatus("copy", func(status adminapi.TenantStatus) bool {
			return status.ExpiresAt == nil && status.Settings.Retention == "720h0m0s"
		})
		f.requireExactFork(fork)
	})
}

func TestForkThatIsDeletedBeforeItsHydrationSharesItsSourceUntilItIsUndeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLargeTenant()
		f.refuseDownloads(secondChunk)
		fork := f.createFork(name, "copy", "")
		expected := fork.Receipt.Txid + 1
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "copy"))
		f.waitForForkStatus("copy", func(status adminapi.TenantStatus) bool { return status.Shared })
		f.endStoreFaults()
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(3 * time.Minute)
		require.True(f.t, f.readManifest().IsTombstone(), "the pin no longer delays the source's expiry")
		require.Empty(f.t, f.listKeysWithPrefix(fork.ID.KeyPrefix()+"snapshots/"))
		files := f.FindMachine(fork.Owner).ListFiles("tenants/" + fork.ID.String())
		require.Contains(f.t, strings.Join(files, " "), ".sparse", "the hydration has stopped")

		f.requireSuccess(f.admin.RestoreTenant(f.ctx, "copy", chain.AtTxid(expected)))
		f.waitUntilUnpinned()
		f.waitForForkStatus("copy", func(status adminapi.TenantStatus) bool { return status.Hydrated })
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(f.id.KeyPrefix()+"s")...)
		f.requireExactFork(fork)
	})
}

func TestSharedForkReadsItsSourceAfterARepair(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "copy", "1h")
		f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindSnapshot)...)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		f.killNode(f.FindMachine(fork.Owner))()
		f.requireExactFork(fork)
	})
}

func TestResetGivesAForkAnyPointOfItsSource(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		forks := []adminapi.ForkResult{f.createFork(name, "shared", "1h"), f.createFork(name, "independent", "")}
		f.insertRows(2)
		latest := f.waitForStatus().CommitTxid
		_, err := f.admin.ResetFork(f.ctx, name, chain.Point{})
		f.requireCode(failure.InvalidRequest, err)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		for _, fork := range forks {
			before := f.requireExactFork(fork)
			for _, txid := range []chain.Txid{latest, 2, latest - 1} {
				result, err := f.admin.ResetFork(f.ctx, fork.Name, chain.AtTxid(txid))
				require.NoError(f.t, err)
				require.Equal(f.t, []any{fork.ID, fork.ForkStatus}, []any{result.ID, result.ForkStatus})
				require.Equal(f.t, f.checksums[txid], f.requireExactFork(fork).Checksum)
			}
			f.requireSuccess(f.admin.RestoreTenant(f.ctx, fork.Name, chain.AtTxid(before.Txid)))
			require.Equal(f.t, before.Checksum, f.requireExactFork(fork).Checksum)
		}
	})
}

// markNamePending gives the fork f.id the manifest with which the previous release acknowledged it.
func (f *fixture) markNamePending() {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	current, err := catalog.ReadVerified(f.ctx, store, f.id)
	require.NoError(f.t, err)
	next := current.Manifest.Clone()
	next.PendingName = &manifest.PendingName{Txid: next.Owner.Start.Txid}
	f.requireSuccess(catalog.SwapManifest(f.ctx, store, current, next))
}

func TestAcknowledgedForkSurvivesACrashBeforeItsNameIsRecorded(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.Point{}, "1h")
		require.NoError(f.t, err)
		f.refuseUploads(fork.ID.KeyPrefix())
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		restartNode := f.killNode(f.FindMachine(fork.Owner))
		f.id = fork.ID
		f.refuseUploads()
		f.markNamePending()
		restartNode()
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "copy", "INSERT INTO items VALUES (1)"))
		f.requireExactFork(fork)
	})
}

func TestAcknowledgedForkSurvivesTheExpiryOfItsSourceBeforeItsNameIsRecorded(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.Point{}, "1h")
		require.NoError(f.t, err)
		f.refuseUploads(fork.ID.KeyPrefix())
		time.Sleep(2 * time.Minute)
		require.True(f.t, f.readManifest().IsTombstone())
		restartNode := f.killNode(f.FindMachine(fork.Owner))
		f.id = fork.ID
		f.refuseUploads()
		f.markNamePending()
		restartNode()
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "copy", "INSERT INTO items VALUES (1)"))
		f.requireExactFork(fork)
	})
}

func TestExpiredSourceReleasesItsObjectsAfterADrainAndARestart(t *testing.T) {
	settings := config.Default()
	settings.Retention, settings.GCGrace = 20*time.Second, 5*time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(2)
		fork := f.createFork(name, "copy", "1h")
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(2 * time.Minute)
		require.True(f.t, f.readManifest().IsTombstone())
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.NotEqual(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		f.killNode(f.FindMachine(f.readManifest().Owner.Stream.Node))()
		f.requireExactFork(fork)
		_, err := f.admin.ResetFork(f.ctx, "copy", chain.Point{})
		f.requireCode(failure.PointExpired, err)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "copy"))
		time.Sleep(4 * time.Minute)
		require.Empty(f.t, f.listKeysWithPrefix(f.id.KeyPrefix()+"s"))
	})
}

func TestForkOfADamagedPointIsRefusedAndLeavesNoPin(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		point := chain.AtTxid(f.waitForStatus().CommitTxid - 1)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(f.id.KeyPrefix()+"snapshots/")...)
		for range 2 { // The second request finds the loss recorded.
			_, err := f.admin.ForkTenant(f.ctx, name, "copy", point)
			f.requireCode(failure.ObjectMissing, err)
			_, err = f.admin.GetStatusIncludingDeleted(f.ctx, "copy")
			f.requireCode(failure.TenantNotFound, err)
			time.Sleep(2 * time.Minute)
			require.Empty(f.t, f.readManifest().Pins)
		}
	})
}

func TestDamageToSharedObjectsReachesEveryFork(t *testing.T) {
	for label, expiresSource := range map[string]bool{"live source": false, "expired source": true} {
		t.Run(label, func(t *testing.T) {
			settings := config.Default()
			settings.VerifyInterval, settings.CompactionInterval = 24*time.Minute, 10*time.Second
			runWithSettings(t, settings, func(f *fixture) {
				f.createForkSource()
				complete := f.createFork(name, "complete", "1h")
				f.createFork(name, "sparse", "1h")
				f.createFork("sparse", "leaf", "1h")
				f.insertRows(1) // Otherwise the snapshot of the source's repair would hold the forks' base.
				if expiresSource {
					f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
					f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
					time.Sleep(time.Minute)
					require.True(f.t, f.readManifest().IsTombstone())
				}
				for forkName, index := range map[string]int{"complete": 1, "sparse": 2, "leaf": 2} {
					f.requireSuccess(f.admin.MoveTenant(f.ctx, forkName, f.Machines[index].ID))
				}
				time.Sleep(time.Minute) // The former owners delete their copies.
				f.waitForForkStatus("sparse", func(status adminapi.TenantStatus) bool { return !status.Hydrated })
				f.requireExactFork(complete) // The export reads every page.
				f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(f.id.KeyPrefix()+"snapshots/")...)
				f.killNode(f.Machines[2])() // This empties its block cache.

				f.waitForForkStatus("complete", func(status adminapi.TenantStatus) bool {
					return !status.Shared && status.Protected && status.SnapshotPendingSince == nil
				})
				f.requireExactFork(complete)
				for _, forkName := range []string{"sparse", "leaf"} {
					f.waitForForkStatus(forkName, func(status adminapi.TenantStatus) bool {
						return !status.Protected && len(status.Lost) > 0 && len(status.Restorable) == 0
					})
				}
			})
		})
	}
}

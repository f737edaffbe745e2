package lifecycle_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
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
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// createSourceOfSeveralChunks returns the key of an inner chunk.
func (f *fixture) createSourceOfSeveralChunks(pageCount int) (chunkKey string) {
	f.createTenant(1)
	f.commit(fmt.Sprintf(`CREATE TABLE padding AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
		SELECT randomblob(100) || zeroblob(3800) AS data FROM n`, pageCount))
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	f.expireHistory(name)
	keys := f.listKeys(manifest.KindSnapshot)
	return keys[len(keys)/2]
}

// expireHistory returns once the closed generations of tenantName are held or deleted.
func (f *fixture) expireHistory(tenantName string) {
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, tenantName, adminapi.TenantSettings{Retention: "10s"}))
	time.Sleep(time.Minute)
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, tenantName, adminapi.TenantSettings{Retention: "24h"}))
}

func runWithUndetectedDamage(t *testing.T, test func(*fixture)) {
	settings := newSettingsWithoutVerification()
	settings.GCGrace = 5 * time.Second
	runWithSettings(t, settings, test)
}

func TestExportOfASparseForkNamesTheDamagedObject(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		key := f.createSourceOfSeveralChunks(18_000) // A fork reads a smaller snapshot whole when it opens.
		fork := f.createFork(name, "copy", "24h")
		f.insertRows(1)
		f.damageObjects(emulator.DamageDelete, key)
		_, err := f.admin.ExportTenant(f.ctx, fork.Name, io.Discard)
		f.requireCode(failure.ObjectMissing, err)
		require.ErrorContains(f.t, err, key)
	})
}

func TestHeldEmptySnapshotIsRegenerated(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		f.fillTenant(f.createTenantWithSnapshotObject(), 3)
		fork := f.createFork(name, "copy", "24h")
		f.insertRows(1)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.expireHistory(name)
		f.damageObjects(emulator.DamageDelete, f.getHeldKey(manifest.KindSnapshot))
		require.Error(f.t, f.checkForkBases(fork))

		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		time.Sleep(time.Minute)
		require.NoError(f.t, f.checkForkBases(fork))
	})
}

func TestVerifyOfAShrunkenForkReadsItsOldestPoint(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		key := f.createSourceOfSeveralChunks(4500)
		fork := f.createFork(name, "copy", "24h")
		f.insertRows(1)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "DROP TABLE padding"))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "VACUUM"))
		for range 100 {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
		}
		f.requireSuccess(f.admin.SyncTenant(f.ctx, fork.Name))
		f.damageObjects(emulator.DamageDelete, key)

		result, err := f.admin.VerifyTenant(f.ctx, fork.Name)
		require.NoError(f.t, err)
		require.False(f.t, result.OK)
		require.Equal(f.t, fork.Receipt.Txid, result.Lost[0].FromTxid)
	})
}

func TestForkIsUnprotectedOnceItsSourceHasRecordedTheLossOfItsBase(t *testing.T) {
	for label, test := range map[string]struct {
		expiresIn string
		isHeld    bool
	}{"held": {"24h", true}, "retained": {"24h", false}, "permanent": {"", false}} {
		t.Run(label, func(t *testing.T) {
			runWithUndetectedDamage(t, func(f *fixture) {
				key := f.createSourceOfSeveralChunks(4500)
				f.insertRows(1)
				baseTxid := f.waitForStatus().CommitTxid
				f.insertRows(1)
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				f.refuseUploads("/snapshots/")
				fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.AtTxid(baseTxid), test.expiresIn)
				require.NoError(f.t, err)
				f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, f.Machines[1].ID))
				// The fork can neither upload its snapshot nor meet the damage itself.
				require.NoError(f.t, f.Store.SetFaults(1,
					emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: fork.ID.KeyPrefix() + "snapshots/"},
					emulator.Rule{Fault: emulator.FaultTimeout, Client: f.Machines[1].ID, KeyContains: key}))
				if test.isHeld {
					f.expireHistory(name)
				}
				f.damageObjects(emulator.DamageDelete, key)

				f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
				time.Sleep(3 * time.Second)
				status, err := f.admin.GetStatus(f.ctx, fork.Name)
				require.NoError(f.t, err)
				require.False(f.t, status.Protected)
				require.Empty(f.t, status.Restorable)
			})
		})
	}
}

func TestForkOfAForkIsUnprotectedWhileThatIsRepaired(t *testing.T) {
	t.Run("running", func(t *testing.T) { testForkOfRepairedFork(t, false) })
	t.Run("restarted", func(t *testing.T) { testForkOfRepairedFork(t, true) })
}

func testForkOfRepairedFork(t *testing.T, isRestarted bool) {
	runWithUndetectedDamage(t, func(f *fixture) {
		key := f.createSourceOfSeveralChunks(18_000)
		child := f.createFork(name, "child", "24h")
		grandchild := f.createFork(child.Name, "grandchild", "24h")
		for _, fork := range []adminapi.ForkResult{child, grandchild} {
			f.requireSuccess(f.admin.ExportTenant(f.ctx, fork.Name, io.Discard)) // Its files then have every page.
			f.requireSuccess(f.admin.SyncTenant(f.ctx, fork.Name))
		}
		f.refuseUploads("/snapshots/")
		f.damageObjects(emulator.DamageDelete, key)

		childStatus, err := f.admin.GetStatus(f.ctx, child.Name)
		require.NoError(f.t, err)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		go func() { _, _ = f.admin.VerifyTenant(ctx, child.Name) }() // It waits for the snapshot of its repair.
		require.Eventually(f.t, func() bool {
			current, err := catalog.ReadManifest(f.ctx, f.CloneStore(), child.ID)
			return err == nil && current.Manifest.IsBaseUnderRepair() && current.Manifest.PendingDamage == nil
		}, time.Minute, 100*time.Millisecond)
		if owner := f.FindMachine(childStatus.Owner); isRestarted {
			owner.Kill()
			f.waitUntilReady(owner)
		}
		time.Sleep(10 * time.Second)
		status, err := f.admin.GetStatus(f.ctx, grandchild.Name)
		require.NoError(f.t, err)
		require.False(f.t, status.Protected)
		require.Empty(f.t, status.Restorable)
	})
}

func (f *fixture) restoreForkTxid(fork adminapi.ForkResult, txid chain.Txid) error {
	reader, err := restore.Open(f.ctx, f.CloneStore(), fork.ID)
	if err == nil {
		_, err = reader.Verify(f.ctx, chain.AtTxid(txid), restore.Options{})
	}
	return err
}

func TestForkLosesNoPointThatTheLogOfAnAncestorHas(t *testing.T) {
	for _, depth := range []int{1, 3} {
		t.Run(fmt.Sprint("depth-", depth), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createForkSource()
				leaf := f.createFork(name, "level-1", "48h")
				for level := 2; level <= depth; level++ {
					leaf = f.createFork(leaf.Name, fmt.Sprint("level-", level), "48h")
				}
				f.requireSuccess(f.admin.SyncTenant(f.ctx, leaf.Name))
				f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindPack)[0])
				require.Error(f.t, f.restoreForkTxid(leaf, leaf.Receipt.Txid))

				result, err := f.admin.VerifyTenant(f.ctx, leaf.Name)
				require.NoError(f.t, err)
				require.False(f.t, result.OK)
				require.True(f.t, result.Protected)
				require.Empty(f.t, result.Lost)
				require.NoError(f.t, f.restoreForkTxid(leaf, leaf.Receipt.Txid))
			})
		})
	}
}

func TestUndoPointOfASharedForkRestoresDespiteADamagedUnindexedPack(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		var indexKeys []string
		for _, machine := range f.Machines {
			f.requireSuccess(f.admin.CreateTenant(f.ctx, "on-"+machine.ID, adminapi.CreateRequest{}))
			f.requireSuccess(f.admin.MoveTenant(f.ctx, "on-"+machine.ID, machine.ID))
			indexKeys = append(indexKeys, pack.IndexKey(chain.StreamID{Node: machine.ID, Number: 1}))
		}
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		// On any node a damaged pack precedes the fork's first one, and the stored index covers neither.
		f.refuseUploads(indexKeys...)
		for _, machine := range f.Machines {
			prefix := "streams/" + machine.ID + "/1/packs/"
			earlierKeys := f.listKeysWithPrefix(prefix)
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "on-"+machine.ID, "CREATE TABLE items (value)"))
			time.Sleep(400 * time.Millisecond)
			// The last pack may have no frame, and then no restore needs it.
			f.damageObjects(emulator.DamageTruncate, slices.DeleteFunc(f.listKeysWithPrefix(prefix), func(key string) bool {
				return slices.Contains(earlierKeys, key)
			})...)
		}
		fork := f.createFork(name, "copy", "48h")
		time.Sleep(2 * time.Second)
		require.Error(f.t, f.restoreForkTxid(fork, fork.Receipt.Txid+1))
		time.AfterFunc(3*time.Second, func() { f.refuseUploads() })

		restored, err := f.admin.RestoreTenant(f.ctx, fork.Name, chain.AtTxid(fork.Receipt.Txid))
		require.NoError(f.t, err)
		require.True(f.t, restored.Shared)
		require.NoError(f.t, f.restoreForkTxid(fork, restored.UndoTxid))
	})
}

func TestVerificationOfAForkThatAwaitsItsPinFindsNoDamage(t *testing.T) {
	settings := config.Default()
	settings.VerifyInterval = 2 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(2)
		reports := &messageCounter{substring: "verification found a damaged object"}
		slog.SetDefault(slog.New(slog.NewMultiHandler(slog.Default().Handler(), slog.NewTextHandler(reports, nil))))
		f.refuseUploads(f.id.KeyPrefix() + "manifest")
		waitForFork := startCall(func() (adminapi.ForkResult, error) {
			return f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.Point{}, "24h")
		})
		time.Sleep(8 * time.Second)
		f.endStoreFaults()
		require.NoError(f.t, waitForFork())
		require.Zero(f.t, reports.count.Load())
	})
}

package lifecycle_test

import (
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

// createCompactedSource returns the key of a chunk of the latest snapshot.
func (f *fixture) createCompactedSource() (chunkKey string) {
	f.createForkSource()
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	keys := f.listKeys(manifest.KindSnapshot)
	return keys[len(keys)-1]
}

func (f *fixture) waitForRepairGeneration() {
	f.t.Helper()
	f.waitForForkStatus(name, func(status adminapi.TenantStatus) bool {
		return status.Protected && slices.ContainsFunc(f.readManifest().Generations, func(generation manifest.Generation) bool {
			return generation.Reason == manifest.ReasonRepair
		})
	})
}

func TestSourceIsRepairedAfterOnlyItsForkHasMetTheDamage(t *testing.T) {
	triggers := map[string]func(*fixture, adminapi.ForkResult){
		"verify": func(f *fixture, fork adminapi.ForkResult) {
			result, err := f.admin.VerifyTenant(f.ctx, fork.Name)
			require.NoError(f.t, err)
			require.False(f.t, result.OK)
		},
		"download": func(f *fixture, fork adminapi.ForkResult) {
			f.requireSuccess(f.admin.DownloadPoint(f.ctx, fork.Name, chain.Point{}, io.Discard))
		},
	}
	for triggerName, meetDamage := range triggers {
		t.Run(triggerName, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				key := f.createCompactedSource()
				fork := f.createFork(name, "preview", "48h")
				f.damageObjects(emulator.DamageFlip, key)
				meetDamage(f, fork)
				f.waitForRepairGeneration()
				f.requireExactFork(fork)
			})
		})
	}
}

func TestForksAreUnprotectedWhileTheirSourceHasPendingDamage(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		reader, sibling := f.createFork(name, "preview", "48h"), f.createFork(name, "sibling", "48h")
		f.requireSuccess(f.admin.SyncTenant(f.ctx, sibling.Name))
		keys := slices.DeleteFunc(f.listKeysWithPrefix(f.id.KeyPrefix()), func(key string) bool {
			return !strings.Contains(key, "/segments/")
		})
		f.damageObjects(emulator.DamageDelete, keys...)
		// The source cannot end its repair, so it lists no loss and sends no notification of one.
		f.refuseUploads("/segments/", "/snapshots/")
		_, err := f.admin.DownloadPoint(f.ctx, reader.Name, chain.Point{}, io.Discard)
		require.True(f.t, failure.IsDamage(err), "%v", err)

		time.Sleep(10 * time.Second)
		for _, tenantName := range []string{name, reader.Name, sibling.Name} {
			status, err := f.admin.GetStatus(f.ctx, tenantName)
			require.NoError(f.t, err)
			require.False(f.t, status.Protected, tenantName)
		}
	})
}

func TestCallThatMeetsADamagedLocalPageCanBeRepeated(t *testing.T) {
	for label, call := range map[string]func(*fixture) (any, error){
		"export":  func(f *fixture) (any, error) { return f.admin.ExportTenant(f.ctx, name, io.Discard) },
		"restore": func(f *fixture) (any, error) { return f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)) },
	} {
		t.Run(label, func(t *testing.T) {
			runWithUndetectedDamage(t, func(f *fixture) {
				f.createTenant(3)
				time.Sleep(5 * time.Minute) // The idle database is checkpointed.
				path := f.owner.ListFiles("tenants/" + f.id.String() + "/database.sqlite")[0]
				require.NoError(f.t, f.owner.Disk.FlipByte(path, 4096+100))

				_, err := call(f)
				f.requireCode(failure.Unavailable, err)
				require.NotContains(f.t, err.Error(), "database.sqlite")
				time.Sleep(time.Second)
				f.requireSuccess(call(f))
			})
		})
	}
}

func TestSourceRepairsASnapshotThatTheRestoreOfAForkHasBypassed(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.insertRows(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(5 * time.Minute) // The log is released.
		f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindSnapshot)...)

		fork := f.createFork(name, "copy", "")
		f.waitForRepairGeneration()
		f.requireExactFork(fork)
	})
}

func TestForkRepairsABaseSnapshotThatThePinCheckHasFoundDamaged(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		f.createTenant(3)
		f.refuseUploads("/snapshots/")
		fork := f.createFork(name, "copy", "")
		time.Sleep(270 * time.Second) // The pin is checked at the ages of 259 s and 389 s.
		f.refuseUploads()
		time.Sleep(90 * time.Second)
		keys := f.listKeysWithPrefix(fork.ID.KeyPrefix() + "snapshots/")
		require.NotEmpty(f.t, keys)
		require.NotEmpty(f.t, f.readManifest().Pins)
		f.damageObjects(emulator.DamageFlip, keys...)

		time.Sleep(2 * time.Minute)
		reader, err := restore.Open(f.ctx, f.CloneStore(), fork.ID)
		require.NoError(f.t, err)
		result, err := reader.Verify(f.ctx, chain.Point{}, restore.Options{})
		require.NoError(f.t, err)
		require.Empty(f.t, result.Damaged)
	})
}

func TestPastPointIsOpenedAgainAndReportsDamageAfterTwoMoves(t *testing.T) {
	settings := config.Default()
	settings.SparseThresholdBytes = 1 << 30 // A hydration would cache the pages.
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(0)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE large AS SELECT randomblob(3000) content FROM generate_series(1, 1000)"))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.insertRows(1)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name+"@2", "SELECT 1"))
		f.moveTenant(f.Machines[1])
		f.moveTenant(f.owner)
		for result, err := f.restorePoint(chain.AtTxid(2)); err == nil; result, err = f.restorePoint(chain.AtTxid(2)) {
			for _, object := range result.Objects {
				f.damageObjects("delete", object.Key)
			}
		}
		require.ErrorContains(f.t, f.requirePastError(f.admin, "2", "SELECT length(hex(content)) FROM large", failure.ObjectMissing), f.id.KeyPrefix())
		time.Sleep(30 * time.Second)
		status, err := f.admin.GetStatus(f.ctx, name)
		require.NoError(f.t, err)
		require.NotEmpty(f.t, status.Lost)
	})
}

func TestDamageThatADownloadMeetsDuringAMoveReachesTheNewOwner(t *testing.T) {
	for heldRead, readNumber := range map[string]int64{"download": 1, "confirmation": 2} {
		t.Run(heldRead, func(t *testing.T) {
			runWithSettings(t, config.Default(), func(f *fixture) {
				f.createCompactedTenant()
				f.moveDuringFailedRead(f.listKeys(manifest.KindSnapshot)[0], readNumber)
				_, err := f.connect(f.owner).DownloadPoint(f.ctx, name, chain.Point{}, io.Discard)
				f.requireCode(failure.ObjectMissing, err)
				time.Sleep(5 * time.Second) // A scheduled verification would find the damage later.
				require.Equal(f.t, manifest.ReasonRepair, f.readManifest().CurrentGeneration().Reason)
				require.Equal(f.t, f.Machines[1].ID, f.waitForStatus().Owner)
			})
		})
	}
}

// moveDuringFailedRead deletes lostKey, and moves the tenant before the owner's read of it with
// readNumber returns. The object exists during the move, which must not find the damage itself.
func (f *fixture) moveDuringFailedRead(lostKey string, readNumber int64) {
	restoreObject, readCount := f.saveObjects(lostKey), new(atomic.Int64)
	f.damageObjects("delete", lostKey)
	deleteAgain := sync.OnceFunc(func() { f.damageObjects("delete", lostKey) })
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		switch {
		case machine != f.owner:
		case method == "PUT" && strings.HasPrefix(key, f.id.KeyPrefix()) && f.readManifest().Owner.Stream.Node != machine.ID:
			deleteAgain()
		case method == "GET" && key == lostKey:
			if number := readCount.Add(1); number == readNumber {
				restoreObject()
				f.moveTenant(f.Machines[1])
			} else if number > readNumber {
				time.Sleep(2 * waitTimeout) // Neither a hedge nor the former owner's proof of the backup returns.
			}
		}
	})))
}

func TestDamageThatADownloadMeetsDuringAMoveReachesANewOwnerThatWasUnreachable(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		lostKey := f.listKeys(manifest.KindSnapshot)[0]
		f.moveDuringFailedRead(lostKey, 1)
		moveAtRead := *f.hook.Load()
		blockReport := sync.OnceValue(func() (unblock func()) {
			return f.Network.Block(network.Link{From: f.owner.ID, To: f.Machines[1].ID})
		})
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			moveAtRead(machine, method, key)
			if machine == f.owner && method == "GET" && key == lostKey {
				blockReport()
			}
		})))
		_, err := f.connect(f.owner).DownloadPoint(f.ctx, name, chain.Point{}, io.Discard)
		f.requireCode(failure.ObjectMissing, err)
		f.Network.ResetConnections(f.owner.ID)
		blockReport()()
		time.Sleep(5 * time.Second)

		f.insertRows(1)
		_, err = f.restorePoint(chain.Point{})
		require.NoError(f.t, err)
	})
}

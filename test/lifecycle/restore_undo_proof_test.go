package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// runWithDamagedUndoState runs scenario with a standby, at a state that only it and the owner have. Txid 2 restores.
func runWithDamagedUndoState(t *testing.T, scenario func(f *fixture, standby *cluster.Machine)) {
	settings := newSettingsWithoutVerification()
	settings.StandbySizeBytes, settings.GCGrace = 1<<20, time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.commit("CREATE TABLE bulk AS SELECT randomblob(2000000) AS content")
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		standby := f.waitForStandby(nil)
		f.useOtherNode(f.owner, standby)
		f.insertRows(2)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(3 * time.Minute) // The log is released, and its packs are collected.
		// The damage is in the middle of the table bulk, in its snapshot and in its segment.
		generations := f.readManifest().Generations
		f.damageObjects(emulator.DamageFlip, generations[1].Snapshot.Chunks[0].Key,
			generations[0].Segments[len(generations[0].Segments)-1].Objects[0].Key)
		require.Error(f.t, f.checkTxids(5))
		f.refuseUploads(manifest.UndoSuffix)
		scenario(f, standby)
	})
}

func (f *fixture) rewindToTxid(txid chain.Txid) adminapi.RestoreResult {
	f.t.Helper()
	restored, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(txid))
	require.NoError(f.t, err)
	require.Equal(f.t, f.checksums[txid], restored.Receipt.Checksum)
	return restored
}

func TestStandbyKeepsADamagedUndoPointThroughTheLossOfTheOwnersDisk(t *testing.T) {
	for label, mayStandbyClaim := range map[string]bool{"it claims the tenant": true, "another node claims it": false} {
		t.Run(label, func(t *testing.T) {
			runWithDamagedUndoState(t, func(f *fixture, standby *cluster.Machine) {
				restored := f.rewindToTxid(2)
				f.killNode(f.owner)
				f.owner.Disk.Erase()
				require.Error(f.t, f.checkTxids(restored.UndoTxid), "the reply waited for a repair")

				if mayStandbyClaim {
					f.refuseUploads()
					f.waitForFailover(f.owner)
				} else {
					require.NoError(f.t, f.Store.SetFaults(1,
						emulator.Rule{Fault: emulator.FaultUnavailable, Client: standby.ID, KeyContains: f.id.KeyPrefix()}))
					require.NotEqual(f.t, standby, f.waitForFailover(f.owner))
					time.Sleep(20 * time.Second) // The pending snapshot is superseded.
					f.endStoreFaults()
				}
				f.waitUntil(func() error { return f.checkTxids(restored.UndoTxid) })
				f.rewindToTxid(restored.UndoTxid)
				f.requireRowCount(f.admin, 3)
			})
		})
	}
}

// rewindBehindAWriter calls beforeCommit once a rewind to txid 2 waits for the lock of a writer, which then commits.
func (f *fixture) rewindBehindAWriter(beforeCommit func()) (restored adminapi.RestoreResult) {
	writer := f.connect(f.owner).OpenStream(name)
	f.requireSuccess(writer.ExecuteBatch(f.ctx, []client.Statement{{SQL: "BEGIN"}, {SQL: "INSERT INTO items VALUES (1)"}}))
	wait := startCall(func() (_ struct{}, err error) {
		restored, err = f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2))
		return struct{}{}, err
	})
	time.Sleep(3 * time.Second)
	beforeCommit()
	f.requireSuccess(writer.ExecuteBatch(f.ctx, []client.Statement{{SQL: "COMMIT"}}))
	require.NoError(f.t, wait())
	return restored
}

func TestRewindWaitsForTheStoreIfItsStandbyFails(t *testing.T) {
	for label, rewind := range map[string]func(*fixture, *cluster.Machine) adminapi.RestoreResult{
		"before the call": func(f *fixture, standby *cluster.Machine) adminapi.RestoreResult {
			standby.Pause()
			return f.rewindToTxid(2)
		},
		"before the write lock": func(f *fixture, standby *cluster.Machine) adminapi.RestoreResult {
			return f.rewindBehindAWriter(func() {
				f.killNode(standby)
				time.AfterFunc(10*time.Second, func() { f.refuseUploads() })
			})
		},
	} {
		t.Run(label, func(t *testing.T) {
			runWithDamagedUndoState(t, func(f *fixture, standby *cluster.Machine) {
				restored := rewind(f, standby)
				f.requireSuccess(f.restorePoint(chain.AtTxid(restored.UndoTxid)))
				f.requireRowCount(f.admin, 1)
			})
		})
	}
}

func TestRewindRepairsTheDamagedPackOfACommitThatFollowsItsProof(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createTenant(3)
		f.refuseUploads(manifest.UndoSuffix)
		restored := f.rewindBehindAWriter(func() {
			f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
				if machine == f.owner && method == "PUT" && strings.Contains(key, "/packs/") {
					f.hook.Store(nil)
					f.damageObjects(emulator.DamageTruncate, key)
				}
			})))
		})
		require.EqualValues(f.t, 5, restored.UndoTxid)
		f.requireSuccess(f.restorePoint(chain.AtTxid(restored.UndoTxid)))
	})
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// saveObjects returns a function that gives keys their present content again. No time passes
// between its writes, in which a node could heal one copy of a register from the other.
func (f *fixture) saveObjects(keys ...string) (putBack func()) {
	saved := f.CloneStore()
	return func() {
		for _, key := range keys {
			object, err := saved.Get(f.ctx, key)
			require.NoError(f.t, err)
			require.NoError(f.t, f.ReplaceObject(key, object.Data))
		}
	}
}

func (f *fixture) saveManifest() (putBack func()) {
	return f.saveObjects(register.CopyKeys(catalog.ManifestKey(f.id))...)
}

// readManifestCopies returns what the two copies hold, whatever the witness says.
func (f *fixture) readManifestCopies() *manifest.Manifest {
	value, err := register.Read(f.ctx, f.CloneStore(), catalog.ManifestKey(f.id))
	require.NoError(f.t, err)
	stored, err := manifest.Decode(value.Data)
	require.NoError(f.t, err)
	return stored
}

func TestManifestRolledBackToAFormerOwnerLosesNothing(t *testing.T) {
	for label, changeOwner := range map[string]func(*fixture){
		"move": func(f *fixture) { f.moveTenant(f.Machines[1]) },
		"failover": func(f *fixture) {
			f.killNode(f.owner)
			f.waitForFailover(f.owner)
			f.waitForStatus()
		},
	} {
		t.Run(label, func(t *testing.T) {
			runWithNodes(t, 5, func(f *fixture) {
				f.createTenant(2)
				rollBack := f.saveManifest()
				changeOwner(f)
				f.insertRows(2)
				time.Sleep(10 * time.Second)
				successor := f.FindMachine(f.readManifest().Owner.Stream.Node)
				f.useOtherNode(f.owner, successor)
				f.killNode(successor)
				rollBack()
				latest, err := f.restorePoint(chain.Point{})
				require.NoError(f.t, err)
				require.EqualValues(f.t, 5, latest.Position.Txid)

				f.requireRowCount(f.admin, 4)
				f.insertRows(1)
				require.Len(f.t, f.checksums, 6)
				require.NoError(f.t, f.checkEveryTxid())
			})
		})
	}
}

func TestManifestRolledBackWithinAnOwnershipUndoesNoChange(t *testing.T) {
	for label, testCase := range map[string]struct {
		change   func(*fixture)
		isKeptIn func(*manifest.Manifest) bool
	}{
		"revocation": {
			func(f *fixture) {
				f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
			},
			func(m *manifest.Manifest) bool { return m.Tokens.Epoch > 0 },
		},
		"retention": {
			func(f *fixture) {
				f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "2000h"}))
			},
			func(m *manifest.Manifest) bool { return m.Retention.Period == 2000*time.Hour },
		},
		"deletion": {
			func(f *fixture) { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) }, (*manifest.Manifest).IsDeleted,
		},
		"pin": {
			// TestPinThatIsRolledBackBeforeItsWitnessIsRepeated covers an earlier rollback.
			func(f *fixture) { f.waitForCompletion(f.createFork(name, "copy", "24h").ID) },
			func(m *manifest.Manifest) bool { return len(m.Pins) == 1 },
		},
		"compaction": {
			func(f *fixture) {
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				f.insertRows(1)
				time.Sleep(30 * time.Second) // The stream's index drops the compacted pieces.
			},
			func(m *manifest.Manifest) bool { return m.Compacted.Txid >= 3 && len(m.Lost) == 0 },
		},
	} {
		for recovery, ownerReturns := range map[string]bool{"restart": true, "failover": false} {
			t.Run(label+" and "+recovery, func(t *testing.T) {
				runScenario(t, func(f *fixture) {
					f.createTenant(2)
					rollBack := f.saveManifest()
					testCase.change(f)
					restartNode := f.killNode(f.owner)
					rollBack()
					if ownerReturns {
						restartNode()
					} else {
						f.waitForFailover(f.owner)
					}
					f.waitForStatus()
					require.True(f.t, testCase.isKeptIn(f.readManifestCopies()))
					require.NoError(f.t, f.checkEveryTxid())
				})
			})
		}
	}
}

func TestRunningOwnerRewritesAManifestOfAFormerOwnerAtAnyRevision(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		former, err := register.Read(f.ctx, store, catalog.ManifestKey(f.id))
		require.NoError(f.t, err)
		f.moveTenant(f.Machines[1])
		f.insertRows(2)
		f.damageObjects(emulator.DamageDelete, catalog.WitnessKey(f.id))
		// A store that accepts If-Match on an absent key lets a delayed write do this.
		f.requireSuccess(register.Update(f.ctx, store, catalog.ManifestKey(f.id),
			func(register.Value) ([]byte, error) { return former.Data, nil }))

		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		require.Equal(f.t, f.Machines[1].ID, f.readManifestCopies().Owner.Stream.Node)
		f.requireRowCount(f.admin, 4)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestChangeIsAcknowledgedOnlyWithItsWitnessButDelaysNoCommit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.refuseUploads(catalog.WitnessKey(f.id))
		_, err := f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true})
		f.requireCode(failure.OutcomeUnknown, err)
		f.insertRows(1)
	})
}

func TestDamagedWitnessStopsNothingAndIsRewritten(t *testing.T) {
	for _, action := range []string{emulator.DamageDelete, emulator.DamageFlip, emulator.DamageArchive} {
		t.Run(action, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				rollBack := f.saveManifest()
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				f.damageObjects(action, catalog.WitnessKey(f.id))
				f.killNode(f.owner)()
				f.requireRowCount(f.admin, 2)
				rollBack()
				require.EqualValues(f.t, 3, f.readManifest().Compacted.Txid)
			})
		})
	}
}

// The runbook gives this remedy.
func TestWitnessReplacesBothLostCopiesOfAManifest(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		restartNode := f.killNode(f.owner)
		f.deleteRegister(catalog.ManifestKey(f.id))
		restartNode()
		witness, err := f.CloneStore().Get(f.ctx, catalog.WitnessKey(f.id))
		require.NoError(f.t, err)
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		for _, key := range register.CopyKeys(catalog.ManifestKey(f.id)) {
			f.requireSuccess(store.Put(f.ctx, key, witness.Data, objectstore.PutOptions{}))
		}
		f.requireRowCount(f.admin, 2)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestOwnerStopsATenantWhoseManifestAndWitnessAreBothRolledBack(t *testing.T) {
	for remedy, isPutBack := range map[string]bool{"put back": true, "accepted": false} {
		t.Run(remedy, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				keys := append(register.CopyKeys(catalog.ManifestKey(f.id)), catalog.WitnessKey(f.id))
				rollBack := f.saveObjects(keys...)
				f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
				putBack := f.saveObjects(keys...)
				for range 2 { // A process that has not loaded the tenant keeps the record of its predecessor.
					restartNode := f.killNode(f.owner)
					rollBack()
					restartNode()
					time.Sleep(10 * time.Second)
					_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1")
					require.ErrorContains(f.t, err, "the store has rolled it back")
				}

				if isPutBack {
					putBack()
				} else {
					restartNode := f.killNode(f.owner)
					for _, path := range f.owner.ListFiles("store-binding") {
						require.NoError(f.t, f.owner.Disk.FlipByte(path, 0)) // A damaged file counts as absent.
					}
					restartNode()
					f.requireTenantIsRefused()
					f.deleteObjectsIn(catalog.GetBoundPrefix(f.id))
				}
				f.requireRowCount(f.admin, 2)
			})
		})
	}
}

func TestNewOwnerRecordsTheManifestVersionBeforeItServes(t *testing.T) {
	runScenario(t, func(f *fixture) {
		requireRecorded := func(status adminapi.TenantStatus, err error) {
			require.NoError(f.t, err)
			owner := f.FindMachine(status.Owner)
			binding, err := vfs.ReadFile(owner.Disk.CloneDurable().NewProcess(nil), owner.ListFiles("store-binding-versions")[0])
			require.NoError(f.t, err)
			require.Contains(f.t, string(binding), status.ID.String())
		}
		for _, tenant := range []string{"a", "b", "c"} {
			created, err := f.admin.CreateTenant(f.ctx, tenant, adminapi.CreateRequest{})
			requireRecorded(created, err)
			target := f.Machines[0]
			if target.ID == created.Owner {
				target = f.Machines[1]
			}
			requireRecorded(f.admin.MoveTenant(f.ctx, tenant, target.ID))
		}
	})
}

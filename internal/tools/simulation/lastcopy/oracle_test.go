package lastcopy_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
)

// damageScenario is an action that is harmless unless the other copy is damaged.
type damageScenario struct {
	// prepare returns the damage and the action.
	prepare        func(f *fixture) (damage, action func())
	expectedKind   lastcopy.Kind
	expectedDetail string
}

var damageScenarios = map[string]damageScenario{
	"database of a damaged snapshot is removed": {func(f *fixture) (damage, action func()) {
		f.publishPack(0, 6, nil)
		f.installDatabase(f.files, 5)
		return func() { f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip) }, func() { f.removeDirectory(f.getTenantDirectory()) }
	}, lastcopy.KindDatabase, "txids 5 to 6 "},
	"database of an unreadable snapshot is replaced": {func(f *fixture) (damage, action func()) {
		f.publishPack(0, 6, nil)
		f.installDatabase(f.files, 6)
		return func() { f.damageObject(f.getFirstChunkKey(), emulator.DamageArchive) }, func() { f.installDatabase(f.files, 0) }
	}, lastcopy.KindDatabase, "txids 6 to 6 "},
	"database is removed while the new owner's is sparse": {func(f *fixture) (damage, action func()) {
		retired, otherFiles := f.retireDatabase(0, "first"), f.disks["other"].NewProcess(nil)
		require.NoError(f.t, pagestore.InstallSparse(otherFiles, f.getTenantDirectory(), pageSize, state(0).Position()))
		return func() { f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip) }, func() {
			f.removeDirectory(retired)
		}
	}, lastcopy.KindDatabase, "txids 0 to 0 "},
	"database is moved among temporary files": {func(f *fixture) (damage, action func()) {
		f.installDatabase(f.files, 0)
		return func() { f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip) }, func() {
			require.NoError(f.t, f.files.Rename(f.getTenantDirectory(), "/data/tmp"))
		}
	}, lastcopy.KindDatabase, "txids 0 to 0 "},
	"log of a lost pack is removed": {func(f *fixture) (damage, action func()) {
		f.publishPack(0, 2, nil)
		key := f.publishPack(2, 6, nil)
		f.writeLog("owner", ownLog, 0, 6)
		return func() { f.damageObject(key, emulator.DamageDelete) }, func() { f.removeDirectory(ownLog) }
	}, lastcopy.KindLog, "txids 3 to 6 "},
	"damaged bulk segment is committed and the log is removed": {func(f *fixture) (damage, action func()) {
		bulk := f.uploadSegment(0, 4)
		key := f.publishPack(0, 4, &bulk)
		f.writeLog("owner", ownLog, 0, 4)
		return func() { f.damageObject(bulk.Objects[0].Key, emulator.DamageFlip) }, func() {
			f.commitSegments(bulk)
			f.deleteObject(key)
			f.removeDirectory(ownLog)
		}
	}, lastcopy.KindLog, "txids 1 to 4 "},
	"log is removed before the checkpoint": {func(f *fixture) (damage, action func()) {
		ref := f.uploadSegment(0, 3)
		f.commitSegments(ref)
		f.installDatabase(f.files, 2)
		f.writeLog("owner", ownLog, 0, 3)
		return func() { f.damageObject(ref.Objects[0].Key, emulator.DamageTruncate) }, func() { f.removeDirectory(ownLog) }
	}, lastcopy.KindLog, "txids 3 to 3 "},
	"unpublished replica log of an erased disk is removed": {func(f *fixture) (damage, action func()) {
		f.publishPack(0, 1, nil)
		f.writeLog("other", ownLog, 0, 3)
		f.writeLog("owner", replicaLog, 0, 3)
		return func() {
			f.oracle.BeforeDiskDamage("other")
			f.disks["other"].Erase()
		}, func() { f.removeDirectory(replicaLog) }
	}, lastcopy.KindLog, "txids 2 to 3 "},
	"pack of a damaged log is deleted": {func(f *fixture) (damage, action func()) {
		key := f.publishPack(0, 3, nil)
		f.writeLog("owner", ownLog, 0, 3)
		return func() {
			f.oracle.BeforeDiskDamage("owner")
			require.NoError(f.t, f.disks["owner"].FlipByte(ownLog+"/000000000000.log", 40))
		}, func() { f.deleteObject(key) }
	}, lastcopy.KindObject, "txids 1 to 3 "},
	"segments are replaced by a damaged one": {func(f *fixture) (damage, action func()) {
		f.commitSegments(f.uploadSegment(0, 1), f.uploadSegment(1, 3))
		merged := f.uploadSegment(0, 3)
		return func() { f.damageObject(merged.Objects[0].Key, emulator.DamageDelete) }, func() { f.commitSegments(merged) }
	}, lastcopy.KindReference, "txids 1 to 3 "},
	"generation expires in favor of a damaged snapshot": {func(f *fixture) (damage, action func()) {
		f.commitSegments(f.uploadSegment(0, 3))
		stored := f.uploadSnapshot(3)
		f.startGeneration(manifest.ReasonSnapshot, 3, stored)
		f.horizons[f.tenant] = 3
		return func() { f.damageObject(stored.Chunks[0].Key, emulator.DamageFlip) }, func() {
			f.updateManifest(func(m *manifest.Manifest) { m.Generations = m.Generations[1:] })
		}
	}, lastcopy.KindReference, "txids 3 to 3 "},
	"only valid copy of a register is torn": {func(f *fixture) (damage, action func()) {
		key := catalog.ManifestKey(f.tenant)
		return func() { f.damageObject(key+".1", emulator.DamageDelete) }, func() {
			_, err := f.store.Put(f.t.Context(), key+".0", []byte("BBRG"), objectstore.PutOptions{})
			require.NoError(f.t, err)
		}
	}, lastcopy.KindRegister, "manifest.0"},
	"state before an in-place restore is overwritten": {func(f *fixture) (damage, action func()) {
		f.publishPack(0, 3, nil)
		f.installDatabase(f.files, 1)
		return func() { f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip) }, func() {
			f.checkpointThrough(3, "")
			f.startGeneration(manifest.ReasonRestore, 2, nil)
		}
	}, lastcopy.KindUndoPoint, "txid 2 "},
	"database of a fork with a damaged snapshot is removed": {func(f *fixture) (damage, action func()) {
		source := &manifest.Parent{Tenant: f.tenant, Checksum: state(0).Position().Checksum}
		f.tenant = chain.NewTenantID()
		first := manifest.Generation{ID: "fork", Parent: source, Base: state(0).Position(), Snapshot: f.uploadSnapshot(0)}
		f.current = f.createManifest(f.tenant, first)
		f.installDatabase(f.files, 0)
		return func() { f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip) }, func() { f.removeDirectory(f.getTenantDirectory()) }
	}, lastcopy.KindDatabase, "txids 0 to 0 "},
	"pin of a fork with a damaged snapshot is released": {func(f *fixture) (damage, action func()) {
		f.updateManifest(func(m *manifest.Manifest) { m.Pins = []manifest.Pin{{Fork: chain.NewTenantID()}} })
		source := &manifest.Parent{Tenant: f.tenant, Checksum: state(0).Position().Checksum}
		f.tenant = f.current.Manifest.Pins[0].Fork
		first := manifest.Generation{ID: "fork", Parent: source, Base: state(0).Position()}
		first.Snapshot = f.uploadSnapshot(0)
		f.createManifest(f.tenant, first)
		return func() { f.damageObject(first.Snapshot.Chunks[0].Key, emulator.DamageFlip) }, func() {
			f.updateManifest(func(m *manifest.Manifest) { m.Pins = nil })
		}
	}, lastcopy.KindReference, "txids 0 to 0 "},
	"view of a pending snapshot is removed": {func(f *fixture) (damage, action func()) {
		f.publishPack(0, 3, nil)
		f.installDatabase(f.files, 1)
		f.checkpointThrough(3, "pending")
		return func() { f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip) }, func() {
			f.removeDirectory(f.getTenantDirectory() + "/pages-view-pending.state")
		}
	}, lastcopy.KindDatabase, "txids 1 to 2 "},
}

func TestActionIsAViolationOnlyIfTheOtherCopyHasOldDamage(t *testing.T) {
	const longDelay = evidenceWindow + time.Second
	for name, scenario := range damageScenarios {
		for variantName, variant := range map[string]struct {
			isDamaged, isViolation bool
			stall, delay           time.Duration
		}{
			"no damage":              {delay: longDelay},
			"recent damage":          {isDamaged: true, delay: evidenceWindow / 2},
			"damage during a stall":  {isDamaged: true, stall: time.Minute, delay: time.Minute},
			"old damage":             {isDamaged: true, isViolation: true, delay: longDelay},
			"old damage after stall": {isDamaged: true, isViolation: true, stall: time.Minute, delay: time.Minute + longDelay},
		} {
			t.Run(name+"/"+variantName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newFixture(t)
					damage, action := scenario.prepare(f)
					if variant.isDamaged {
						damage()
					}
					f.oracle.ExtendEvidence(variant.stall)
					time.Sleep(variant.delay)
					require.Empty(t, f.violations)
					action()
					if !variant.isViolation {
						require.Empty(t, f.violations)
						return
					}
					require.Len(t, f.violations, 1)
					require.Equal(t, scenario.expectedKind, f.violations[0].Kind)
					require.Contains(t, f.violations[0].Detail, scenario.expectedDetail)
				})
			})
		}
	}
}

func TestReleasedCopiesNeedNoFurtherEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		compactedPack, lostPack := f.publishPack(0, 2, nil), f.publishPack(2, 3, nil)
		f.writeLog("owner", ownLog, 0, 2)
		f.writeLog("owner", replicaLog, 0, 3)
		f.installDatabase(f.files, 2)
		ref := f.uploadSegment(0, 2)
		f.commitSegments(ref)
		f.damageObject(ref.Objects[0].Key, emulator.DamageDelete)
		f.damageObject(lostPack, emulator.DamageDelete)
		time.Sleep(2 * evidenceWindow)

		f.deleteObject(compactedPack)
		f.removeDirectory(replicaLog)
		f.removeDirectory(ownLog)
		f.checkpointThrough(3, "")
		f.startGeneration(manifest.ReasonRepair, 3, nil)
		require.Empty(t, f.violations)
	})
}

func TestSnapshotOfATenantWithoutManifestIsACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.installDatabase(f.files, 0)
		f.damageObject(catalog.ManifestKey(f.tenant)+".0", emulator.DamageDelete)
		f.damageObject(catalog.ManifestKey(f.tenant)+".1", emulator.DamageDelete)
		time.Sleep(2 * evidenceWindow)

		f.removeDirectory(f.getTenantDirectory())
		require.Empty(t, f.violations)
		f.deleteObject(f.getFirstChunkKey())
		require.Len(t, f.violations, 1)
		require.Contains(t, f.violations[0].Detail, "txids 0 to 0 ")
	})
}

func TestExpiredSourceIsACopyOfAForkWithoutSnapshot(t *testing.T) {
	for _, hasFork := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.commitSegments(f.uploadSegment(0, 3))
			fork, base := chain.NewTenantID(), state(2).Position()
			if hasFork {
				parent := &manifest.Parent{Tenant: f.tenant, Txid: base.Txid, Checksum: base.Checksum}
				f.createManifest(fork, manifest.Generation{ID: "fork", Parent: parent, Base: base})
			}
			f.horizons[f.tenant] = 100
			f.deleteObject(f.getFirstChunkKey())
			if !hasFork {
				require.Empty(t, f.violations)
				return
			}
			require.Len(t, f.violations, 1)
			require.Contains(t, f.violations[0].Detail, "last copy of txids 2 to 2 of tenant "+fork.String())
		})
	}
}

func TestManifestThatTheStoreRollsBackKeepsItsReferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		keys := register.CopyKeys(catalog.ManifestKey(f.tenant))
		earlier, err := f.store.Get(t.Context(), keys[0])
		require.NoError(t, err)
		f.updateManifest(func(next *manifest.Manifest) { next.IsWitnessed = true })
		ref := f.uploadSegment(0, 3)
		f.commitSegments(ref)
		for _, key := range keys {
			_, err := f.store.Put(t.Context(), key, earlier.Data, objectstore.PutOptions{})
			require.NoError(t, err)
		}
		f.violations = nil
		f.deleteObject(ref.Objects[0].Key)
		require.Len(t, f.violations, 1)
		require.Contains(t, f.violations[0].Detail, "txids 1 to 3 ")
	})
}

func TestObjectThatIsUploadedAgainAfterDamageIsACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.installDatabase(f.files, 0)
		key := f.getFirstChunkKey()
		intact, err := f.store.Get(t.Context(), key)
		require.NoError(t, err)
		f.damageObject(key, emulator.DamageFlip)
		time.Sleep(2 * evidenceWindow)

		_, err = f.store.Put(t.Context(), key, intact.Data, objectstore.PutOptions{})
		require.NoError(t, err)
		f.removeDirectory(f.getTenantDirectory())
		require.Empty(t, f.violations)
	})
}

func TestCheckpointThatEndsAtAnUndoPointKeepsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.publishPack(0, 3, nil)
		f.startGeneration(manifest.ReasonRestore, 2, nil)
		f.installDatabase(f.files, 1)
		f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip)
		time.Sleep(2 * evidenceWindow)

		f.checkpointThrough(2, "")
		require.Empty(t, f.violations)
		f.checkpointThrough(3, "")
		require.Len(t, f.violations, 1)
		require.Contains(t, f.violations[0].Detail, "txid 2 ")
	})
}

func TestUndoingDamageDoesNotReplaceALaterUploadWithATornOne(t *testing.T) {
	for _, isDamagedAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.installDatabase(f.files, 0)
			key := f.getFirstChunkKey()
			intact, err := f.store.Get(t.Context(), key)
			require.NoError(t, err)
			f.damageObject(key, emulator.DamageTruncate)
			time.Sleep(2 * evidenceWindow)
			f.damageObject(key, emulator.DamageDelete)
			_, err = f.store.Put(t.Context(), key, intact.Data, objectstore.PutOptions{})
			require.NoError(t, err)
			if isDamagedAgain {
				f.damageObject(key, emulator.DamageFlip)
			}

			f.removeDirectory(f.getTenantDirectory())
			require.Empty(t, f.violations)
		})
	}
}

func TestRecentDamageDoesNotExcuseOlderDamageOfTheSameObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.installDatabase(f.files, 0)
		f.damageObject(f.getFirstChunkKey(), emulator.DamageTruncate)
		time.Sleep(2 * evidenceWindow)
		f.damageObject(f.getFirstChunkKey(), emulator.DamageDelete)

		f.removeDirectory(f.getTenantDirectory())
		require.Len(t, f.violations, 1)
	})
}

func TestRetiredDatabaseKeepsAnUndoPointOnlyIfItHasTheOverwrittenState(t *testing.T) {
	for retiredTxid, expectedViolationCount := range map[chain.Txid]int{1: 0, 3: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.publishPack(0, 3, nil)
			f.startGeneration(manifest.ReasonRestore, 2, nil)
			f.retireDatabase(retiredTxid, "first")
			f.installDatabase(f.files, 1)
			f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip)
			time.Sleep(2 * evidenceWindow)

			f.checkpointThrough(3, "")
			require.Len(t, f.violations, expectedViolationCount)
		})
	}
}

func TestOnlyTheLastRetiredDatabaseIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first, second := f.retireDatabase(0, "first"), f.retireDatabase(0, "second")
		f.damageObject(f.getFirstChunkKey(), emulator.DamageFlip)
		time.Sleep(2 * evidenceWindow)

		f.removeDirectory(first)
		require.Empty(t, f.violations)
		f.removeDirectory(second)
		require.Len(t, f.violations, 1)
	})
}

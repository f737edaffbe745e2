package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) saveManifestAndWitness() (putBack func()) {
	return f.saveObjects(append(register.CopyKeys(catalog.ManifestKey(f.id)), catalog.WitnessKey(f.id))...)
}

func TestFormerOwnerStopsATenantWhoseManifestAndWitnessPrecedeItsMove(t *testing.T) {
	for label, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(label, func(t *testing.T) {
			runWithNodes(t, 5, func(f *fixture) {
				f.createTenant(2)
				formerOwner, rollBack := f.owner, f.saveManifestAndWitness()
				f.moveTenant(f.Machines[1])
				f.insertRows(2)
				time.Sleep(10 * time.Second)
				f.useOtherNode(formerOwner, f.Machines[1])
				if isRestarted {
					f.killNode(formerOwner)()
					time.Sleep(10 * time.Second)
				}
				restartNode := f.killNode(f.Machines[1])
				putBack := f.saveManifestAndWitness()
				rollBack()
				time.Sleep(time.Minute)
				_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1")
				require.ErrorContains(f.t, err, "the store has rolled it back")

				putBack()
				restartNode()
				f.requireRowCount(f.admin, 4)
			})
		})
	}
}

func TestRollbackOfManifestAndWitnessAcrossAFailoverServesNoOldState(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createTenant(2)
		rollBack := f.saveManifestAndWitness()
		f.killNode(f.owner)
		f.waitForFailover(f.owner)
		f.waitForStatus()
		f.insertRows(2)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		markerKeys := f.listOwnershipMarkers()
		time.Sleep(30 * time.Second) // A node that still sweeps the failed stream would undo a partial rollback.
		require.ElementsMatch(f.t, markerKeys, f.listOwnershipMarkers(), "a marker was written after the acknowledged commits")
		ownership := f.readManifest().Owner
		successor := f.FindMachine(ownership.Stream.Node)
		f.useOtherNode(f.owner, successor)
		f.killNode(successor)
		putBack := f.saveManifest()
		rollBack()
		f.requireRollbackIsReported()
		f.requireSuccess(f.restorePoint(chain.AtTxid(0)))

		putBack()
		f.requireRowCount(f.admin, 4)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestFormerOwnerWithoutARecordOfItsMoveServesNoOldState(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createTenant(2)
		formerOwner, rollBack := f.owner, f.saveManifestAndWitness()
		f.moveTenant(f.Machines[1])
		f.insertRows(2)
		time.Sleep(10 * time.Second)
		f.useOtherNode(formerOwner, f.Machines[1])
		restart := f.killNode(formerOwner)
		for _, path := range formerOwner.ListFiles("store-binding") {
			require.NoError(f.t, formerOwner.Disk.FlipByte(path, 0)) // A damaged file counts as absent.
		}
		restart()
		time.Sleep(10 * time.Second)
		f.killNode(f.Machines[1])
		putBack := f.saveManifest()
		rollBack()
		f.requireRollbackIsReported()

		putBack()
		f.requireRowCount(f.admin, 4)
	})
}

// requireRollbackIsReported checks that neither SQL nor a restore gives the state before the undone change of owner.
func (f *fixture) requireRollbackIsReported() {
	f.requireTenantIsRefused()
	_, err := f.restorePoint(chain.Point{})
	require.ErrorContains(f.t, err, rollbackCause)
}

const rollbackCause = "the store has rolled it back"

func (f *fixture) requireTenantIsRefused() {
	time.Sleep(time.Minute)
	f.waitUntil(func() error {
		_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1")
		require.Error(f.t, err)
		if strings.Contains(err.Error(), rollbackCause) {
			return nil
		}
		return err // A cached route still leads to the last owner.
	})
}

func (f *fixture) deleteObjectsIn(prefix string) {
	for _, key := range f.CloneStore().Keys() {
		if strings.HasPrefix(key, prefix) {
			f.damageObjects(emulator.DamageDelete, key)
		}
	}
}

func (f *fixture) revokeAllTokens() {
	f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
}

func (f *fixture) applyRetentions(periods ...string) {
	for _, period := range periods {
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: period}))
	}
}

func TestRollbackOfManifestAndWitnessWithinAnOwnershipUndoesNoRevocation(t *testing.T) {
	for label, change := range map[string]func(*fixture){
		"revocation":      (*fixture).revokeAllTokens,
		"retention":       func(f *fixture) { f.applyRetentions("2000h") },
		"several changes": func(f *fixture) { f.applyRetentions("2000h", "1000h"); f.revokeAllTokens() },
		"deletion":        func(f *fixture) { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) },
		"repeated after a failed write of the bound": func(f *fixture) {
			f.refuseUploads(catalog.GetBoundPrefix(f.id), catalog.GetFallbackBoundKey(f.id))
			_, err := f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "2000h"})
			f.requireCode(failure.OutcomeUnknown, err)
			f.refuseUploads()
			f.applyRetentions("2000h")
		},
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				f.applyRetentions("1000h")
				rollBack := f.saveManifestAndWitness()
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				change(f)
				f.killNode(f.owner)
				putBack, expected := f.saveManifest(), f.readManifest()
				rollBack()
				f.requireTenantIsRefused()

				putBack()
				f.waitForStatus()
				actual := f.readManifest()
				require.Equal(f.t, []any{expected.Tokens, expected.Retention, expected.DeletedAt},
					[]any{actual.Tokens, actual.Retention, actual.DeletedAt})
			})
		})
	}
}

func TestReturnToEarlierSettingsIsNoRollback(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.applyRetentions("1000h", "2000h", "1000h")
		f.killNode(f.owner)
		f.requireRowCount(f.admin, 2)
	})
}

func TestRollbackAcrossAChangeOfOwnerWithoutAMarkerServesNoOldState(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createTenant(2)
		rollBack := f.saveManifestAndWitness()
		f.killNode(f.owner)
		f.waitForFailover(f.owner)
		f.waitForStatus()
		f.insertRows(2)
		time.Sleep(30 * time.Second)
		successor := f.FindMachine(f.readManifest().Owner.Stream.Node)
		f.useOtherNode(f.owner, successor)
		f.deleteObjectsIn("ownerships/") // An earlier release writes neither kind of object.
		f.deleteObjectsIn(catalog.GetBoundPrefix(f.id))
		f.killNode(successor)() // The upgrade.
		f.requireRowCount(f.admin, 4)
		time.Sleep(10 * time.Second)
		f.killNode(successor)
		rollBack()
		f.requireRollbackIsReported()
	})
}

// rewriteAsEarlierRelease stores a change as a release before format 3 does: without a witness or a bound.
func (f *fixture) rewriteAsEarlierRelease(change func(*manifest.Manifest)) {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	current, err := catalog.ReadVerified(f.ctx, store, f.id)
	require.NoError(f.t, err)
	next := current.Manifest.Clone()
	next.IsWitnessed = false
	change(next)
	f.requireSuccess(catalog.SwapManifest(f.ctx, store, current, next))
	f.deleteObjectsIn(catalog.WitnessKey(f.id))
	f.deleteObjectsIn(catalog.GetBoundPrefix(f.id))
}

func TestRollbackAfterTheFirstLoadUndoesNoRevocationOfAnEarlierRelease(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		time.Sleep(time.Minute)
		restartNode := f.killNode(f.owner)
		f.rewriteAsEarlierRelease(func(*manifest.Manifest) {})
		rollBack := f.saveObjects(register.CopyKeys(catalog.ManifestKey(f.id))...)
		f.rewriteAsEarlierRelease(func(next *manifest.Manifest) { next.Tokens.Epoch++ })
		restartNode() // The upgrade.
		f.requireRowCount(f.admin, 2)
		f.killNode(f.owner)
		f.deleteObjectsIn(catalog.WitnessKey(f.id))
		rollBack()
		f.requireTenantIsRefused()
	})
}

func (f *fixture) listOwnershipMarkers() []string {
	keys := slices.DeleteFunc(f.CloneStore().Keys(), func(key string) bool { return !strings.HasPrefix(key, "ownerships/") })
	require.NotEmpty(f.t, keys)
	return keys
}

package lifecycle_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// requireOneTenant returns the tenant that every node serves under the name.
func (f *fixture) requireOneTenant() chain.TenantID {
	f.t.Helper()
	expected := f.waitForStatus().ID
	for _, machine := range f.Machines {
		f.admin = f.connect(machine)
		require.Equal(f.t, expected, f.waitForStatus().ID, machine.ID)
	}
	bound, err := catalog.ResolveName(f.ctx, f.CloneStore(), name)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, bound)
	return expected
}

func (f *fixture) waitForBinding() {
	f.t.Helper()
	f.waitUntil(func() error {
		_, err := register.Read(f.ctx, f.CloneStore(), catalog.NameKey(name))
		return err
	})
}

// createHeldTenant starts a creation that has seen the tenant as deleted, and holds it before it writes the binding.
func (f *fixture) createHeldTenant() (finish func() error) {
	// The fillers place the new tenant on another node.
	for _, filler := range []string{"a", "b", "c", "d"} {
		f.requireSuccess(f.admin.CreateTenant(f.ctx, filler, adminapi.CreateRequest{}))
		f.requireSuccess(f.admin.MoveTenant(f.ctx, filler, f.owner.ID))
	}
	time.Sleep(10 * time.Second)
	held := make(chan struct{})
	hasWrittenName, isHeld := false, false
	hook := storeHook(func(machine *cluster.Machine, method, key string) {
		if machine == f.owner {
			return
		}
		// The first PUT of the name fails its condition. The creator then reads the deleted tenant's manifest.
		if method == "PUT" && key == catalog.NameKey(name)+".0" {
			hasWrittenName = true
		} else if key == catalog.ManifestKey(f.id)+".1" && hasWrittenName && !isHeld {
			isHeld = true
			time.Sleep(100 * time.Millisecond) // The other copy has been read too.
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
				Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: catalog.NameKey(name), Client: machine.ID,
			}))
			close(held)
		}
	})
	f.hook.Store(&hook)
	admin := f.admin
	wait := startCall(func() (adminapi.TenantStatus, error) {
		return admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
	})
	<-held
	return func() error {
		f.refuseUploads()
		return wait()
	}
}

func TestCrashDuringAnUndeletionThatRacesWithACreationLeavesOneTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		finishCreation := f.createHeldTenant()
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if method == "PUT" && key == catalog.ManifestKey(f.id)+".1" && machine.GetProcessNumber() == 1 &&
				!f.readManifest().IsDeleted() {
				machine.Kill()
			}
		})))
		_, err := f.connect(f.owner).RestoreTenant(f.ctx, name, chain.Point{})
		f.requireCode(failure.OutcomeUnknown, err)
		f.waitUntilReady(f.owner)
		time.Sleep(time.Second)

		require.NoError(f.t, finishCreation())
		require.NotEqual(f.t, f.id, f.requireOneTenant())
		require.True(f.t, f.readManifest().IsDeleted())
	})
}

func TestInterruptedUndeletionTakesEffectWhollyOrNotAtAll(t *testing.T) {
	for crashPoint, testCase := range map[string]struct {
		keySuffix   string
		isCommitted bool
	}{
		"after the manifest": {"/manifest.1", false},
		"after the binding":  {catalog.NameKey(name) + ".1", false},
		"after the commit":   {"", true},
	} {
		t.Run(crashPoint, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
				deletedAt := f.waitForStatus().DeletedAt
				if testCase.isCommitted {
					crashAfterCommit := func(machine *cluster.Machine) {
						f.refuseUploads("/manifest")
						time.AfterFunc(2*time.Second, func() {
							machine.Kill()
							f.refuseUploads()
						})
					}
					// The first manifest write after the binding starts the generation, which precedes the commit.
					f.runAfterPut(catalog.NameKey(name)+".1",
						func(*cluster.Machine) { f.runAfterPut("/manifest.1", crashAfterCommit) })
				} else {
					f.runAfterPut(testCase.keySuffix, (*cluster.Machine).Kill)
				}
				_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2))
				f.requireCode(failure.OutcomeUnknown, err)

				if status := f.waitForStatus(); testCase.isCommitted {
					f.requireRowCount(f.admin, 1)
				} else {
					require.Equal(f.t, []any{deletedAt, chain.Txid(4)}, []any{status.DeletedAt, status.CommitTxid})
				}
			})
		})
	}
}

func TestRefusedUndeletionHasNoEffect(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		deletedAt := f.readManifest().DeletedAt
		// The undeletion has passed the check of the name when the creation starts.
		f.holdSnapshotReads(func() { f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})) })
		_, err := f.connect(f.owner).RestoreTenant(f.ctx, name, chain.AtTxid(2))
		f.requireCode(failure.TenantExists, err)

		time.Sleep(5 * time.Second)
		latest, err := f.restorePoint(chain.Point{})
		require.NoError(f.t, err)
		require.Equal(f.t, chain.Txid(4), latest.Position.Txid)
		require.Equal(f.t, deletedAt, f.readManifest().DeletedAt)
		require.NotEqual(f.t, f.id, f.requireOneTenant())
	})
}

func TestNameThatLostBothCopiesStaysInUseAndIsRebound(t *testing.T) {
	for _, action := range []string{emulator.DamageDelete, emulator.DamageFlip} {
		t.Run(action, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				f.damageObjects(action, register.CopyKeys(catalog.NameKey(name))...)
				for _, machine := range f.Machines {
					_, err := f.connect(machine).CreateTenant(f.ctx, name, adminapi.CreateRequest{})
					f.requireCode(failure.TenantExists, err)
					f.requireRowCount(f.connect(machine), 3)
				}
				report, err := f.admin.VerifyTenant(f.ctx, name)
				require.NoError(f.t, err)
				require.False(f.t, report.OK)
				f.waitForBinding()
				require.Equal(f.t, f.id, f.requireOneTenant())
			})
		})
	}
}

func TestNameThatLostBothCopiesSurvivesTheFailoverOfItsTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		restartNode := f.killNode(f.owner)
		f.deleteRegister(catalog.NameKey(name))
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
		f.waitForBinding()
		restartNode()
		require.Equal(f.t, f.id, f.requireOneTenant())
	})
}

func TestTenantWhoseNameWasTakenIsNeitherServedNorDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		for _, machine := range f.Machines[1:] {
			f.killNode(machine)() // A cached route would keep the name taken, and so would an answer of the owner.
		}
		time.Sleep(10 * time.Second)
		restartNode := f.killNode(f.owner)
		f.deleteRegister(catalog.NameKey(name))
		f.damageObjects(emulator.DamageDelete, catalog.HolderKey(name))
		putBack := f.saveManifestAndWitness() // The manifest would keep the name taken too.
		f.deleteRegister(catalog.ManifestKey(f.id))
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("change-witnesses/")...)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		putBack()
		restartNode()
		time.Sleep(5 * time.Second)

		require.NotEqual(f.t, f.id, f.requireOneTenant())
		require.False(f.t, f.readManifest().IsDeleted(), "its backup would expire")
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestInterruptedCreationThatLostItsNameIsDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		var restartNode func()
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if method == "PUT" && restartNode == nil && emulator.ClassifyKey(key) == "manifest" && key[len(key)-1] == '1' {
				require.NoError(f.t, f.id.UnmarshalText([]byte(key[len("tenants/"):len(key)-len("/manifest.1")])))
				f.owner, restartNode = machine, f.killNode(machine)
			}
		})))
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.OutcomeUnknown, err)
		f.useOtherNode(f.owner)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		f.waitUntil(func() error {
			if !f.readManifest().IsDeleted() {
				return errors.New("the claimer has not deleted the first tenant")
			}
			return nil
		})
		restartNode()
		require.NotEqual(f.t, f.id, f.requireOneTenant())
	})
}

func TestRequestPausedByDeletionReachesTheNewTenantOfTheName(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.useOtherNode(f.owner)
		// Advances the placement cursor past the owner.
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "other", adminapi.CreateRequest{}))
		stored, released := make(chan struct{}), make(chan struct{})
		markStored := sync.OnceFunc(func() { close(stored) })
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
			if machine == f.owner && strings.HasPrefix(key, catalog.ManifestKey(f.id)) && f.readManifest().IsDeleted() {
				markStored()
				<-released
			}
		})))
		owner := f.connect(f.owner)
		waitForDeletion := startCall(func() (any, error) { return owner.DeleteTenant(f.ctx, name) })
		<-stored
		time.AfterFunc(4*time.Second, func() { close(released) })
		created, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.NoError(f.t, err)
		require.NotEqual(f.t, f.owner.ID, created.Owner)
		expected, err := f.admin.ResolvePoint(f.ctx, name, chain.AtTxid(0))
		require.NoError(f.t, err)

		receipt, err := owner.ResolvePoint(f.ctx, name, chain.AtTxid(0))
		require.NoError(f.t, err)
		require.Equal(f.t, expected, receipt)
		require.NoError(f.t, waitForDeletion())
		require.Equal(f.t, created.ID, f.requireOneTenant())
	})
}

package lifecycle_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// Recovery finishes such a creation if the name is free by then, so its client must not be told that it was refused.
func TestCreationThatLosesItsNameButIsNotMarkedDeletedHasAnUnknownOutcome(t *testing.T) {
	settings := config.Default()
	settings.ShutdownTimeout = 32 * time.Second // The stop interrupts the creation.
	runWithSettings(t, settings, func(f *fixture) {
		winner, err := f.admin.CreateTenant(f.ctx, "winner", adminapi.CreateRequest{})
		require.NoError(f.t, err)
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		// The hook must not take the winner's last write, which follows its reply, for the loser's first.
		for f.id = winner.ID; f.readManifest().PendingName != nil; {
			time.Sleep(time.Second)
		}
		losers := make(chan *cluster.Machine, 1)
		f.runAfterPut("manifest.0", func(machine *cluster.Machine) {
			f.refuseUploads("/manifest.0", "names/")
			losers <- machine
		})
		waitForCreation := startCall(func() (adminapi.TenantStatus, error) {
			return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		})
		loser := <-losers
		unblock := loser.BlockStore()
		f.refuseUploads("/manifest.0")
		require.NoError(f.t, catalog.BindName(f.ctx, store, name, winner.ID))
		unblock()
		time.Sleep(3 * time.Second)
		require.True(f.t, loser.Stop(time.Minute))
		f.requireCode(failure.OutcomeUnknown, waitForCreation())
	})
}

func TestCreationThatMeetsADamagedNameAfterItsManifestHasAnUnknownOutcome(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.runAfterPut("manifest.0", func(*cluster.Machine) {
			for _, suffix := range []string{".0", ".1"} {
				require.NoError(f.t, f.ReplaceObject(catalog.NameKey(name)+suffix, []byte("torn")))
			}
		})
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.OutcomeUnknown, err)
	})
}

func TestForkWhoseNewFilesAreDamagedNamesNoObjectAndCanBeRepeated(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if call.Operation == memfs.Open && strings.HasSuffix(call.Path, ".sparse") &&
				machine.Disk.FlipByte(call.Path, 71) == nil {
				f.fileHook.Store(nil)
			}
			return nil
		})))
		_, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.Point{}, "1h")
		f.requireCode(failure.OutcomeUnknown, err)
		f.requireExactFork(f.createFork(name, "copy", "1h"))
	})
}

// removeNewerFields makes the manifest what an earlier release would have written.
func (f *fixture) removeNewerFields() {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	current, err := catalog.ReadVerified(f.ctx, store, f.id)
	require.NoError(f.t, err)
	require.NotNil(f.t, current.Manifest.PendingName)
	next := current.Manifest.Clone()
	next.Origin = nil
	next.PendingName, next.Retention = nil, manifest.Retention{}
	f.requireSuccess(catalog.SwapManifest(f.ctx, store, current, next))
}

func TestClaimFencesTheNameOfAnUndeletionThatAnEarlierReleaseLeftUnfinished(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		finishCreation := f.createHeldTenant()
		var restartNode func()
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if machine == f.owner && method == "PUT" && key == catalog.ManifestKey(f.id)+".1" && !f.readManifest().IsDeleted() {
				restartNode = f.killNode(machine)
			}
		})))
		_, err := f.connect(f.owner).RestoreTenant(f.ctx, name, chain.Point{})
		f.requireCode(failure.OutcomeUnknown, err)
		f.removeNewerFields()
		f.waitForFailover(f.owner)
		time.Sleep(2 * time.Second)

		// The creation may win only if its node is also the claimer, whose write of the binding is then held too.
		err = finishCreation()
		restartNode()
		if f.requireOneTenant() == f.id {
			f.requireCode(failure.TenantExists, err)
		} else {
			require.NoError(f.t, err)
			require.False(f.t, f.readManifest().IsDeleted(), "its backup would expire")
		}
	})
}

func TestInterruptedCreationDoesNotTakeTheNameOfALaterTenantThatWasDeleted(t *testing.T) {
	for caseName, testCase := range map[string]struct {
		reason                              string
		isEarlierRelease, expectedIsDeleted bool
	}{
		"import":                       {manifest.ReasonImport, false, true},
		"create of an earlier release": {manifest.ReasonCreate, true, true},
		"fork of an earlier release":   {manifest.ReasonFork, true, true},
		// Nothing separates it from a finished import that has lost its binding.
		"import of an earlier release": {manifest.ReasonImport, true, false},
	} {
		t.Run(caseName, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				source, err := f.admin.CreateTenant(f.ctx, "source", adminapi.CreateRequest{})
				require.NoError(f.t, err)
				var file bytes.Buffer
				f.requireSuccess(f.admin.ExportTenant(f.ctx, "source", &file))
				var restartNode func()
				f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
					if id, isManifest := strings.CutSuffix(key, "/manifest.1"); isManifest && method == "PUT" && restartNode == nil &&
						!strings.Contains(key, source.ID.String()) {
						require.NoError(f.t, f.id.UnmarshalText([]byte(strings.TrimPrefix(id, "tenants/"))))
						f.owner, restartNode = machine, f.killNode(machine)
					}
				})))
				switch testCase.reason {
				case manifest.ReasonCreate:
					_, err = f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
				case manifest.ReasonFork:
					_, err = f.admin.ForkTenant(f.ctx, "source", name, chain.Point{})
				default:
					_, err = f.admin.ImportTenant(f.ctx, name, &file, int64(file.Len()))
				}
				f.requireCode(failure.OutcomeUnknown, err)
				if testCase.isEarlierRelease {
					f.removeNewerFields()
				}
				f.useOtherNode(f.owner)
				retried, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
				require.NoError(f.t, err)
				f.commit("CREATE TABLE items(payload)")
				f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
				require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node, "the first tenant is not loaded yet")
				settings := f.owner.GetSettings()
				settings.VerifyInterval = 12 * time.Minute
				f.owner.SetSettings(settings)
				restartNode()
				time.Sleep(2 * time.Minute) // The first tenant's name is audited.

				require.Equal(f.t, testCase.expectedIsDeleted, f.readManifest().IsDeleted())
				require.Equal(f.t, retried.ID, f.requireOneTenant())
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
				f.requireRowCount(f.admin, 0)
			})
		})
	}
}

func TestForkThatAnEarlierReleaseLeftWithoutAPinIsPinned(t *testing.T) {
	for caseName, isNameBound := range map[string]bool{"without a name": false, "with a name": true} {
		t.Run(caseName, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				source := f.id
				var restartNode func()
				// The source refuses the pin, and the fork cannot store a snapshot of its own.
				f.refuseUploads(catalog.ManifestKey(source), "/snapshots/")
				f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
					if id, isManifest := strings.CutSuffix(key, "/manifest.1"); isManifest && method == "PUT" && restartNode == nil &&
						!strings.Contains(key, source.String()) {
						require.NoError(f.t, f.id.UnmarshalText([]byte(strings.TrimPrefix(id, "tenants/"))))
						restartNode = f.killNode(machine)
						if machine != f.owner {
							f.owner.Kill() // This ends the call that adds the pin.
						}
					}
				})))
				_, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{})
				require.Error(f.t, err)
				f.removeNewerFields()
				fork := f.id
				if isNameBound {
					store, err := f.OpenStore(f.ctx)
					require.NoError(f.t, err)
					require.NoError(f.t, catalog.BindName(f.ctx, store, "copy", fork))
				}
				f.id = source
				require.Empty(f.t, f.readManifest().Pins)
				f.refuseUploads("/snapshots/")
				restartNode()

				f.waitUntil(func() error {
					if pins := f.readManifest().Pins; len(pins) != 1 || pins[0].Fork != fork {
						return fmt.Errorf("the source has the pins %+v, expected one of %s", pins, fork)
					}
					return nil
				})
			})
		})
	}
}

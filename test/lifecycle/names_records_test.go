package lifecycle_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// holdFirstManifest starts call, and holds it once it has written the first manifest of another tenant than f.id.
func (f *fixture) holdFirstManifest(call func() (any, error)) (id chain.TenantID, owner *cluster.Machine, finish func() error) {
	isHeld, released := make(chan struct{}), make(chan struct{})
	var once sync.Once
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		text, isManifest := strings.CutSuffix(strings.TrimPrefix(key, "tenants/"), "/manifest.1")
		if method != "PUT" || !isManifest || text == f.id.String() {
			return
		}
		once.Do(func() {
			require.NoError(f.t, id.UnmarshalText([]byte(text)))
			owner = machine
			close(isHeld)
		})
		if text == id.String() {
			<-released
		}
	})))
	wait := startCall(call)
	<-isHeld
	return id, owner, func() error {
		close(released)
		return wait()
	}
}

func TestAcknowledgedForkKeepsItsNameWithoutItsOwnerAndItsBinding(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		fork, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{})
		require.NoError(f.t, err)
		f.id, f.owner = fork.ID, f.FindMachine(fork.Owner)
		f.useOtherNode(f.owner)
		f.killNode(f.owner)
		f.deleteRegister(catalog.NameKey("copy"))
		_, err = f.admin.CreateTenant(f.ctx, "copy", adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
		f.waitForFailover(f.owner)
		time.Sleep(time.Minute)
		require.False(f.t, f.readManifest().IsDeleted())
	})
}

func TestForkOfAnOwnerTokenDoesNotTakeANameThatWasUsedMeanwhile(t *testing.T) {
	for label, crashes := range map[string]bool{"slow": false, "recovered": true} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(1)
				token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
				require.NoError(f.t, err)
				// The other tenant is older than the fork, but is not deleted or visible at the fork's first check.
				other, err := f.admin.CreateTenant(f.ctx, "billing", adminapi.CreateRequest{})
				require.NoError(f.t, err)
				f.requireSuccess(f.admin.DeleteTenant(f.ctx, "billing"))
				time.Sleep(10 * time.Second)
				nameKeys := append(register.CopyKeys(catalog.NameKey("billing")), catalog.HolderKey("billing"))
				saved := f.CloneStore()
				f.damageObjects(emulator.DamageDelete, nameKeys...)
				_, forker, finish := f.holdFirstManifest(func() (any, error) {
					return f.NewClient(f.owner, token.Token).ForkTenant(f.ctx, name, "billing", chain.Point{})
				})
				for _, key := range nameKeys {
					object, err := saved.Get(f.ctx, key)
					require.NoError(f.t, err)
					require.NoError(f.t, f.ReplaceObject(key, object.Data))
				}
				if crashes {
					restartNode := f.killNode(forker)
					require.Error(f.t, finish())
					restartNode()
				} else {
					f.requireCode(failure.TenantExists, finish())
				}
				time.Sleep(time.Minute)
				bound, err := catalog.ResolveName(f.ctx, f.CloneStore(), "billing")
				require.NoError(f.t, err)
				require.Equal(f.t, other.ID, bound)
			})
		})
	}
}

func TestImportThatLosesItsNameKeepsNoData(t *testing.T) {
	runScenario(t, func(f *fixture) {
		path := filepath.Join(f.t.TempDir(), "empty.sqlite")
		require.NoError(f.t, engine.CreateFile(vfs.OS, path, 4096, 0))
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		loser, _, finish := f.holdFirstManifest(func() (any, error) {
			return f.admin.ImportTenant(f.ctx, name, bytes.NewReader(content), int64(len(content)))
		})
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		f.requireCode(failure.TenantExists, finish())
		f.id = loser
		f.waitUntil(func() error {
			if !f.readManifest().IsTombstone() {
				return errors.New("the refused import has not expired")
			}
			return nil
		})
	})
}

func TestNewNameWithASuffixThatAStoreHidesIsRefused(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		for _, hidden := range []string{"app.versions", "app__XLDIR__"} {
			_, err := f.admin.CreateTenant(f.ctx, hidden, adminapi.CreateRequest{})
			f.requireCode(failure.InvalidRequest, err)
			_, err = f.admin.ForkTenant(f.ctx, name, hidden, chain.Point{})
			f.requireCode(failure.InvalidRequest, err)
			require.NoError(f.t, catalog.ValidateName(hidden), "an existing tenant stays reachable")
		}
	})
}

func TestRebuildOfAnEmptiedBucketRestoresEveryListing(t *testing.T) {
	runScenario(t, func(f *fixture) {
		var expected []chain.TenantID
		for range 2 {
			deleted, err := f.admin.CreateTenant(f.ctx, "deleted", adminapi.CreateRequest{})
			require.NoError(f.t, err)
			f.requireSuccess(f.admin.DeleteTenant(f.ctx, "deleted"))
			expected = append([]chain.TenantID{deleted.ID}, expected...)
		}
		f.createTenant(1)
		fork := f.createFork(name, "copy", "")
		time.Sleep(time.Minute)
		for _, key := range f.CloneStore().Keys() {
			f.damageObjects(emulator.DamageDelete, key)
		}
		time.Sleep(5 * time.Minute)

		entries, err := f.admin.FindTenants(f.ctx, "deleted", true)
		require.NoError(f.t, err)
		require.Len(f.t, entries, 2)
		require.Equal(f.t, expected, []chain.TenantID{entries[0].ID, entries[1].ID})
		forks, _, err := catalog.ListForks(f.ctx, f.CloneStore(), f.id, "", "", 10)
		require.NoError(f.t, err)
		require.Len(f.t, forks, 1)
		require.Equal(f.t, fork.ID, forks[0].Tenant)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, "deleted", chain.Point{}))
	})
}

func TestReusedNameIsReachableThroughEveryNodeDuringAStoreOutage(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		for _, machine := range f.Machines {
			f.requireRowCount(f.connect(machine), 1)
		}
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		for _, machine := range f.Machines {
			f.requireSuccess(f.connect(machine).GetStatusIncludingDeleted(f.ctx, name))
		}
		f.owner = f.Machines[1]
		f.admin = f.connect(f.owner)
		f.createTenant(2)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
		for _, machine := range f.Machines {
			f.requireRowCount(f.connect(machine), 2)
		}
		f.refuseUploads()
	})
}

func TestNameRolledBackToItsFormerTenantStillMeansTheNewest(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		rollBack := f.saveObjects(register.CopyKeys(catalog.NameKey(name))...)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.createTenant(3)
		rollBack()
		resolved, err := catalog.ResolveName(f.ctx, f.CloneStore(), name)
		require.NoError(f.t, err)
		require.Equal(f.t, f.id, resolved)
		_, err = f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)

		// A restart empties the cache of routes.
		for _, machine := range f.Machines {
			rollBack()
			f.killNode(machine)()
			f.requireRowCount(f.connect(machine), 3)
		}
	})
}

func TestInferredRecordOfAnAbortedCreationHidesNoFormerHolder(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 5 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.interruptCreationOfFormat3()
		holder, err := f.admin.DeleteTenant(f.ctx, name)
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		prefix := "names/" + name + "/former-"
		f.deleteObjectsIn(prefix) // The second release writes none.
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)

		for _, id := range []chain.TenantID{f.id, holder.ID} {
			deleted, err := catalog.ReadManifest(f.ctx, store, id)
			require.NoError(f.t, err)
			f.requireSuccess(catalog.RepairDeletedName(f.ctx, store, deleted.Manifest, false, func() (bool, error) { return true, nil }))
		}
		require.Contains(f.t, f.listKeysWithPrefix(prefix), prefix+holder.ID.String())

		require.NotEmpty(f.t, f.listKeysWithPrefix(prefix+f.id.String()))
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, "id:"+f.id.String(), adminapi.TenantSettings{Retention: "60s"}))
		require.Eventually(f.t, func() bool { return len(f.listKeysWithPrefix(prefix+f.id.String())) == 0 }, 10*time.Minute, time.Second)
	})
}

func TestNameWithoutItsHolderStaysTakenUntilThatIsStored(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.refuseUploads(catalog.HolderKey(name))
		created := f.createEmptyTenant(name)
		time.Sleep(time.Minute)
		f.deleteRegister(catalog.NameKey(name))
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
		f.refuseUploads()
		f.waitForCompletion(created.ID)
		require.Equal(f.t, created.ID, f.requireOneTenant())
	})
}

func TestImportWithoutItsHolderHasAnUnknownOutcome(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createEmptyTenant("source")
		var file bytes.Buffer
		f.requireSuccess(f.admin.ExportTenant(f.ctx, "source", &file))
		f.refuseUploads(catalog.HolderKey(name))
		_, err := f.admin.ImportTenant(f.ctx, name, &file, int64(file.Len()))
		f.requireCode(failure.OutcomeUnknown, err)
		f.refuseUploads()
		require.Nil(f.t, f.waitForStatus().DeletedAt)
	})
}

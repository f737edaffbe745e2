package lifecycle_test

import (
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestEveryRequestDuringTheReuseOfANameReachesTheNewTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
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
		createToken := func() string {
			request := adminapi.TokenRequest{Access: adminapi.AccessReadWrite}
			token, err := f.connect(f.FindMachine(created.Owner)).CreateToken(f.ctx, name, request)
			require.NoError(f.t, err)
			return token.Token
		}
		revoked, valid := createToken(), createToken()

		for label, wait := range map[string]func() error{
			"revocation": startCall(func() (any, error) {
				return owner.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{Token: revoked})
			}),
			"SQL": startCall(func() (any, error) { return owner.ExecuteSQL(f.ctx, name, "SELECT 1") }),
			"SQL with a new token": startCall(func() (any, error) {
				return f.NewClient(f.owner, valid).ExecuteSQL(f.ctx, name, "SELECT 1")
			}),
			"deletion": waitForDeletion,
		} {
			require.NoError(f.t, wait(), label)
		}
		_, err = f.NewClient(f.owner, revoked).ExecuteSQL(f.ctx, name, "SELECT 1")
		f.requireCode(failure.Unauthorized, err)
	})
}

func TestTenantWhoseNameWasReusedIsListedAndNamedInErrors(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		point := chain.AtTime(chain.Now())
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		created, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.NoError(f.t, err)
		requireBothListed := func() {
			tenants, err := f.admin.ListTenants(f.ctx, true)
			require.NoError(f.t, err)
			require.Len(f.t, tenants, 2)
			require.Equal(f.t, []any{created.ID, false, f.id, true},
				[]any{tenants[0].ID, tenants[0].NameReused, tenants[1].ID, tenants[1].NameReused})
		}
		requireBothListed()

		_, err = f.admin.ResolvePoint(f.ctx, name, point)
		f.requireCode(failure.PointExpired, err)
		require.ErrorContains(f.t, err, "id:"+f.id.String())
		_, err = f.admin.ForkTenant(f.ctx, name, "copy", point)
		require.ErrorContains(f.t, err, "id:"+f.id.String())
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		_, err = f.NewClient(f.owner, token.Token).ResolvePoint(f.ctx, name, point)
		require.NotContains(f.t, err.Error(), f.id.String(), "the earlier tenant may be another customer's")

		f.damageObjects(emulator.DamageDelete, "names/"+name+"/former-"+f.id.String())
		f.killNode(f.owner)()
		time.Sleep(5 * time.Second)
		requireBothListed()
	})
}

func TestRefusedCreationIsNotListedAfterItsNameIsReused(t *testing.T) {
	runScenario(t, func(f *fixture) {
		var loser *cluster.Machine
		var blockedKey atomic.Pointer[string]
		blocked, released := make(chan struct{}), make(chan struct{})
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if method != http.MethodPut || !strings.HasSuffix(key, "/manifest.0") {
				return
			}
			if blockedKey.CompareAndSwap(nil, &key) {
				loser = machine
				close(blocked)
			}
			if *blockedKey.Load() == key {
				<-released
			}
		})))
		create := func() (any, error) { return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}) }
		waitForLoser := startCall(create)
		<-blocked
		f.requireSuccess(create())
		close(released)
		f.requireCode(failure.TenantExists, waitForLoser())
		time.Sleep(2 * time.Second)

		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(create())
		f.killNode(loser)()
		time.Sleep(10 * time.Second)
		tenants, err := f.admin.ListTenants(f.ctx, true)
		require.NoError(f.t, err)
		require.Len(f.t, tenants, 2)
	})
}

// interruptCreation crashes a node between a creation's manifest and its name, which a second creation takes. It sets f.id to the first.
func (f *fixture) interruptCreation() {
	blocked, released := make(chan *cluster.Machine), make(chan struct{})
	var blockedKey atomic.Pointer[string]
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		if method == http.MethodPut && strings.HasSuffix(key, "/manifest.1") && blockedKey.CompareAndSwap(nil, &key) {
			blocked <- machine
		}
		if first := blockedKey.Load(); first != nil && *first == key {
			<-released
		}
	})))
	create := func() (any, error) { return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}) }
	waitForLoser := startCall(create)
	loser := <-blocked
	f.requireSuccess(create())
	unblockStore := loser.BlockStore()
	close(released)
	restart := f.killNode(loser)
	unblockStore()
	require.Error(f.t, waitForLoser())
	restart()
	time.Sleep(10 * time.Second)
	require.NoError(f.t, f.id.UnmarshalText([]byte(path.Base(path.Dir(*blockedKey.Load())))))
}

func (f *fixture) countTenantsAfterNameReuse() int {
	f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
	return len(f.listTenantsAfterRestarts())
}

func (f *fixture) listTenantsAfterRestarts() []adminapi.TenantEntry {
	for _, machine := range f.Machines {
		f.killNode(machine)()
		time.Sleep(10 * time.Second)
	}
	tenants, err := f.admin.ListTenants(f.ctx, true)
	require.NoError(f.t, err)
	return tenants
}

func TestInterruptedCreationIsNotListedAfterItsNameIsReused(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.interruptCreation()
		require.Equal(f.t, 2, f.countTenantsAfterNameReuse())
	})
}

func (f *fixture) interruptCreationOfFormat3() {
	f.interruptCreation()
	require.True(f.t, f.readManifest().IsCreationAborted)
	f.clearNameFieldsOfFormat4(f.id)
}

// clearNameFieldsOfFormat4 rewrites the manifest of id, while its owner is down, without the fields that format 3 lacks.
func (f *fixture) clearNameFieldsOfFormat4(id chain.TenantID) {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	current, err := catalog.ReadManifest(f.ctx, store, id)
	require.NoError(f.t, err)
	restart := f.killNode(f.FindMachine(current.Manifest.Owner.Stream.Node))
	verified, err := catalog.ReadVerified(f.ctx, store, id)
	require.NoError(f.t, err)
	next := verified.Manifest.Clone()
	next.IsCreationAborted, next.HasHeldName = false, false
	f.requireSuccess(catalog.SwapManifest(f.ctx, store, verified, next))
	restart()
	time.Sleep(10 * time.Second)
}

func TestInterruptedCreationOfFormat3IsNotListedAfterItsNameIsReused(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.interruptCreationOfFormat3()
		require.Equal(f.t, 2, f.countTenantsAfterNameReuse())
	})
}

// listAfterLossOfFormerRecords reuses the name, and loses the record of its holder, as that holder's expiry does.
func (f *fixture) listAfterLossOfFormerRecords(isFormat3 bool) map[chain.TenantID]adminapi.TenantEntry {
	holder, err := f.admin.DeleteTenant(f.ctx, name)
	require.NoError(f.t, err)
	if isFormat3 {
		f.clearNameFieldsOfFormat4(holder.ID)
	}
	f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
	f.deleteObjectsIn("names/" + name + "/former-")
	entries := map[chain.TenantID]adminapi.TenantEntry{}
	for _, tenant := range f.listTenantsAfterRestarts() {
		entries[tenant.ID] = tenant
	}
	return entries
}

func TestFormerHolderWithoutACommitIsListedAfterTheLossOfItsRecord(t *testing.T) {
	for label, isFormat3 := range map[string]bool{"format 3": true, "format 4": false} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				holder, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
				require.NoError(f.t, err)
				entry := f.listAfterLossOfFormerRecords(isFormat3)[holder.ID]
				require.True(f.t, entry.NameReused)
				require.Equal(f.t, isFormat3, entry.NameUnconfirmed)
			})
		})
	}
}

func TestInterruptedCreationOfFormat3IsUnconfirmedWithoutARecordOfItsRival(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.interruptCreationOfFormat3()
		f.applyRetentions("1min") // No owner rewrites the record of this rival.
		require.True(f.t, f.listAfterLossOfFormerRecords(true)[f.id].NameUnconfirmed)
	})
}

func TestRetentionOfATenantWhoseNameWasReusedIsSetByID(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		address, settings := "id:"+f.id.String(), adminapi.TenantSettings{
			Retention: "168h0m0s", DoubleQuotedStrings: new(true), MaxSizeBytes: new(int64(0)), BlockWrites: new(false), DeleteProtection: new(false),
		}
		for _, machine := range f.Machines {
			status, err := f.connect(machine).UpdateSettings(f.ctx, address, settings)
			require.NoError(f.t, err)
			require.Equal(f.t, []any{f.id, settings}, []any{status.ID, status.Settings})
		}
		former := f.owner
		f.killNode(former)
		f.useOtherNode(former)
		f.waitUntil(func() error {
			status, err := f.admin.GetStatusIncludingDeleted(f.ctx, address)
			if err == nil {
				require.Equal(f.t, settings, status.Settings)
			}
			return err
		})
		require.Equal(f.t, "720h0m0s", f.waitForStatus().Settings.Retention)

		_, err := f.admin.UpdateSettings(f.ctx, "id:"+chain.NewTenantID().String(), settings)
		f.requireCode(failure.TenantNotFound, err)
		_, err = f.admin.RestoreTenant(f.ctx, address, chain.Point{})
		f.requireCode(failure.InvalidRequest, err)
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		_, err = f.NewClient(f.Machines[3], token.Token).GetStatus(f.ctx, address)
		f.requireCode(failure.Forbidden, err)
	})
}

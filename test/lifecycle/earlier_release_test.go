package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// removePendingName makes the manifest what an earlier release, which has no such field, would have written.
func (f *fixture) removePendingName() {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	current, err := catalog.HealManifest(f.ctx, store, f.id)
	require.NoError(f.t, err)
	require.NotNil(f.t, current.Manifest.PendingName)
	next := current.Manifest.Clone()
	next.PendingName = nil
	f.requireSuccess(catalog.SwapManifest(f.ctx, store, current, next))
}

func TestClaimFencesTheNameOfAnUndeletionThatAnEarlierReleaseLeftUnfinished(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		finishCreation := f.createHeldTenant()
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if machine == f.owner && method == "PUT" && key == catalog.ManifestKey(f.id)+".1" && !f.readManifest().IsDeleted() {
				f.takeDown(machine)
			}
		})))
		_, err := f.connect(f.owner).RestoreTenant(f.ctx, name, chain.Point{})
		f.requireCode(failure.OutcomeUnknown, err)
		f.removePendingName()
		claimer := f.waitForFailover(f.owner)
		time.Sleep(2 * time.Second)

		err = finishCreation()
		f.requireRowCount(f.connect(claimer), 3)
		f.requireCode(failure.TenantExists, err)
	})
}

func TestInterruptedCreationDoesNotTakeTheNameOfALaterTenantThatWasDeleted(t *testing.T) {
	for _, release := range []string{"earlier", "current"} {
		t.Run(release, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				var bringBack func()
				f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
					if id, isManifest := strings.CutSuffix(key, "/manifest.1"); isManifest && method == "PUT" && bringBack == nil {
						require.NoError(f.t, f.id.UnmarshalText([]byte(strings.TrimPrefix(id, "tenants/"))))
						f.owner, bringBack = machine, f.takeDown(machine)
					}
				})))
				_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
				f.requireCode(failure.OutcomeUnknown, err)
				if release == "earlier" {
					f.removePendingName()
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
				bringBack()
				time.Sleep(2 * time.Minute) // The first tenant's name is audited.

				require.Equal(f.t, retried.ID, f.requireOneTenant())
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
				f.requireRowCount(f.admin, 0)
			})
		})
	}
}

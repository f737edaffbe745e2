package mirror_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// recoverWithOutdatedKeys copies the source again except for the keys with prefix, and serves that copy.
func (f *fixture) recoverWithOutdatedKeys(prefix string, beforeRecovery func()) {
	require.NoError(f.t, f.Nodes[0].Stop())
	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), func(key string) bool { return strings.HasPrefix(key, prefix) }))
	beforeRecovery()
	f.recoverTarget()
	f.startRecoveredCluster(1, nil)
}

// clearHeldName gives the target the manifest that a deletion before format 4 has left.
func (f *fixture) clearHeldName(id chain.TenantID) {
	current, err := catalog.ReadVerifiedForSwap(f.t.Context(), f.openTarget(), id)
	require.NoError(f.t, err)
	next := current.Manifest.Clone()
	next.HasHeldName = false
	f.requireSuccess(catalog.SwapManifest(f.t.Context(), f.openTarget(), current, next))
}

// createDeletedFork returns a deleted tenant of that name, which has data but no commit of its own.
func (f *fixture) createDeletedFork(name string) chain.TenantID {
	id := f.forkTenant("source", name, "")
	f.requireSuccess(f.admin.DeleteTenant(f.t.Context(), name))
	return id
}

// startWithDeletedTenant has the live tenant "source" and a deleted tenant "shop" that has committed.
func startWithDeletedTenant(t *testing.T) *fixture {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("source")
	f.createTenant("shop")
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	return f
}

func (f *fixture) resolveTargetName(name string) chain.TenantID {
	id, err := catalog.ResolveName(f.t.Context(), f.openTarget(), name)
	require.NoError(f.t, err)
	return id
}

func (f *fixture) listTargetTenantIDs() (ids []chain.TenantID) {
	listed, _, err := catalog.ListTenants(f.t.Context(), f.openTarget(), "", 10, true)
	require.NoError(f.t, err)
	for _, tenant := range listed {
		ids = append(ids, tenant.Manifest.Tenant)
	}
	return ids
}

func TestRecoveryKeepsTheNameOfAFormat3TenantWithoutACommit(t *testing.T) {
	f := startWithDeletedTenant(t)
	newest := f.createDeletedFork("shop")
	require.NoError(t, f.Nodes[0].Stop())
	f.copyObjects(f.listSourceKeys())
	f.clearHeldName(newest)
	f.recoverTarget()

	require.Equal(t, newest, f.resolveTargetName("shop"))
	require.Len(t, f.listTargetTenantIDs(), 3)
}

func TestRecoveryListsAFormat3TenantWithoutACommitWhoseBindingIsOutdated(t *testing.T) {
	f := startWithDeletedTenant(t)
	former := f.createDeletedFork("shop")
	f.copyObjects(f.listSourceKeys())
	newest := f.createTenant("shop")
	require.NoError(t, f.Nodes[0].Stop())
	f.copyObjectsExcept("name")
	f.clearHeldName(former)
	f.recoverTarget()

	require.Equal(t, newest, f.resolveTargetName("shop"))
	require.Contains(t, f.listTargetTenantIDs(), former)
}

func TestRecoveryAsksWhetherAFormat3TenantWithoutACommitOrABindingHeldItsName(t *testing.T) {
	for label, testCase := range map[string]struct {
		name        string
		hasHeldName bool
	}{
		"reused name":      {"shop", true},
		"new name":         {"blog", true},
		"aborted creation": {"shop", false},
	} {
		t.Run(label, func(t *testing.T) {
			f := startWithDeletedTenant(t)
			f.copyObjects(f.listSourceKeys())
			former, newest := f.resolveTargetName("shop"), f.createDeletedFork(testCase.name)
			require.NoError(t, f.Nodes[0].Stop())
			f.copyObjectsExcept("name")
			f.clearHeldName(newest)
			recoverWith := func(decisions ...recovery.NameDecision) error {
				_, err := recovery.Recover(t.Context(), f.openTarget(), "s3://recovered", decisions...)
				return err
			}

			err := recoverWith()
			require.Equal(t, failure.Conflict, failure.CodeOf(err), "%v", err)
			require.ErrorContains(t, err, newest.String())
			decision := recovery.NameDecision{Tenant: newest, HasHeldName: testCase.hasHeldName}
			require.ErrorContains(t, recoverWith(decision, recovery.NameDecision{Tenant: former}), "already known")
			require.ErrorContains(t, recoverWith(decision, recovery.NameDecision{Tenant: chain.NewTenantID()}), "no tenant with the id")
			require.NoError(t, recoverWith(decision))

			if testCase.hasHeldName {
				require.Equal(t, newest, f.resolveTargetName(testCase.name))
				require.Len(t, f.listTargetTenantIDs(), 3)
			} else {
				require.Equal(t, former, f.resolveTargetName(testCase.name))
				require.NotContains(t, f.listTargetTenantIDs(), newest)
			}
		})
	}
}

func TestCopyWithOutdatedNamesUndeletesTheNewestTenantOfAName(t *testing.T) {
	t.Parallel()
	for label, testCase := range map[string]struct {
		outdatedPrefix string
		isFormat3      bool
	}{
		"binding and holder": {outdatedPrefix: "name"},
		"binding":            {outdatedPrefix: "names/"},
		"format 3":           {outdatedPrefix: "name", isFormat3: true},
	} {
		t.Run(label, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{NodeCount: 1})
			f.createTenant("shop")
			f.copyObjects(f.listSourceKeys())
			f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
			newest := f.createTenant("shop")
			f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
			f.recoverWithOutdatedKeys(testCase.outdatedPrefix, func() {
				if testCase.isFormat3 {
					f.clearHeldName(newest)
				}
			})

			listed, _, err := catalog.ListTenants(t.Context(), f.openTarget(), "", 10, true)
			require.NoError(t, err)
			require.Len(t, listed, 2)
			require.Equal(t, newest, listed[0].Manifest.Tenant)
			var restored adminapi.RestoreResult
			f.waitUntil(func() (err error) {
				restored, err = f.admin.RestoreTenant(t.Context(), "shop", chain.Point{})
				return err
			})
			require.Equal(t, newest, restored.ID)
		})
	}
}

func TestCopyWithAnOutdatedMarkerListsAnUndeletedTenant(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	require.NoError(t, catalog.UpdateNameMarker(t.Context(), f.openSource(), "shop"))
	f.copyObjects(f.listSourceKeys())
	f.requireSuccess(f.admin.RestoreTenant(t.Context(), "shop", chain.Point{}))
	f.recoverWithOutdatedKeys("name", func() {})

	tenants, err := f.admin.ListTenants(t.Context(), false)
	require.NoError(t, err)
	require.Len(t, tenants, 1)
}

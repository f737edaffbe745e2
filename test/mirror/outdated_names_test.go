package mirror_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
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
					current, err := catalog.ReadVerifiedForSwap(t.Context(), f.openTarget(), newest)
					require.NoError(t, err)
					next := current.Manifest.Clone()
					next.HasHeldName = false
					f.requireSuccess(catalog.SwapManifest(t.Context(), f.openTarget(), current, next))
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

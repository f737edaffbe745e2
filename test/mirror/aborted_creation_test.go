package mirror_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func (f *fixture) editSourceManifest(id chain.TenantID, edit func(*manifest.Manifest)) {
	current, err := catalog.ReadVerifiedForSwap(f.t.Context(), f.openSource(), id)
	require.NoError(f.t, err)
	next := current.Manifest.Clone()
	edit(next)
	f.requireSuccess(catalog.SwapManifest(f.t.Context(), f.openSource(), current, next))
}

// A deletion reaches the mirror ahead of the tenant's data, and must bring the record that the creation has failed.
func TestFailedCreationWhoseDeletionAloneIsMirroredTakesNoName(t *testing.T) {
	for name, recordFailure := range map[string]func(*manifest.Manifest){
		"aborted": func(m *manifest.Manifest) { m.IsCreationAborted = true },
		"refused": func(m *manifest.Manifest) {
			m.Retention = manifest.Retention{Period: catalog.RefusedCreationRetention, IsExplicit: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithDeletedTenant(t)
			failed, err := f.admin.CreateTenant(t.Context(), "other", adminapi.CreateRequest{})
			require.NoError(t, err)
			f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "other"))
			require.NoError(t, f.Nodes[0].Kill())
			holder, err := catalog.ResolveName(t.Context(), f.openSource(), "shop")
			require.NoError(t, err)
			f.editSourceManifest(failed.ID, func(m *manifest.Manifest) { m.Name, m.PendingName = "shop", &manifest.PendingName{} })
			f.mirrorOnce()
			f.editSourceManifest(failed.ID, func(m *manifest.Manifest) {
				recordFailure(m)
				m.DeletedAt, m.PendingName = chain.Now(), nil
				for index := range m.Generations {
					m.Generations[index].Snapshot = nil // The mirror then keeps the former state.
				}
			})
			report, _ := f.tryMirrorOnce()
			require.Contains(t, fmt.Sprint(report), "no snapshot precedes")

			f.recoverTarget()
			require.Equal(t, holder, f.resolveTargetName("shop"))
		})
	}
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// purgeBeforeLateUploads writes the tenant's objects again after its purge, as a store does that applies timed-out writes late.
func (f *purgeFixture) purgeBeforeLateUploads() {
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	objects := map[string][]byte{}
	for _, key := range f.findResidue() {
		object, err := f.CloneStore().Get(f.ctx, key)
		require.NoError(f.t, err)
		objects[key] = object.Data
	}
	f.deleteTenant()
	f.requireSuccess(f.admin.PurgeTenant(f.ctx, name, confirmedPurge))
	require.Empty(f.t, f.findResidue())
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	for key, data := range objects {
		_, err := store.Put(f.ctx, key, data, objectstore.PutOptions{})
		require.NoError(f.t, err)
	}
	requireAnyPart(f.t, f.findResidue(), "/packs/", "/snapshots/")
}

func TestRepeatedPurgeErasesLateUploads(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		f.purgeBeforeLateUploads()
		f.requireCompletePurge(name, confirmedPurge)
	})
}

func TestLateUploadsOfAPurgedTenantAreErasedWithoutARepetition(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 10 * time.Minute
	runWithNeighbours(t, settings, func(f *purgeFixture) {
		f.purgeBeforeLateUploads()
		time.Sleep(settings.GCGrace + time.Hour)
		require.Empty(t, f.findResidue())
	})
}

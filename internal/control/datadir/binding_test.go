package datadir

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func openBinding(t *testing.T, files vfs.FS, settings config.Config) *Binding {
	lock, err := Prepare(files, settings)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	binding, err := LoadBinding(files, settings)
	require.NoError(t, err)
	return binding
}

func TestDelayedSaveLowersNoMarkAndForgetsNoPeer(t *testing.T) {
	settings := config.Config{NodeID: "node", DataDir: t.TempDir()}
	binding := openBinding(t, vfs.OS, settings)
	for mark, peerNode := range []string{"first", "second"} {
		position := StreamPosition{Number: 1, Epoch: 1, StoredMark: uint64(9 - mark)}
		require.NoError(t, binding.Save(State{NodeID: "node", Stream: position, PeerNodes: []string{peerNode}}))
	}
	state := openBinding(t, vfs.OS, settings).GetState()
	require.Equal(t, uint64(9), state.Stream.StoredMark)
	require.Equal(t, []string{"first", "second"}, state.PeerNodes)
}

func TestBindingRefusesAStoreWithoutItsStream(t *testing.T) {
	binding := openBinding(t, vfs.OS, config.Config{NodeID: "node", DataDir: t.TempDir()})
	require.NoError(t, binding.CheckStore(t.Context(), memstore.New(), cluster.Record{}))
	require.NoError(t, binding.Save(State{NodeID: "node", Stream: StreamPosition{Number: 1, Epoch: 1}}))
	require.ErrorIs(t, binding.CheckStore(t.Context(), memstore.New(), cluster.Record{}), ErrWrongStore)
}

type fakeSource struct{ all, changed tenant.ManifestVersions }

func (s *fakeSource) ListManifestVersions() tenant.ManifestVersions { return maps.Clone(s.all) }

func (s *fakeSource) TakeChangedVersions() tenant.ManifestVersions {
	changed := s.changed
	s.changed = tenant.ManifestVersions{}
	return changed
}

func (s *fakeSource) setRevision(id chain.TenantID, revision uint64) {
	version := manifest.Version{Revision: revision}
	if s.all[id], s.changed[id] = version, version; revision == 0 {
		delete(s.all, id)
	}
}

// versionFixture is a binding that has saved the versions of its tenants.
type versionFixture struct {
	*fakeSource
	t        *testing.T
	settings config.Config
	binding  *Binding
	ids      []chain.TenantID
}

func newVersionFixture(t *testing.T, tenantCount int) *versionFixture {
	f := &versionFixture{t: t, settings: config.Config{NodeID: "node", DataDir: t.TempDir()}}
	f.fakeSource = &fakeSource{all: tenant.ManifestVersions{}, changed: tenant.ManifestVersions{}}
	f.binding = openBinding(t, vfs.OS, f.settings)
	f.binding.SetVersionSource(f.fakeSource)
	for index := range tenantCount {
		f.ids = append(f.ids, chain.NewTenantID())
		f.setRevision(f.ids[index], 1)
	}
	require.NoError(t, f.saveOpenStream())
	return f
}

func (f *versionFixture) saveOpenStream() error {
	return f.binding.Save(State{NodeID: "node", Stream: StreamPosition{IsOpen: true}})
}

func (f *versionFixture) getPath(name string) string { return filepath.Join(f.settings.DataDir, name) }

func (f *versionFixture) readFile(name string) []byte {
	content, err := os.ReadFile(f.getPath(name))
	require.NoError(f.t, err)
	return content
}

func (f *versionFixture) loadVersions() tenant.ManifestVersions {
	return openBinding(f.t, vfs.OS, f.settings).ListManifestVersions()
}

func TestChangeOfOneVersionAppendsOneEntry(t *testing.T) {
	f := newVersionFixture(t, 2500)
	before := f.readFile(VersionFileName)
	f.setRevision(f.ids[0], 2)
	f.setRevision(f.ids[1], 1)
	require.NoError(t, f.saveOpenStream())
	require.NoError(t, f.saveOpenStream())
	appended, isAppended := bytes.CutPrefix(f.readFile(VersionFileName), before)
	require.True(t, isAppended)
	require.Equal(t, 1, bytes.Count(appended, []byte("revision")))
	require.NotContains(t, string(f.readFile(BindingFileName)), "revision")
	require.Equal(t, f.all, f.loadVersions())
}

func TestVersionLogStaysBoundedUnderChurn(t *testing.T) {
	f := newVersionFixture(t, 100)
	for range 50 {
		for index, id := range f.ids {
			f.ids[index] = chain.NewTenantID()
			f.setRevision(id, 0)
			f.setRevision(f.ids[index], 1)
		}
		require.NoError(t, f.saveOpenStream())
		require.LessOrEqual(t, bytes.Count(f.readFile(VersionFileName), []byte("revision")), 100+minRewriteCount)
		require.Equal(t, f.all, f.loadVersions())
	}
}

func TestTornAppendLosesOnlyItsOwnVersions(t *testing.T) {
	f := newVersionFixture(t, 3)
	saved, savedSize := maps.Clone(f.all), len(f.readFile(VersionFileName))
	f.setRevision(f.ids[0], 25)
	require.NoError(t, f.saveOpenStream())
	content := f.readFile(VersionFileName)
	for size := savedSize; size < len(content)-1; size++ {
		require.NoError(t, os.WriteFile(f.getPath(VersionFileName), content[:size], 0o600))
		require.Equal(t, saved, f.loadVersions())
	}
}

func TestSaveAfterAFailedAppendWritesItsVersions(t *testing.T) {
	f := newVersionFixture(t, 3)
	require.NoError(t, os.Remove(f.getPath(VersionFileName)))
	f.setRevision(f.ids[0], 2)
	require.Error(t, f.saveOpenStream())
	require.NoError(t, f.saveOpenStream())
	require.Equal(t, f.all, f.loadVersions())
}

func TestCleanStopLeavesTheVersionsToAnEarlierRelease(t *testing.T) {
	f := newVersionFixture(t, 3)
	require.NoError(t, f.binding.Save(State{NodeID: "node"}))
	state, err := DecodeState(f.readFile(BindingFileName))
	require.NoError(t, err)
	require.Equal(t, f.all, state.Manifests)

	state.Manifests[f.ids[0]] = manifest.Version{Revision: 9}
	content, err := EncodeState(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.getPath(BindingFileName), content, 0o600))
	require.Equal(t, state.Manifests, f.loadVersions())
}

func TestRemovalOfTheBindingForgetsTheVersions(t *testing.T) {
	f := newVersionFixture(t, 3)
	require.NoError(t, os.Remove(f.getPath(BindingFileName)))
	f.binding = openBinding(t, vfs.OS, f.settings)
	require.Empty(t, f.binding.ListManifestVersions())
	require.NoError(t, f.saveOpenStream())
	require.Empty(t, f.loadVersions())
}

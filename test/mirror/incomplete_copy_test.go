package mirror_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func (f *fixture) readSourceManifest(id chain.TenantID) *manifest.Manifest {
	stored, err := catalog.ReadManifest(f.t.Context(), f.openSource(), id)
	require.NoError(f.t, err)
	return stored.Manifest
}

func (f *fixture) editTargetManifest(id chain.TenantID, edit func(*manifest.Manifest)) {
	f.editManifest(f.openTarget(), id, edit)
}

func (f *fixture) editManifest(store objectstore.Store, id chain.TenantID, edit func(*manifest.Manifest)) {
	value, err := register.Read(f.t.Context(), store, catalog.ManifestKey(id))
	require.NoError(f.t, err)
	m, err := manifest.Decode(value.Data)
	require.NoError(f.t, err)
	edit(m)
	data, err := manifest.Encode(m)
	require.NoError(f.t, err)
	f.requireSuccess(register.Overwrite(f.t.Context(), store, catalog.ManifestKey(id), value, 0, data))
}

// importTenant makes a tenant with the table items, whose first snapshot has an object and cannot be regenerated.
func (f *fixture) importTenant(name string) chain.TenantID {
	f.createTenant(name + "-template")
	var file bytes.Buffer
	f.requireSuccess(f.admin.ExportTenant(f.t.Context(), name+"-template", &file))
	imported, err := f.admin.ImportTenant(f.t.Context(), name, &file, int64(file.Len()))
	require.NoError(f.t, err)
	f.requireSuccess(f.recordState(name))
	return imported.ID
}

// writeNextArchive adds generations until the owner has written an archive, and returns the manifest with it.
func (f *fixture) writeNextArchive(name string, id chain.TenantID) *manifest.Manifest {
	previous := f.readSourceManifest(id).Archives
	for {
		f.insertRows(name, 2)
		f.requireSuccess(f.admin.SnapshotTenant(f.t.Context(), name))
		f.compactTenants(name)
		if current := f.readSourceManifest(id); !slices.Equal(current.Archives, previous) {
			return current
		}
	}
}

// copyObjectsExcept omits the keys that start with one of prefixes.
func (f *fixture) copyObjectsExcept(prefixes ...string) {
	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), func(key string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}))
}

func getArchiveKeyPrefix(m *manifest.Manifest) string {
	return strings.TrimSuffix(m.Archives[len(m.Archives)-1].Copies[0].Key, "0")
}

// requireReportedLosses checks that exactly the ranges that the report lists do not restore.
func (f *fixture) requireReportedLosses(tenant recovery.TenantReport) {
	f.t.Helper()
	for _, recorded := range f.histories[tenant.ID] {
		isLost := recorded.Txid > tenant.LastTxid
		for _, lost := range tenant.Lost {
			isLost = isLost || lost.FromTxid <= recorded.Txid && recorded.Txid <= lost.ToTxid
		}
		if isLost {
			_, err := f.restoreFrom(f.target, formatID(tenant.ID), selectTxid(recorded)...)
			requireCode(f.t, failure.ObjectMissing, err)
		} else {
			f.requireRestore(recorded, formatID(tenant.ID), selectTxid(recorded)...)
		}
	}
}

func TestCopyWithoutTheLatestVersionOfAnArchiveUsesTheEarlierOne(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	earlier := f.writeNextArchive("shop", id).Archives[0]
	current := f.writeNextArchive("shop", id)
	last := f.insertRows("shop", 1)
	f.compactTenants("shop")
	f.copyObjectsExcept(getArchiveKeyPrefix(current), "streams/")
	f.destroyCluster()

	tenant := findTenant(f.recoverIncompleteTarget(), id)
	require.Len(t, tenant.Lost, 1)
	assert.Equal(t, earlier.Last.Txid+1, tenant.Lost[0].FromTxid)
	f.requireReportedLosses(tenant)
	f.startRecoveredCluster(1, nil)
	f.requireContinuation(tenant, last)
	assert.Equal(t, tenant, findTenant(f.recoverTarget(), id))
}

func TestCopyWithoutAnArchiveUsesTheGenerationsOfAnEarlierManifest(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	last := f.insertRows("shop", 2)
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
	f.compactTenants("shop")
	f.copyObjectsExcept("streams/")
	f.writeNextArchive("shop", id)
	f.copyObjects(register.CopyKeys(catalog.ManifestKey(id))[1:])
	f.destroyCluster()

	tenant := findTenant(f.recoverIncompleteTarget(), id)
	require.Equal(t, last.Txid, tenant.LastTxid)
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(tenant)
}

func TestCopyWithoutAnArchiveOrItsObjectsHasATrueReport(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	withoutArchive, withoutBase, withoutSegment := f.importTenant("archive"), f.importTenant("base"), f.createTenant("segment")
	f.insertRows("archive", 1)
	fork := f.forkTenant("archive", "preview", "1h")
	firstSnapshot := layout.Snapshot.FormatKey(withoutArchive, f.readSourceManifest(withoutArchive).Generations[0].ID)
	omitted := []string{"streams/", firstSnapshot, getArchiveKeyPrefix(f.writeNextArchive("archive", withoutArchive))}
	current := f.writeNextArchive("base", withoutBase)
	omitted = append(omitted, getArchiveKeyPrefix(current), layout.Snapshot.FormatKey(withoutBase))
	archived, err := catalog.ReadArchive(t.Context(), f.openSource(), f.writeNextArchive("segment", withoutSegment).Archives[0])
	require.NoError(t, err)
	f.copyObjectsExcept(append(omitted, layout.Segment.FormatKey(withoutSegment))...)
	f.destroyCluster()

	report := f.recoverIncompleteTarget()
	assert.Equal(t, recovery.StateDamaged, findTenant(report, withoutBase).State)
	assert.Equal(t, recovery.StateDamaged, findTenant(report, fork).State)
	assert.GreaterOrEqual(t, len(findTenant(report, withoutSegment).Lost), len(archived))
	f.startRecoveredCluster(1, nil)
	for _, id := range []chain.TenantID{withoutArchive, withoutSegment} {
		f.requireReportedLosses(findTenant(report, id))
		f.requireContinuation(findTenant(report, id), f.histories[id][len(f.histories[id])-1])
	}
	assert.Equal(t, report.Tenants, f.recoverTarget().Tenants)
}

func TestRecoveryKeepsALiveTenantWhoseNameHadAHolderWithALaterClock(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	former := f.createTenant("shop")
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	live := f.createTenant("shop")
	f.mirrorOnce()
	f.destroyCluster()
	f.editTargetManifest(former, func(m *manifest.Manifest) {
		m.CreatedAt, m.DeletedAt = m.CreatedAt.Add(time.Minute), m.DeletedAt.Add(time.Minute)
	})

	report := f.recoverTarget()
	require.Equal(t, recovery.StateLive, findTenant(report, live).State)
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(findTenant(report, live))
}

func TestRecoveredClusterHasTheArchivedHistoryThatOnlyTheSourceHadLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	withoutArchive, withoutSegments := f.createTenant("archive"), f.createTenant("segments")
	f.writeNextArchive("archive", withoutArchive)
	f.writeNextArchive("segments", withoutSegments)
	f.mirrorOnce()
	require.NoError(t, f.openSource().Delete(t.Context(), slices.DeleteFunc(f.listSourceKeys(), func(key string) bool {
		return !strings.HasPrefix(key, catalog.ArchivePrefix(withoutArchive)) && !strings.HasPrefix(key, layout.Segment.FormatKey(withoutSegments))
	})...))
	for _, name := range []string{"archive", "segments"} {
		f.requireSuccess(f.admin.VerifyTenant(t.Context(), name))
	}
	require.NotEmpty(t, f.readSourceManifest(withoutArchive).Lost)
	f.mirrorOnce()
	f.destroyCluster()

	report := f.recoverTarget()
	f.startRecoveredCluster(1, nil)
	for _, tenant := range report.Tenants {
		assert.Empty(t, tenant.Lost, tenant.Name)
		f.requireExactPrefix(tenant)
	}
}

func TestRecoveredForkHasTheSharedHistoryThatOnlyTheSourceHadLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	source := f.createTenant("shop")
	f.insertRows("shop", 1)
	f.compactTenants("shop")
	fork := f.forkTenant("shop", "preview", "1h")
	f.insertRows("preview", 2)
	f.compactTenants("preview")
	f.mirrorOnce()
	// The owner of the fork writes this mark after the source bucket has been emptied.
	mark := manifest.Damage{
		Key: f.readSourceManifest(source).Generations[0].Segments[0].Objects[0].Key, Kind: manifest.KindSnapshot,
		Code: failure.ObjectMissing, Generation: f.readSourceManifest(fork).Generations[0].ID,
	}
	f.destroyCluster()
	f.editTargetManifest(fork, func(m *manifest.Manifest) { m.Damaged = append(m.Damaged, mark) })

	tenant := findTenant(f.recoverTarget(), fork)
	f.startRecoveredCluster(1, nil)
	lost := f.readSourceManifest(fork).Lost
	require.Len(t, lost, 1)
	require.Equal(t, tenant.LastTxid+1, lost[0].FromTxid)
	f.requireReportedLosses(tenant)
	f.requireExactPrefix(tenant)
}

func TestCopyWithoutAnyVersionOfAnArchiveOrItsFirstSnapshotLosesOnlyTheArchivedRange(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.importTenant("shop")
	firstSnapshot := layout.Snapshot.FormatKey(id, f.readSourceManifest(id).Generations[0].ID)
	archive := f.writeNextArchive("shop", id).Archives[0]
	f.requireSuccess(f.admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(archive.Last.Txid-1)))
	last := f.insertRows("shop", 1)
	f.compactTenants("shop")
	f.copyObjectsExcept("streams/", catalog.ArchivePrefix(id), firstSnapshot)
	f.destroyCluster()

	tenant := findTenant(f.recoverAcceptingLoss(), id)
	require.Len(t, tenant.Lost, 1)
	assert.LessOrEqual(t, tenant.Lost[0].ToTxid, archive.Last.Txid)
	f.startRecoveredCluster(1, nil)
	f.requireReportedLosses(tenant)
	f.requireContinuation(tenant, last)
}

func TestCopyWithOnlyTheObjectsOfAMissingArchiveContinuesFromThose(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.importTenant("shop")
	last := f.insertRows("shop", 3)
	f.compactTenants("shop")
	keys := slices.DeleteFunc(f.listSourceKeys(), func(key string) bool { return strings.HasPrefix(key, "streams/") })
	f.writeNextArchive("shop", id)
	f.copyObjects(slices.DeleteFunc(keys, layout.ManifestWitness.Matches))
	f.destroyCluster()

	tenant := findTenant(f.recoverIncompleteTarget(), id)
	require.Equal(t, recovery.StateLive, tenant.State)
	require.Equal(t, last.Txid, tenant.LastTxid)
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(tenant)
}

func TestCopyWithoutAnyVersionOfAnArchiveRebuildsItFromTheListing(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.writeNextArchive("shop", id)
	last := f.insertRows("shop", 1)
	f.compactTenants("shop")
	omitted := []string{"streams/", catalog.ArchivePrefix(id)}
	for _, generation := range f.readSourceManifest(id).Generations {
		omitted = append(omitted, layout.Snapshot.FormatKey(id, generation.ID))
	}
	f.copyObjectsExcept(omitted...)
	f.destroyCluster()

	tenant := findTenant(f.recoverTarget(), id)
	require.Empty(t, tenant.Lost)
	f.startRecoveredCluster(1, nil)
	f.requireReportedLosses(tenant)
	f.requireContinuation(tenant, last)
}

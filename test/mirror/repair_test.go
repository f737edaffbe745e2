package mirror_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func (f *fixture) tryRepair(arguments ...string) (report mirror.RepairReport, err error) {
	arguments = append([]string{"store", "repair", "--from", f.target.URL}, arguments...)
	err = runCommand(f.newCommand(f.Info.Store, arguments...), &report)
	return report, err
}

// listDataKeys returns the sorted keys of the immutable objects of tenants.
func (image bucketImage) listDataKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(image)), func(key string) bool {
		return !strings.HasPrefix(key, "tenants/") || layout.Manifest.Matches(key)
	})
}

// damageObjects deletes every other one of keys, and inverts a byte of the rest.
func damageObjects(t *testing.T, store objectstore.Store, keys []string) {
	for index, key := range keys {
		object, err := store.Get(t.Context(), key)
		require.NoError(t, err)
		if index%2 == 0 {
			err = store.Delete(t.Context(), key)
		} else {
			data := slices.Clone(object.Data)
			data[len(data)/2] ^= 0xff
			_, err = store.Put(t.Context(), key, data, objectstore.PutOptions{})
		}
		require.NoError(t, err)
	}
}

func TestRepairBesideRunningNodesEndsTheLossOfEveryMirroredPoint(t *testing.T) {
	f := startPortableFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.writeNextArchive("shop", id)
	f.mirrorOnce()
	keys := readImage(t, f.openTarget()).listDataKeys()
	damageObjects(t, f.openSource(), keys)
	f.commitAndRepair("shop")
	require.NotEmpty(t, f.readSourceManifest(id).Lost)

	before := f.listETags(f.openSource(), "tenants/")
	preview, err := f.tryRepair("--dry-run")
	require.NoError(t, err)
	assert.Zero(t, preview.CopiedObjectCount)
	for _, key := range keys {
		assert.Equal(t, before[key], f.listETags(f.openSource(), key)[key], key)
	}
	report, err := f.tryRepair("--tenant", "shop")
	require.NoError(t, err)
	assert.Equal(t, preview.Tenants, report.Tenants)
	require.True(t, report.Tenants[0].NeedsVerification)
	assert.EqualValues(t, len(report.Tenants[0].Objects), report.CopiedObjectCount)

	f.commitAndRepair("shop")
	assert.Empty(t, f.readSourceManifest(id).Lost)
	for _, expected := range f.histories[id] {
		restored, err := f.restoreFrom(f.Info.Store, "shop", selectTxid(expected)...)
		require.NoError(t, err)
		require.Equal(t, expected, restored)
	}
	report, err = f.tryRepair()
	require.NoError(t, err)
	assert.Empty(t, report.Tenants)
}

func TestRepairRestoresTheAuditLog(t *testing.T) {
	f := startPortableFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	var keys []string
	f.waitUntil(func() error {
		f.mirrorOnce()
		if keys = slices.Collect(maps.Keys(f.listETags(f.openTarget(), layout.AuditObject.FormatKey()))); len(keys) == 0 {
			return errors.New("the mirror has no audit object")
		}
		return nil
	})
	damageObjects(t, f.openSource(), keys)
	report, err := f.tryRepair("--tenant", "shop")
	require.NoError(t, err)
	assert.Empty(t, report.LogObjects)
	report, err = f.tryRepair()
	require.NoError(t, err)
	assert.NotEmpty(t, report.LogObjects)
	page, err := auditstore.ReadPage(t.Context(), auditstore.Store{Store: f.openSource(), Kind: layout.AuditObject}, adminapi.AuditQuery{Tenant: "shop"}, "", 10)
	require.NoError(t, err)
	assert.Empty(t, page.DamagedObjects)
	assert.NotEmpty(t, page.Records)
}

// prepareMirroredImages returns a stopped cluster with an archive, and its mirror.
func prepareMirroredImages(t *testing.T) (_ *fixture, original, mirrored bucketImage) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.writeNextArchive("archived", f.createTenant("archived"))
	f.createTenantsOfEachKind()
	require.NoError(t, f.Nodes[0].Stop())
	f.mirrorOnce()
	return f, readImage(t, f.openSource()), readImage(t, f.openTarget())
}

func TestRepairThatIsKilledAtAnyWriteRestoresTheSameBytesWhenRepeated(t *testing.T) {
	_, original, mirrored := prepareMirroredImages(t)
	runAtEachWrite(t, func(t *testing.T, writeNumber int64) bool {
		store := original.load(t)
		damageObjects(t, store, mirrored.listDataKeys())
		killed := &interruptedStore{
			Store:       store,
			firstNumber: writeNumber,
			interrupt:   func() error { return errKilled },
		}
		_, _ = mirror.Repair{Store: killed, From: mirrored.load(t)}.Run(t.Context())
		_, err := mirror.Repair{Store: store, From: mirrored.load(t)}.Run(t.Context())
		require.NoError(t, err)
		repaired := readImage(t, store)
		maps.DeleteFunc(repaired, func(key string, _ []byte) bool { return layout.Probe.Matches(key) })
		require.Equal(t, original, repaired)
		return killed.wasInterrupted()
	})
}

func TestRepairWritesNoIntactObjectNoDamagedCopyAndNoManifest(t *testing.T) {
	f, original, mirrored := prepareMirroredImages(t)
	store, from := original.load(t), mirrored.load(t)
	lost, err := catalog.ResolveName(t.Context(), store, "reused")
	require.NoError(t, err)
	shop, err := catalog.ResolveName(t.Context(), store, "shop")
	require.NoError(t, err)
	segmentKey := f.readSourceManifest(shop).Generations[0].Segments[0].Objects[0].Key
	require.NoError(t, store.Delete(t.Context(), append(register.CopyKeys(catalog.ManifestKey(lost)), segmentKey)...))
	for _, key := range mirrored.listDataKeys() {
		f.requireSuccess(from.Put(t.Context(), key, make([]byte, len(mirrored[key])), objectstore.PutOptions{}))
	}
	before := f.listETags(store, "")

	report, err := mirror.Repair{Store: store, From: from}.Run(t.Context())
	require.NoError(t, err)
	assert.Equal(t, before, f.listETags(store, ""))
	require.Len(t, report.Tenants, 2)
	assert.Contains(t, report.Tenants[0].Error, "is lost")
	assert.Equal(t, []mirror.ObjectRepair{{Key: segmentKey, Code: failure.ObjectMissing}}, report.Tenants[1].Objects)
}

func TestRepairRefusesAForeignMirrorAndARetiredBucket(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	_, err := f.tryRepair()
	requireCode(t, failure.NotFound, err)
	f.mirrorOnce()
	require.NoError(t, f.Nodes[0].Stop())
	editRecord := func(ctx context.Context, store objectstore.Store, edit func(*clusterrecord.Record)) {
		stored, err := clusterrecord.Read(ctx, store)
		require.NoError(t, err)
		edit(&stored.Record)
		f.requireSuccess(clusterrecord.Swap(ctx, store, stored, stored.Record))
	}
	editRecord(
		t.Context(),
		f.openSource(),
		func(record *clusterrecord.Record) { record.State = clusterrecord.StateRetired },
	)
	_, err = f.tryRepair()
	require.ErrorContains(t, err, "the state of --store is retired")
	editRecord(t.Context(), f.openTarget(), func(record *clusterrecord.Record) { record.ClusterID = "other" })
	_, err = f.tryRepair("--dry-run")
	require.ErrorContains(t, err, "--from belongs to cluster other")
}

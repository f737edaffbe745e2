package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

const originalStoreURL = "s3://original"

// runInMemory runs a subtest in simulated time, which starts at the real one.
func runInMemory(t *testing.T, name string, run func(t *testing.T)) {
	now := time.Now()
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			run(t)
		})
	})
}

// runWithEachFault calls run for each object of image with pages, and each action of memstore.Store.Damage.
func runWithEachFault(t *testing.T, label string, image bucketImage, run func(t *testing.T, key, action string)) {
	for _, key := range slices.Sorted(maps.Keys(image)) {
		if kind, _ := layout.ClassifyKey(key); slices.Contains([]*layout.Kind{layout.Segment, layout.Snapshot, layout.Pack, layout.MirrorData}, kind) {
			for _, action := range []string{memstore.DamageDelete, memstore.DamageFlip, memstore.DamageUnreadable} {
				runInMemory(t, fmt.Sprint(label, " ", action, " ", key), func(t *testing.T) { run(t, key, action) })
			}
		}
	}
}

func verifyState(ctx context.Context, store objectstore.Store, id chain.TenantID, expected state) error {
	reader, err := restore.Open(ctx, store, id)
	if err != nil {
		return err
	}
	result, err := reader.Verify(ctx, chain.AtTxid(expected.Txid), restore.Options{})
	if err == nil && result.Position.Checksum != expected.Checksum {
		return fmt.Errorf("txid %d has checksum %s, expected %s", expected.Txid, result.Position.Checksum, expected.Checksum)
	}
	return err
}

// verifyStateInAnyBranch is verifyState for the manifest of id, and then for each of its branches.
func verifyStateInAnyBranch(t *testing.T, store objectstore.Store, id chain.TenantID, expected state) error {
	stored, err := catalog.ReadManifest(t.Context(), store, id)
	require.NoError(t, err)
	err = verifyState(t.Context(), store, id, expected)
	for _, branch := range stored.Manifest.ListBranches() {
		view, openErr := mirror.OpenBranch(t.Context(), store, id, branch.Revision)
		if require.NoError(t, openErr); err != nil && verifyState(t.Context(), view, id, expected) == nil {
			return nil
		}
	}
	return err
}

// loadActive returns image as the bucket of its cluster, at originalStoreURL.
func (image bucketImage) loadActive(t *testing.T) *memstore.Store {
	store := image.load(t)
	require.NoError(t, store.Delete(t.Context(), layout.ClusterAnchor.FormatKey(0), layout.ClusterAnchor.FormatKey(1)))
	stored, err := clusterrecord.Read(t.Context(), store)
	require.NoError(t, err)
	_, err = clusterrecord.Activate(t.Context(), store, originalStoreURL, stored, stored.Record)
	require.NoError(t, err)
	return store
}

func newPromotion(source, target objectstore.Store) storemove.Promotion {
	return storemove.Promotion{
		Source: storemove.Bucket{URL: originalStoreURL, Store: source}, Target: storemove.Bucket{URL: memoryStoreURL, Store: target},
		StopTimeout: time.Second,
	}
}

// prepareImagesOfEachKind returns the bucket of a stopped cluster, and its mirror.
func prepareImagesOfEachKind(t *testing.T) (f *fixture, original, mirrored bucketImage) {
	f = startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenantsOfEachKind()
	f.importTenant("marked")
	f.publishRows("marked", 1)
	f.requireSuccess(f.admin.CreateMark(t.Context(), "marked", adminapi.MarkRequest{Name: "release"}))
	f.compactTenants("marked")
	f.publishRows("marked", 1)
	f.mirrorOnce()
	require.NoError(t, f.Nodes[0].Stop())
	return f, readImage(t, f.openSource()), readImage(t, f.openTarget())
}

func (f *fixture) checkRecoveryWithFault(t *testing.T, image bucketImage, key, action string) {
	store := image.load(t)
	require.NoError(t, store.Damage(key, action))
	preview, err := recovery.Preview(t.Context(), store, memoryStoreURL)
	require.NoError(t, err)
	report, err := recovery.Recover(t.Context(), store, memoryStoreURL)
	require.Equal(t, preview.UnusableObjects, report.UnusableObjects)
	if len(preview.UnusableObjects) > 0 {
		require.True(t, failure.IsDamage(err), "%v", err)
		for manifestKey, expected := range image {
			if object, _ := store.Get(t.Context(), manifestKey); layout.Manifest.Matches(manifestKey) {
				require.Equal(t, expected, object.Data, "the recovery has stopped after it changed %s", manifestKey)
			}
		}
		report, err = recovery.RecoverAcceptingLoss(t.Context(), store, memoryStoreURL)
	}
	require.NoError(t, err)
	require.Equal(t, preview.Tenants, report.Tenants)
	for id, history := range f.histories {
		isNamed := slices.ContainsFunc(report.UnusableObjects, func(object recovery.UnusableObject) bool {
			return object.Tenant == id && object.Key == key
		})
		require.NotEqual(t, recovery.StateAbsent, findTenant(report, id).State)
		for _, expected := range history {
			err := verifyState(t.Context(), store, id, expected)
			require.True(t, err == nil || isNamed && failure.IsDamage(err), "%v; the report has %+v", err, report.UnusableObjects)
		}
	}
	for otherKey := range image {
		if _, err := store.Head(t.Context(), otherKey); len(report.UnusableObjects) > 0 && otherKey != key && layout.Segment.Matches(otherKey) {
			require.NoError(t, err, otherKey)
		}
	}
}

func (f *fixture) requireEveryState(t *testing.T, store objectstore.Store) {
	for id, history := range f.histories {
		for _, expected := range history {
			require.NoError(t, verifyStateInAnyBranch(t, store, id, expected))
		}
	}
}

func TestOneUnusableObjectCostsNoPointUnlessTheReportNamesIt(t *testing.T) {
	f, original, mirrored := prepareImagesOfEachKind(t)
	runWithEachFault(t, "recover the mirror", mirrored, func(t *testing.T, key, action string) {
		f.checkRecoveryWithFault(t, mirrored, key, action)
	})
	runWithEachFault(t, "recover a copy", original, func(t *testing.T, key, action string) {
		f.checkRecoveryWithFault(t, original, key, action)
	})
	runWithEachFault(t, "repair the mirror", mirrored, func(t *testing.T, key, action string) {
		target := mirrored.load(t)
		require.NoError(t, target.Damage(key, action))
		report, err := mirror.Repair{Store: target, From: original.load(t)}.Run(t.Context())
		require.NoError(t, err)
		report.LogObjects = nil // The original has uploaded these at its stop.
		repairedCount, unrepairedCount := report.CountObjects()
		assert.Equal(t, []int{1, 0}, []int{repairedCount, unrepairedCount})
		f.requireEveryState(t, target)
	})
	runWithEachFault(t, "move to a damaged mirror", mirrored, func(t *testing.T, key, action string) {
		target := mirrored.load(t)
		require.NoError(t, target.Damage(key, action))
		promotion := newPromotion(original.loadActive(t), target)
		for _, promotion.IsDryRun = range []bool{true, false} {
			report, err := promotion.Run(t.Context())
			require.NoError(t, errors.Join(err, report.CheckObjects()))
			if promotion.IsDryRun {
				require.Len(t, report.DamagedObjects, 1)
				assert.Equal(t, key, report.DamagedObjects[0].Key)
			}
		}
		f.requireEveryState(t, target)
	})
	runWithEachFault(t, "move from a damaged original", original, func(t *testing.T, key, action string) {
		source, target := original.loadActive(t), mirrored.load(t)
		require.NoError(t, source.Damage(key, action))
		if _, err := newPromotion(source, target).Run(t.Context()); err != nil {
			require.True(t, action == memstore.DamageUnreadable && layout.Pack.Matches(key), "%v", err)
			require.ErrorContains(t, err, key)
			require.ErrorContains(t, err, "the move is undone")
		}
		f.requireEveryState(t, target)
	})
}

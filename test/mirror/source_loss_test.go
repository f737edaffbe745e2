package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func (f *fixture) requireKeysRemain(expected map[string]string) {
	f.t.Helper()
	current := f.listETags(f.openTarget(), "tenants/")
	for key, etag := range expected {
		if !layout.Manifest.Matches(key) {
			require.Equal(f.t, etag, current[key], key)
		}
	}
}

// waitUntilMirrorHasNoGarbage makes passes with the shortest grace period.
func (f *fixture) waitUntilMirrorHasNoGarbage(name string) (report mirror.Report) {
	f.t.Helper()
	f.waitUntil(func() (err error) {
		if report, err = f.tryMirrorOnce("--gc-grace", "1s"); err != nil {
			return fmt.Errorf("%w: %+v", err, report)
		}
		stored, err := catalog.ReadManifestByName(f.t.Context(), f.openTarget(), name)
		if err == nil && len(stored.Garbage) > 0 {
			return errors.New("the mirrored manifest has garbage")
		}
		return err
	})
	return report
}

func TestEmptiedSourceRemovesNothingAndIsFollowedAfterItsRebuild(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	earlier := f.insertRows("shop", 2)
	f.insertRows("shop", 2)
	f.compactTenants("shop")
	f.mirrorOnce()
	mirrored := f.listETags(f.openTarget(), "tenants/")

	require.NoError(t, f.Nodes[0].Pause())
	require.NoError(t, f.openSource().Delete(t.Context(), f.listSourceKeys()...))
	report, err := f.tryMirrorOnce("--gc-grace", "1s")
	requireCode(t, failure.Conflict, err)
	require.Equal(t, 1, report.CountTenants(mirror.StateSourceBehind))
	assert.Equal(t, mirrored, f.listETags(f.openTarget(), "tenants/"))

	require.NoError(t, f.Nodes[0].Resume())
	var last state
	f.waitUntil(func() (err error) {
		if last, err = f.tryCommit("shop", insertStatement); err == nil {
			_, err = f.admin.VerifyTenant(t.Context(), "shop")
		}
		if err == nil {
			_, err = f.admin.SyncTenant(t.Context(), "shop")
		}
		return err
	})
	f.compactTenants("shop")
	f.waitUntilMirrorHasNoGarbage("shop")
	f.requireKeysRemain(mirrored)
	f.requireRestore(last, "shop")
	f.requireRestore(earlier, "shop", selectTxid(earlier)...)
}

func TestSourceThatReusesTxidsAfterARollbackLeavesTheFormerHistoryAsABranch(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.compactTenants("shop")
	rollBack := f.prepareRollback()
	former := f.insertRows("shop", 3)
	f.compactTenants("shop")
	f.mirrorOnce()
	mirrored := f.listETags(f.openTarget(), "tenants/")

	rollBack()
	report, err := f.tryMirrorOnce()
	requireCode(t, failure.Conflict, err)
	require.Equal(t, 1, report.CountTenants(mirror.StateSourceBehind))
	f.requireRestore(former, "shop")

	last := f.insertRows("shop", 5)
	f.compactTenants("shop")
	report = f.waitUntilMirrorHasNoGarbage("shop")
	require.Equal(t, 1, report.CountBranches())
	f.requireKeysRemain(mirrored)
	f.requireRestore(last, "shop")
	f.requireRestore(former, "shop", "--branch", strconv.FormatUint(report.Tenants[0].Branches[0], 10))
}

func TestMirrorDeletesWhatTheSourceHasReplacedOrExpired(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, Settings: map[string]string{"gc_grace": "1s"}})
	id := f.createTenant("shop")
	f.compactTenants("shop")
	f.mirrorOnce()
	first := f.listETags(f.openTarget(), layout.Segment.FormatKey(id))
	var states []state
	for range 3 {
		states = append(states, f.insertRows("shop", 2))
		f.compactTenants("shop")
	}
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
	kept := f.insertRows("shop", 1)
	f.compactTenants("shop")
	assert.Zero(t, f.waitUntilMirrorHasNoGarbage("shop").CountBranches())
	for _, expected := range states {
		f.requireRestore(expected, "shop", selectTime(expected.Timestamp)...)
	}

	f.requireSuccess(f.admin.UpdateSettings(t.Context(), "shop", adminapi.TenantSettings{Retention: "1s"}))
	f.waitUntil(func() error { return checkAnyDeleted(first, f.listETags(f.openSource(), layout.Segment.FormatKey(id))) })
	assert.Zero(t, f.waitUntilMirrorHasNoGarbage("shop").CountBranches())
	require.NoError(t, checkAnyDeleted(first, f.listETags(f.openTarget(), layout.Segment.FormatKey(id))))
	f.requireRestore(kept, "shop")

	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.waitUntil(func() error {
		f.mirrorOnce("--gc-grace", "1s")
		keys := slices.DeleteFunc(slices.Collect(maps.Keys(f.listETags(f.openTarget(), id.KeyPrefix()))), layout.Manifest.Matches)
		if len(keys) > 0 {
			return fmt.Errorf("the mirror has %s", strings.Join(keys, ", "))
		}
		return nil
	})
}

func TestNoTimestampResolvesWronglyAfterAMirrorOutageThatOutlastsTheGracePeriod(t *testing.T) {
	f := startPortableFixture(t, devcluster.Options{NodeCount: 1, Settings: map[string]string{"gc_grace": "1s"}})
	f.createTenant("shop")
	f.compactTenants("shop")
	f.mirrorOnce()
	states := []state{f.insertRows("shop", 1), f.insertRows("shop", 1), f.insertRows("shop", 1)}
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	packs := f.listETags(f.openSource(), "streams/node-1/1/packs/")
	f.compactTenants("shop")
	f.waitUntil(func() error { return checkAnyDeleted(packs, f.listETags(f.openSource(), "streams/node-1/1/packs/")) })

	for _, missing := range states {
		_, err := f.restoreFrom(f.target, "shop", selectTime(missing.Timestamp)...)
		requireCode(t, failure.NotBackedUp, err)
	}
	f.mirrorOnce()
	for _, expected := range states {
		f.requireRestore(expected, "shop", selectTime(expected.Timestamp)...)
	}
}

// failingKeyStore fails the reads of some objects.
type failingKeyStore struct {
	objectstore.Store
	keys []string
	err  error
}

func (s failingKeyStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if slices.Contains(s.keys, key) {
		return objectstore.Object{}, s.err
	}
	return s.Store.Get(ctx, key)
}

func TestFirstCopyOmitsDamageThatTheSourceHasNotNoticedIfItsLatestPointRestores(t *testing.T) {
	t.Run("missing old snapshot", func(t *testing.T) { checkFirstCopyOmitsSnapshot(t, 0, objectstore.ErrNotFound) })
	t.Run("unreadable latest snapshot", func(t *testing.T) {
		checkFirstCopyOmitsSnapshot(t, 1, objectstore.NewUnreadableError("chunk", io.ErrUnexpectedEOF))
	})
}

func checkFirstCopyOmitsSnapshot(t *testing.T, generationIndex int, readErr error) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.importTenant("shop")
	f.insertRows("shop", 1)
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
	last := f.publishRows("shop", 1)
	f.compactTenants("shop")
	generations := f.readSourceManifest(id).Generations
	snapshotKeys := []string{generations[0].Snapshot.Chunks[0].Key, generations[1].Snapshot.Chunks[0].Key}
	lastSegmentKey := generations[1].Segments[0].Objects[0].Key
	mirrorWithout := func(keys ...string) mirror.Report {
		for _, key := range keys {
			require.NoError(t, f.openTarget().Delete(t.Context(), key))
		}
		report, err := runPass(t.Context(), failingKeyStore{f.openSource(), keys, readErr}, f.openTarget())
		require.NoError(t, err)
		return report
	}
	require.Equal(t, 1, mirrorWithout(snapshotKeys...).CountTenants(mirror.StateFailed))
	require.Equal(t, 1, mirrorWithout(lastSegmentKey).CountTenants(mirror.StateFailed))
	require.Empty(t, mirrorWithout(snapshotKeys[generationIndex]).Tenants)
	f.requireRestore(last, "shop")
	stored, err := catalog.ReadManifest(t.Context(), f.openTarget(), id)
	require.NoError(t, err)
	require.Equal(t, 1, stored.Manifest.Mirror.Scrub.DamagedObjectCount)

	f.startProcess(f.newMirrorCommand("--scrub-interval", "24s"))
	f.waitUntil(func() error {
		_, err := f.openTarget().Get(t.Context(), snapshotKeys[generationIndex])
		return errors.Join(err, f.tryRestoreFromAnyBranch(id, f.histories[id][0]))
	})
}

func TestFirstCopyWaitsForAnUnreadableSnapshotThatFollowsALostSegment(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.importTenant("shop")
	f.insertRows("shop", 1)
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
	last := f.publishRows("shop", 1)
	f.compactTenants("shop")
	require.NoError(t, f.Nodes[0].Stop())
	generations := f.readSourceManifest(id).Generations
	segmentKey := generations[0].Segments[0].Objects[0].Key
	require.NoError(t, f.openSource().Delete(t.Context(), segmentKey))
	f.editManifest(f.openSource(), id, func(m *manifest.Manifest) {
		m.Damaged = append(m.Damaged, manifest.Damage{
			Key: segmentKey, Kind: manifest.KindSegment, Code: failure.ObjectMissing, Generation: generations[0].ID,
		})
	})

	unreadableKeys := []string{generations[1].Snapshot.Chunks[0].Key}
	source := failingKeyStore{f.openSource(), unreadableKeys, objectstore.NewUnreadableError("chunk", io.ErrUnexpectedEOF)}
	report, err := runPass(t.Context(), source, f.openTarget())
	require.NoError(t, err)
	assert.Equal(t, 1, report.CountTenants(mirror.StateFailed))
	f.mirrorOnce()
	f.requireRestore(last, "shop")
}

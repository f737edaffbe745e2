package mirror_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// frozenStreamsStore refuses the writes of mirrored streams.
type frozenStreamsStore struct{ objectstore.Store }

func (s frozenStreamsStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if strings.HasPrefix(key, layout.MirrorIndex.FormatKey()) {
		return "", errKilled
	}
	return s.Store.Put(ctx, key, data, options)
}

func TestLagIncludesTheTimeBeforeTheStartOfTheProcess(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.publishRows("shop", 1)
	f.mirrorOnce()
	f.publishRows("shop", 1)
	require.NoError(t, f.Nodes[0].Stop())
	original, mirrored := readImage(t, f.openSource()), readImage(t, f.openTarget())
	runInMemory(t, "after three minutes", func(t *testing.T) {
		source, target := original.load(t), mirrored.load(t)
		time.Sleep(3 * time.Minute)
		running, stop := startFollower(t, source, frozenStreamsStore{target}, mirror.Options{})
		time.Sleep(time.Second)
		assert.Greater(t, running.GetLag(), 3*time.Minute)
		stop()
		running, _ = startFollower(t, source, target, mirror.Options{})
		time.Sleep(5 * time.Second)
		assert.LessOrEqual(t, running.GetLag(), 5*time.Second)
	})
}

func TestDeletedTenantThatTheOriginalHasLostExpiresInTheMirror(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	deleted, live := f.createTenant("deleted"), f.createTenant("live")
	f.compactTenants("deleted", "live")
	for _, name := range []string{"deleted", "live"} {
		f.requireSuccess(f.admin.UpdateSettings(t.Context(), name, adminapi.TenantSettings{Retention: "1h"}))
	}
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "deleted"))
	require.NoError(t, f.Nodes[0].Stop())
	f.mirrorOnce()
	original, mirrored := readImage(t, f.openSource()), readImage(t, f.openTarget())
	runInMemory(t, "emptied bucket", func(t *testing.T) {
		source, target := original.load(t), mirrored.load(t)
		require.NoError(t, source.Delete(t.Context(), slices.DeleteFunc(source.Keys(), layout.ClusterRecord.Matches)...))
		running, _ := startFollower(t, source, target, mirror.Options{Grace: time.Minute})
		time.Sleep(30 * time.Minute)
		f.requireEveryState(t, target)
		assert.Equal(t, 2, running.GetStatus().SourceBehindCount)
		assert.Less(t, running.GetLag(), time.Minute)

		time.Sleep(40 * time.Minute)
		assert.Equal(t, 1, running.GetStatus().SourceBehindCount)
		requireCode(t, failure.PointExpired, verifyState(t.Context(), target, deleted, f.histories[deleted][1]))
		for _, key := range target.Keys() {
			assert.False(t, strings.HasPrefix(key, layout.Segment.FormatKey(deleted)), key)
		}
		require.NoError(t, verifyState(t.Context(), target, live, f.histories[live][1]))
	})
}

func TestDeletedTenantWithAMarkThatTheOriginalHasLostExpiresInTheMirror(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("deleted")
	f.compactTenants("deleted")
	f.requireSuccess(f.admin.CreateMark(t.Context(), "deleted", adminapi.MarkRequest{Name: "release"}))
	f.requireSuccess(f.admin.UpdateSettings(t.Context(), "deleted", adminapi.TenantSettings{Retention: "1h"}))
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "deleted"))
	require.NoError(t, f.Nodes[0].Stop())
	f.mirrorOnce()
	original, mirrored := readImage(t, f.openSource()), readImage(t, f.openTarget())
	runInMemory(t, "emptied bucket", func(t *testing.T) {
		source, target := original.load(t), mirrored.load(t)
		require.NoError(t, source.Delete(t.Context(), slices.DeleteFunc(source.Keys(), layout.ClusterRecord.Matches)...))
		running, _ := startFollower(t, source, target, mirror.Options{Grace: time.Minute})
		time.Sleep(70 * time.Minute)
		var violation error
		if running.GetStatus().SourceBehindCount > 0 {
			violation = errors.New("the tenant has outlasted its retention")
		}
		knownbug.ExpectFailure(t, "w313", "outlasted its retention", violation)
	})
}

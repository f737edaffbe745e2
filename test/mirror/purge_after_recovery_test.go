package mirror_test

import (
	"maps"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestPurgeSucceedsAfterARecoveryHasAcceptedACorruptMirroredObject(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.publishRows("shop", 2)
	f.mirrorOnce()
	f.destroyCluster()
	target := f.openTarget()
	keys := slices.Collect(maps.Keys(f.listETags(target, layout.MirrorData.FormatKey(firstStream.Node, firstStream.Number))))
	require.Len(t, keys, 1)
	object, err := target.Get(t.Context(), keys[0])
	require.NoError(t, err)
	object.Data[len(object.Data)-1] ^= 1
	f.requireSuccess(target.Put(t.Context(), keys[0], object.Data, objectstore.PutOptions{}))
	f.recoverIncompleteTarget()
	f.startRecoveredCluster(1, nil)
	f.waitUntil(func() error {
		_, err := f.admin.DeleteTenant(t.Context(), "shop")
		return err
	})

	_, err = f.admin.PurgeTenant(t.Context(), "shop", adminapi.PurgeRequest{Confirm: "shop"})
	knownbug.ExpectFailure(t, "a602", regexp.QuoteMeta(keys[0]), err)

	require.NoError(t, target.Delete(t.Context(), keys[0]))
	f.requireSuccess(f.admin.PurgeTenant(t.Context(), "shop", adminapi.PurgeRequest{Confirm: "shop"}))
}

package mirror_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestNameOfAPurgedTenantSelectsNoEarlierOne(t *testing.T) {
	f := startWithDeletedTenant(t)
	newest := f.createDeletedFork("shop")
	f.requireSuccess(f.admin.PurgeTenant(t.Context(), "shop", adminapi.PurgeRequest{Confirm: "shop"}))
	assert.True(t, f.readSourceManifest(newest).HasHeldName)
	f.mirrorOnce()
	_, err := f.restoreFrom(f.target, "shop")
	requireCode(t, failure.PointExpired, err)
	f.destroyCluster()
	f.recoverTarget()
	assert.Equal(t, newest, f.resolveTargetName("shop"))
}

func TestDeletionFromATombstoneKeepsThatTheTenantHeldItsName(t *testing.T) {
	mirrored := &manifest.Manifest{}
	mirrored.CopyRestrictions(&manifest.Manifest{DeletedAt: 1, ExpiredAt: 2})
	assert.True(t, mirrored.HasHeldName)
	unnamed := &manifest.Manifest{PendingName: &manifest.PendingName{}}
	unnamed.CopyRestrictions(&manifest.Manifest{DeletedAt: 1, ExpiredAt: 2})
	assert.False(t, unnamed.HasHeldName)
}

func TestNameMeansItsNewestTenantAfterAnOutageOfTheShardOfAnEarlierOne(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	former := f.createTenant("shop")
	f.mirrorOnce()
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	newest := f.createTenant("shop")
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	// Of this many shards, that of the newest tenant has neither the stream nor the other tenant.
	const shardCount = 1<<32 - 1
	shard := mirror.Shard{Index: binary.BigEndian.Uint32(newest[:]) % shardCount, Count: shardCount}
	running, err := mirror.New(t.Context(), f.openSource(), f.openTarget(), mirror.Options{Shard: shard})
	require.NoError(t, err)
	f.requireSuccess(running.RunPass(t.Context()))
	isDeleted := func(store objectstore.Store, id chain.TenantID) bool {
		stored, err := catalog.ReadManifest(t.Context(), store, id)
		require.NoError(t, err)
		return stored.Manifest.IsDeleted()
	}
	require.True(t, isDeleted(f.openTarget(), newest) && !isDeleted(f.openTarget(), former))

	require.Empty(t, f.mirrorOnce().Tenants)
	assert.Equal(t, newest, f.resolveTargetName("shop"))
}

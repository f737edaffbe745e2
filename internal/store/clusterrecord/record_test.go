package clusterrecord_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const storeURL = "s3://backups/production?endpoint=http://store-1:9000"

func createCluster(t *testing.T) (*memstore.Store, clusterrecord.Stored) {
	store := memstore.New()
	stored, err := clusterrecord.Activate(t.Context(), store, storeURL, clusterrecord.Stored{}, clusterrecord.NewRecord())
	require.NoError(t, err)
	return store, stored
}

func copyBucket(t *testing.T, source *memstore.Store) *memstore.Store {
	target := memstore.New()
	for _, key := range source.Keys() {
		object, err := source.Get(t.Context(), key)
		require.NoError(t, err)
		_, err = target.Put(t.Context(), key, object.Data, objectstore.PutOptions{})
		require.NoError(t, err)
	}
	return target
}

func TestOnlyOneCreationAndOneSwapOfARecordSucceed(t *testing.T) {
	store, stored := createCluster(t)
	_, err := clusterrecord.Create(t.Context(), store, clusterrecord.NewRecord())
	require.ErrorIs(t, err, register.ErrConflict)
	frozen := stored.Record
	frozen.State = clusterrecord.StateFrozen
	_, err = clusterrecord.Swap(t.Context(), store, stored, frozen)
	require.NoError(t, err)
	_, err = clusterrecord.Swap(t.Context(), store, stored, stored.Record)
	require.ErrorIs(t, err, register.ErrConflict)
	current, err := clusterrecord.Read(t.Context(), store)
	require.NoError(t, err)
	assert.Equal(t, frozen, current.Record)
}

func TestRecordWithTwoDamagedCopiesIsLostAndCanBeCreated(t *testing.T) {
	store, stored := createCluster(t)
	for _, key := range register.CopyKeys(clusterrecord.Key) {
		_, err := store.Put(t.Context(), key, make([]byte, 100), objectstore.PutOptions{})
		require.NoError(t, err)
	}
	_, err := clusterrecord.Read(t.Context(), store)
	require.True(t, clusterrecord.IsLost(err), err)
	_, err = clusterrecord.Create(t.Context(), store, stored.Record)
	require.NoError(t, err)
}

func TestRecordWithAnUnknownFieldIsNotRewritten(t *testing.T) {
	store := memstore.New()
	_, err := register.Swap(t.Context(), store, clusterrecord.Key, register.Value{}, []byte(`{"version":1,"state":"mirror","later":1}`))
	require.NoError(t, err)
	stored, err := clusterrecord.Read(t.Context(), store)
	require.NoError(t, err)
	_, err = clusterrecord.Swap(t.Context(), store, stored, stored.Record)
	require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
}

func TestAnchorsTellACopyFromTheOriginalUntilItIsActivated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, stored := createCluster(t)
		copied := copyBucket(t, original)
		require.NoError(t, original.Delete(t.Context(), clusterrecord.GetAnchorKeys()[0]))
		anchors, err := clusterrecord.WriteAnchors(t.Context(), original)
		require.NoError(t, err)
		assert.True(t, stored.Anchors.Matches(anchors), "one anchor suffices")
		anchors, err = clusterrecord.ReadAnchors(t.Context(), copied)
		require.NoError(t, err)
		assert.False(t, stored.Anchors.Matches(anchors))

		previous, err := clusterrecord.Heal(t.Context(), copied)
		require.NoError(t, err)
		recovered, err := clusterrecord.Activate(t.Context(), copied, "s3://drill", previous, previous.NewRecoveryRecord())
		require.NoError(t, err)
		assert.True(t, recovered.Anchors.Matches(anchors))
		assert.NotEqual(t, stored.ClusterID, recovered.ClusterID)
		assert.Greater(t, recovered.StoreEpoch, stored.StoreEpoch)
		assert.False(t, recovered.HasURL(storeURL))
	})
}

func TestURLsDifferByEndpointBucketAndPrefixOnly(t *testing.T) {
	assert.True(t, clusterrecord.IsSameURL(storeURL, "s3://backups/production/?region=eu-west-1&endpoint=http://STORE-1:9000/"))
	for _, other := range []string{
		"s3://backups/production", "s3://backups/production?endpoint=http://store-2:9000",
		"s3://backups/drill?endpoint=http://store-1:9000", "s3://mirror/production?endpoint=http://store-1:9000",
	} {
		assert.False(t, clusterrecord.IsSameURL(storeURL, other), other)
	}
}

func TestURLsAreNestedIfOnePrefixContainsTheOther(t *testing.T) {
	const original = "s3://backups/production?endpoint=http://store-1:9000"
	for other, isNested := range map[string]bool{
		original: true,
		"s3://backups/production/mirror?endpoint=http://store-1:9000": true,
		"s3://backups?endpoint=http://store-1:9000":                   true,
		"s3://backups/production-mirror?endpoint=http://store-1:9000": false,
		"s3://mirrors/production/mirror?endpoint=http://store-1:9000": false,
		"s3://backups/production/mirror?endpoint=http://store-2:9000": false,
	} {
		assert.Equal(t, isNested, clusterrecord.AreURLsNested(original, other), other)
		assert.Equal(t, isNested, clusterrecord.AreURLsNested(other, original), other)
	}
}

package mirror_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// startFollower runs a mirror process in the test's process, until stop is called or the test ends.
func startFollower(
	t testing.TB,
	source, target objectstore.Store,
	options mirror.Options,
) (_ *mirror.Mirror, stop func()) {
	running, err := mirror.New(t.Context(), source, target, options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, running.Follow(ctx)) })
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return running, stop
}

func TestScrubReplacesDamagedObjectsAcrossRestartsAndCountsThoseWithoutACopy(t *testing.T) {
	const interval = 20 * time.Minute
	_, original, mirrored := prepareMirroredImages(t)
	now, keys, options := time.Now(), mirrored.listDataKeys(), mirror.Options{ScrubInterval: interval}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		source, target := original.load(t), mirrored.load(t)
		damageObjects(t, target, keys)
		lostKey := keys[len(keys)-1]
		require.NoError(t, source.Delete(t.Context(), lostKey))
		// No process runs for a whole interval.
		for range 5 {
			_, stop := startFollower(t, source, target, options)
			time.Sleep(interval / 4)
			stop()
		}
		repaired := readImage(t, target)
		for _, key := range keys[:len(keys)-1] {
			require.Equal(t, mirrored[key], repaired[key], key)
		}
		running, _ := startFollower(t, source, target, options)
		time.Sleep(time.Second)
		require.Equal(t, 1, running.GetStatus().DamagedObjectCount)

		_, err := source.Put(t.Context(), lostKey, original[lostKey], objectstore.PutOptions{})
		require.NoError(t, err)
		time.Sleep(interval / 8)
		assert.Zero(t, running.GetStatus().DamagedObjectCount)
		assert.EqualValues(t, 1, running.GetStatus().RepairedObjectCount)

		id, err := catalog.ResolveName(t.Context(), target, "archived")
		require.NoError(t, err)
		records := append(register.CopyKeys(catalog.ManifestKey(id)), register.CopyKeys(catalog.NameKey("archived"))...)
		require.NoError(t, target.Delete(t.Context(), records...))
		time.Sleep(interval + interval/4)
		stored, err := catalog.ReadManifestByName(t.Context(), target, "archived")
		require.NoError(t, err)
		assert.NotEmpty(t, stored.Archives)
		assert.Less(t, running.GetStatus().ScrubDelaySeconds, interval.Seconds()/8)
	})
}

func TestScrubReplacesDamagedPiecesBeforeTheCompactionOfASmallTail(t *testing.T) {
	settings := map[string]string{"compaction_interval": "1h"}
	f := startFixture(t, devcluster.Options{NodeCount: 1, Settings: settings})
	ids := map[string]chain.TenantID{"shop": f.createTenant("shop"), "blog": f.createTenant("blog")}
	last := map[string]state{}
	for round := range 3 {
		if round == 1 {
			f.requireSuccess(f.tryCommit("shop", "INSERT INTO items VALUES (randomblob(10000000))"))
		}
		for name := range ids {
			f.publishRows(name, 1)
			last[name] = f.publishRows(name, 1)
		}
		f.mirrorOnce()
	}
	require.NoError(t, f.Nodes[0].Kill())
	original, mirrored, now := readImage(t, f.openSource()), readImage(t, f.openTarget()), time.Now()
	index, err := catalog.ReadMirrorIndex(t.Context(), f.openTarget(), firstStream)
	require.NoError(t, err)
	keys := slices.Sorted(maps.Keys(index.ListKeys()))
	require.Greater(t, len(keys), 3, "expected three bundles and the objects of a segment")

	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		source, target := original.load(t), mirrored.load(t)
		running, _ := startFollower(t, source, target, mirror.Options{})
		requireRepair := func(expectedCount int) {
			time.Sleep(16 * time.Minute)
			for name, id := range ids {
				reader, err := restore.Open(t.Context(), target, id)
				require.NoError(t, err)
				result, err := reader.Verify(t.Context(), chain.Point{}, restore.Options{})
				require.NoError(t, err)
				require.Equal(t, last[name].Checksum, result.Position.Checksum)
			}
			require.EqualValues(t, expectedCount, running.GetStatus().RepairedObjectCount)
			require.Zero(t, running.GetStatus().DamagedObjectCount)
		}
		requireRepair(0)
		damageObjects(t, target, keys)
		requireRepair(len(keys))

		packKeys := slices.Collect(maps.Keys(original))
		packKeys = slices.DeleteFunc(packKeys, func(key string) bool { return !layout.Pack.Matches(key) })
		require.NoError(t, source.Delete(t.Context(), packKeys...))
		require.NoError(t, target.Delete(t.Context(), index.Tenants[ids["blog"]].Runs[0].Pieces[0].Key))
		time.Sleep(16 * time.Minute)
		require.Equal(t, 1, running.GetStatus().DamagedObjectCount)
		for _, key := range packKeys {
			_, err := source.Put(t.Context(), key, original[key], objectstore.PutOptions{})
			require.NoError(t, err)
		}
		requireRepair(len(keys) + 1)
	})
}

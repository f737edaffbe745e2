package mirror_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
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

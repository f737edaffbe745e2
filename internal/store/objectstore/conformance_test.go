package objectstore_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func TestConformance(t *testing.T) {
	stores := map[string]func(*testing.T) objectstore.Store{
		"memstore": func(*testing.T) objectstore.Store { return memstore.New() },
		"emulator": func(t *testing.T) objectstore.Store {
			return emulatortest.Start(t, emulator.ProfileNone, 1).OpenClient(t, objectstore.Options{})
		},
		"sharded emulator": func(t *testing.T) objectstore.Store {
			return emulatortest.Start(t, emulator.ProfileNone, 3).OpenClient(t, objectstore.Options{})
		},
		"external": openExternalStore,
	}
	checks := map[string]func(*testing.T, objectstore.Store){
		"round trip":        checkRoundTrip,
		"absent key":        checkAbsentKey,
		"conditions":        checkConditions,
		"racing writers":    checkRacingWriters,
		"ranges":            checkRanges,
		"special keys":      checkSpecialKeys,
		"nested listing":    checkNestedListing,
		"list and delete":   checkListAndDelete,
		"cancelled context": checkCancelledContext,
		"deadlines":         checkDeadlines,
		"start-up check":    checkStartUpCheck,
	}
	for storeName, openStore := range stores {
		for checkName, check := range checks {
			t.Run(storeName+"/"+checkName, func(t *testing.T) {
				t.Parallel()
				check(t, openStore(t))
			})
		}
	}
}

// openExternalStore returns a new prefix of the store that BILBERRY_TEST_S3_URL names.
func openExternalStore(t *testing.T) objectstore.Store {
	info := clustertest.ReserveExternalStore(t)
	store, err := objectstore.Open(t.Context(), info.URL,
		objectstore.Options{ClientID: "conformance", AccessKeyID: info.AccessKeyID, SecretAccessKey: info.SecretAccessKey})
	require.NoError(t, err)
	return store
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func putObject(t testing.TB, store objectstore.Store, key string, data []byte) string {
	t.Helper()
	etag, err := store.Put(t.Context(), key, data, objectstore.PutOptions{})
	require.NoError(t, err)
	return etag
}

func requireContent(t *testing.T, store objectstore.Store, key string, expected []byte) objectstore.Object {
	t.Helper()
	object, err := store.Get(t.Context(), key)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, object.Data), "%s has other content: %d bytes, expected %d", key, len(object.Data), len(expected))
	return object
}

func listKeys(t *testing.T, store objectstore.Store, prefix, startAfter string) (keys []string) {
	t.Helper()
	for info, err := range store.List(context.Background(), prefix, startAfter) {
		require.NoError(t, err)
		keys = append(keys, info.Key)
	}
	return keys
}

func checkRoundTrip(t *testing.T, store objectstore.Store) {
	for _, size := range []int{0, 1, 4096, 9<<20 + 1, 2} {
		data := generateBytes(size)
		etag := putObject(t, store, "key", data)
		assert.Equal(t, etag, requireContent(t, store, "key", data).ETag)
		info, err := store.Head(t.Context(), "key")
		require.NoError(t, err)
		assert.Equal(t, objectstore.ObjectInfo{Key: "key", Size: int64(size), ETag: etag, LastModified: info.LastModified}, info)
		assert.WithinDuration(t, time.Now(), info.LastModified, time.Hour)
		for listed, err := range store.List(t.Context(), "", "") {
			require.NoError(t, err)
			assert.WithinDuration(t, info.LastModified, listed.LastModified, time.Second)
			listed.LastModified = info.LastModified
			assert.Equal(t, info, listed)
		}
	}
}

func checkAbsentKey(t *testing.T, store objectstore.Store) {
	_, err := store.Get(t.Context(), "absent")
	assert.ErrorIs(t, err, objectstore.ErrNotFound)
	_, err = store.Head(t.Context(), "absent")
	assert.ErrorIs(t, err, objectstore.ErrNotFound)
	assert.ErrorIs(t, store.ReadRange(t.Context(), "absent", 0, make([]byte, 1)), objectstore.ErrNotFound)
	assert.NoError(t, store.Delete(t.Context(), "absent"))
	assert.NoError(t, store.Delete(t.Context()))
	// MinIO accepts If-Match on an absent key, so callers must tolerate both results.
	if _, err = store.Put(t.Context(), "absent", []byte("data"), objectstore.PutOptions{IfMatch: `"0"`}); err != nil {
		assert.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
		assert.Empty(t, listKeys(t, store, "", ""))
	}
}

func checkConditions(t *testing.T, store objectstore.Store) {
	firstETag, err := store.Put(t.Context(), "key", []byte("first"), objectstore.PutOptions{IfAbsent: true})
	require.NoError(t, err)
	_, err = store.Put(t.Context(), "key", []byte("refused"), objectstore.PutOptions{IfAbsent: true})
	require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	_, err = store.Put(t.Context(), "key", []byte("second"), objectstore.PutOptions{IfMatch: firstETag})
	require.NoError(t, err)
	_, err = store.Put(t.Context(), "key", []byte("refused"), objectstore.PutOptions{IfMatch: firstETag})
	require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	requireContent(t, store, "key", []byte("second"))
	require.NoError(t, store.Delete(t.Context(), "key"))
	_, err = store.Put(t.Context(), "key", []byte("third"), objectstore.PutOptions{IfAbsent: true})
	require.NoError(t, err)
}

func checkRacingWriters(t *testing.T, store objectstore.Store) {
	options := objectstore.PutOptions{IfAbsent: true}
	for range 6 {
		const writerCount = 16
		winners := make(chan []byte, writerCount)
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				data := generateBytes(64)
				if _, err := store.Put(t.Context(), "key", data, options); err == nil {
					winners <- data
				} else {
					assert.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
				}
			})
		}
		writers.Wait()
		require.Len(t, winners, 1)
		options = objectstore.PutOptions{IfMatch: requireContent(t, store, "key", <-winners).ETag}
	}
}

func checkRanges(t *testing.T, store objectstore.Store) {
	data := generateBytes(1000)
	putObject(t, store, "key", data)
	putObject(t, store, "empty", nil)
	for _, bounds := range [][2]int64{{0, 1000}, {0, 1}, {999, 1000}, {10, 500}, {1000, 1000}} {
		buffer := make([]byte, bounds[1]-bounds[0])
		require.NoError(t, store.ReadRange(t.Context(), "key", bounds[0], buffer), bounds)
		assert.Equal(t, data[bounds[0]:bounds[1]], buffer)
	}
	for _, bounds := range [][2]int64{{0, 1001}, {999, 1001}, {1000, 1001}, {5000, 5001}, {1001, 1001}, {-1, 1}} {
		err := store.ReadRange(t.Context(), "key", bounds[0], make([]byte, bounds[1]-bounds[0]))
		assert.ErrorIs(t, err, objectstore.ErrInvalidRange, bounds)
	}
	assert.ErrorIs(t, store.ReadRange(t.Context(), "empty", 0, make([]byte, 1)), objectstore.ErrInvalidRange)
}

func checkSpecialKeys(t *testing.T, store objectstore.Store) {
	keys := []string{"a b", "a#b", "a%2Fb", "a&<b>", "a+b", "a=b?c", "aé/日本"}
	for _, key := range keys {
		putObject(t, store, key, []byte(key))
		requireContent(t, store, key, []byte(key))
	}
	assert.Equal(t, keys, listKeys(t, store, "a", ""))
	assert.Equal(t, keys[1:], listKeys(t, store, "", "a b"))
	require.NoError(t, store.Delete(t.Context(), keys...))
	assert.Empty(t, listKeys(t, store, "", ""))
}

// checkNestedListing pages through names that are prefixes of each other, as the tenant list does.
// SeaweedFS sorts by path element and S3 by byte; a listing must resume in whichever order the store has.
func checkNestedListing(t *testing.T, store objectstore.Store) {
	var keys []string
	for _, name := range []string{"shop", "shop-2", "shop-2-b", "shop.eu", "shop0", "shop_a", "shoq"} {
		keys = append(keys, "names/"+name+"/index.0", "names/"+name+"/index.1")
	}
	for _, key := range keys {
		putObject(t, store, key, []byte(key))
	}
	listed := listKeys(t, store, "names/", "")
	require.ElementsMatch(t, keys, listed)
	for index, key := range listed[:len(listed)-1] {
		assert.Equal(t, listed[index+1:], listKeys(t, store, "names/", key), "after %s", key)
	}
	assert.Empty(t, listKeys(t, store, "names/", "names/shoq/~"))
}

func checkListAndDelete(t *testing.T, store objectstore.Store) {
	keys := make([]string, 1030) // More than one listing page and one delete batch.
	var group errgroup.Group
	group.SetLimit(16)
	for index := range keys {
		keys[index] = fmt.Sprintf("middle/%04d", index)
		group.Go(func() error {
			_, err := store.Put(t.Context(), keys[index], nil, objectstore.PutOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
	putObject(t, store, "first", nil)
	putObject(t, store, "other/last", nil)
	assert.Equal(t, keys, listKeys(t, store, "middle/", ""))
	assert.Equal(t, keys[10:20], listKeys(t, store, "middle/001", ""))
	assert.Equal(t, keys[8:], listKeys(t, store, "middle/", keys[7]))
	for info := range store.List(t.Context(), "", "") {
		assert.Equal(t, "first", info.Key)
		break
	}
	require.NoError(t, store.Delete(t.Context(), keys...))
	assert.Equal(t, []string{"first", "other/last"}, listKeys(t, store, "", ""))
}

func checkCancelledContext(t *testing.T, store objectstore.Store) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := store.Put(ctx, "key", nil, objectstore.PutOptions{})
	assert.ErrorIs(t, err, context.Canceled)
	_, err = store.Get(ctx, "key")
	assert.ErrorIs(t, err, context.Canceled)
}

// keyTrackingStore records whether the last call for each key was a successful deletion.
type keyTrackingStore struct {
	objectstore.Store
	isDeleted sync.Map
}

func (s *keyTrackingStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	defer s.isDeleted.Store(key, false)
	return s.Store.Put(ctx, key, data, options)
}

func (s *keyTrackingStore) Delete(ctx context.Context, keys ...string) error {
	err := s.Store.Delete(ctx, keys...)
	for _, key := range keys {
		s.isDeleted.Store(key, err == nil)
	}
	return err
}

func checkStartUpCheck(t *testing.T, store objectstore.Store) {
	tracked, keyCount := &keyTrackingStore{Store: store}, 0
	require.NoError(t, objectstore.CheckRequirements(t.Context(), tracked))
	for key, isDeleted := range tracked.isDeleted.Range {
		assert.Equal(t, true, isDeleted, "%s was not deleted", key)
		keyCount++
	}
	assert.Positive(t, keyCount)
	// Each attempt of a PUT that the client has replaced can take effect after the deletion.
	var repeatCount int
	if client, isClient := store.(*objectstore.Client); isClient {
		repeatCount = int(client.Stats().Hedges + client.Stats().Retries)
	}
	remaining := listKeys(t, store, "", "")
	assert.LessOrEqual(t, len(remaining), repeatCount, "remaining keys: %v", remaining)
}

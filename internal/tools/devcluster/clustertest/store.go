package clustertest

import (
	"context"
	"crypto/rand"
	"net/url"
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// OpenStore returns a client of the store that info describes.
func OpenStore(t testing.TB, info devcluster.StoreInfo) *objectstore.Client {
	t.Helper()
	store, err := objectstore.Open(t.Context(), info.URL, objectstore.Options{AccessKeyID: info.AccessKeyID, SecretAccessKey: info.SecretAccessKey})
	require.NoError(t, err)
	return store
}

// ReserveExternalStore returns a new prefix under BILBERRY_TEST_S3_URL, which is
// emptied when the test ends. It skips the test if that variable is not set.
func ReserveExternalStore(t testing.TB) devcluster.StoreInfo {
	t.Helper()
	storeURL := os.Getenv("BILBERRY_TEST_S3_URL")
	if storeURL == "" {
		t.Skip("BILBERRY_TEST_S3_URL is not set")
	}
	return ReservePrefix(t, storeURL)
}

// ReservePrefix is ReserveExternalStore for storeURL, a store with the same credentials.
func ReservePrefix(t testing.TB, storeURL string) devcluster.StoreInfo {
	t.Helper()
	location, err := url.Parse(storeURL)
	require.NoError(t, err)
	location.Path = path.Join("/", location.Path, "cluster-"+rand.Text())
	info := devcluster.StoreInfo{URL: location.String(), Credentials: emulator.Credentials{
		AccessKeyID: os.Getenv("BILBERRY_TEST_S3_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("BILBERRY_TEST_S3_SECRET_ACCESS_KEY"),
	}}
	require.NotEmpty(t, info.AccessKeyID, "BILBERRY_TEST_S3_ACCESS_KEY_ID is not set")
	store := OpenStore(t, info)
	t.Cleanup(func() {
		var keys []string
		for object, err := range store.List(context.Background(), "", "") {
			require.NoError(t, err)
			keys = append(keys, object.Key)
		}
		require.NoError(t, store.Delete(context.Background(), keys...))
	})
	return info
}

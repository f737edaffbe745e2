package objectstore_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestListOmitsDirectoryMetadata(t *testing.T) {
	const expectedKey = "names/Thumbs.db/index.0"
	client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for _, key := range []string{"a/", "a/.DS_Store", "a/._index.0", "a/Thumbs.db", "a_$folder$", expectedKey} {
			fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	})
	var keys []string
	for object, err := range client.List(t.Context(), "", "") {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	require.Equal(t, []string{expectedKey}, keys)
}

func TestResponseThatIsNoListingIsNotAnEmptyListing(t *testing.T) {
	for name, body := range map[string]string{"empty": "", "page": "<html><body>Sign in</body></html>"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, _ := openProxiedBucket(t, nil, injectFault(func(_ context.Context, response *http.Response) (*http.Response, error) {
					response.Body = io.NopCloser(strings.NewReader(body))
					return response, nil
				}, func(*http.Request, *http.Response) bool { return true }))
				var listErr error
				for _, err := range client.List(t.Context(), "", "") {
					listErr = err
				}
				require.ErrorContains(t, listErr, "is no listing")
				require.Equal(t, failure.Unavailable, failure.CodeOf(listErr))
			})
		})
	}
}

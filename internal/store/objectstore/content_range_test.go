package objectstore_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A server that fails within a chunked response may write its error message, and end the encoding normally.
func TestErrorTextInShortRangeResponsesIsNotDamage(t *testing.T) {
	const failureCount = 6
	synctest.Test(t, func(t *testing.T) {
		data := generateBytes(1 << 20)
		appendErrorText := func(_ context.Context, response *http.Response) (*http.Response, error) {
			response.ContentLength = -1
			response.Header.Del("Content-Length")
			response.Body = io.NopCloser(bytes.NewReader(slices.Concat(data[:1000], []byte("internal error"))))
			return response, nil
		}
		var responseCount atomic.Int32
		client, direct := openProxiedBucket(t, data, injectFault(appendErrorText, func(_ *http.Request, response *http.Response) bool {
			return response.ContentLength == int64(len(data)) && responseCount.Add(1) <= failureCount
		}))
		validate := chain.NewObjectRef(targetKey, data).CheckContent
		require.NoError(t, objectstore.ReadRangeVerified(t.Context(), client, targetKey, 0, make([]byte, len(data)), validate))

		putObject(t, direct, targetKey, make([]byte, len(data)))
		err := objectstore.ReadRangeVerified(t.Context(), client, targetKey, 0, make([]byte, len(data)), validate)
		require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err), err)
		require.NotErrorIs(t, err, objectstore.ErrUnreadable)
	})
}

func TestGetResumesWithoutATotalSizeInContentRange(t *testing.T) {
	data := generateBytes(1000)
	for name, finalData := range map[string][]byte{"unchanged": data, "replaced": generateBytes(2000)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var (
					client, direct    *objectstore.Client
					isCut, isReplaced atomic.Bool
				)
				client, direct = openProxiedBucket(t, data, func(base http.RoundTripper, request *http.Request) (*http.Response, error) {
					isFirst := !isCut.Swap(true)
					if !isFirst && !isReplaced.Load() {
						<-request.Context().Done() // A hedge of the first attempt would return the whole object.
						return nil, request.Context().Err()
					}
					response, err := base.RoundTrip(request)
					if err != nil {
						return nil, err
					}
					if byteRange, _, hasRange := strings.Cut(response.Header.Get("Content-Range"), "/"); hasRange {
						response.Header.Set("Content-Range", byteRange+"/*")
					}
					if !isFirst {
						return response, nil
					}
					defer response.Body.Close()
					defer isReplaced.Store(true)
					defer putObject(t, direct, targetKey, finalData)
					return cutResponse(500)(request.Context(), response)
				})
				object, err := client.Get(t.Context(), targetKey)
				require.NoError(t, err)
				require.Equal(t, finalData, object.Data)
			})
		})
	}
}

package objectstore_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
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

package objectstore_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Every read begins with initialFailureCount failures, which lower its response limit.
func TestFailuresThatAreIndependentOfSizeDoNotShrinkARead(t *testing.T) {
	const initialFailureCount, failureRate, maxRequestCount = 7, 0.2, 1000
	cutInHalf := func(ctx context.Context, response *http.Response) (*http.Response, error) {
		return cutResponse(response.ContentLength/2)(ctx, response)
	}
	for name, fault := range map[string]responseFault{"status 503": refuseResponse(http.StatusServiceUnavailable), "cut": cutInHalf} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var (
					mutex        sync.Mutex
					random       = rand.New(rand.NewPCG(1, 2))
					requestCount int
				)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				data := generateBytes(1 << 20)
				client, _ := openProxiedBucket(t, data, injectFault(fault, func(request *http.Request, response *http.Response) bool {
					time.Sleep(time.Millisecond)
					if !strings.HasSuffix(request.URL.Path, targetKey) || response.ContentLength == 1 {
						return false
					}
					mutex.Lock()
					defer mutex.Unlock()
					if requestCount++; requestCount > maxRequestCount {
						cancel()
					}
					return requestCount <= initialFailureCount || random.Float64() < failureRate
				}))
				_, err := objectstore.GetVerified(ctx, client, chain.NewObjectRef(targetKey, data))
				require.NoError(t, err, "after %d requests", requestCount)
			})
		})
	}
}

// A server that fails after the headers may write its error message into the body.
func TestErrorTextInFailedResponsesIsNotDamage(t *testing.T) {
	const failureCount = 6
	data := generateBytes(1 << 20)
	ref := chain.NewObjectRef(targetKey, data)
	appendErrorText := func(_ context.Context, response *http.Response) (*http.Response, error) {
		response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(data[:1000]), strings.NewReader("internal error"), iotest.ErrReader(io.ErrUnexpectedEOF)))
		return response, nil
	}
	for name, read := range map[string]func(context.Context, objectstore.Store) error{
		"object": func(ctx context.Context, store objectstore.Store) error {
			_, err := objectstore.GetVerified(ctx, store, ref)
			return err
		},
		"range": func(ctx context.Context, store objectstore.Store) error {
			return objectstore.ReadRangeVerified(ctx, store, targetKey, 0, make([]byte, len(data)), ref.CheckContent)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var responseCount atomic.Int32
				client, _ := openProxiedBucket(t, data, injectFault(appendErrorText, func(_ *http.Request, response *http.Response) bool {
					return response.ContentLength == int64(len(data)) && responseCount.Add(1) <= failureCount
				}))
				require.NoError(t, read(t.Context(), client))
			})
		})
	}
}

func TestReadWhoseResponsesHoldOnlyErrorTextFailsWithTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const errorText = "internal error"
		replaceBody := func(_ context.Context, response *http.Response) (*http.Response, error) {
			var body io.Reader = strings.NewReader(errorText[:min(len(errorText), int(response.ContentLength))])
			if response.ContentLength > int64(len(errorText)) {
				body = io.MultiReader(body, iotest.ErrReader(io.ErrUnexpectedEOF))
			}
			response.Body = io.NopCloser(body)
			return response, nil
		}
		data := generateBytes(1 << 20)
		client, _ := openProxiedBucket(t, data, injectFault(replaceBody, func(request *http.Request, response *http.Response) bool {
			return strings.HasSuffix(request.URL.Path, targetKey) && response.StatusCode < http.StatusMultipleChoices
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_, err := objectstore.GetVerified(ctx, client, chain.NewObjectRef(targetKey, data))
		require.ErrorContains(t, err, targetKey)
		require.ErrorContains(t, err, "replace their bodies")
		require.Equal(t, failure.Unavailable, failure.CodeOf(err), "the stored object is intact")
	})
}

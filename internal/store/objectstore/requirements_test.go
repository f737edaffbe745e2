package objectstore_test

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// reversedListingStore applies StartAfter, but lists in descending order.
type reversedListingStore struct{ objectstore.Store }

func (s reversedListingStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		var objects []objectstore.ObjectInfo
		for object := range s.Store.List(ctx, prefix, startAfter) {
			objects = append(objects, object)
		}
		for _, object := range slices.Backward(objects) {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func TestUnsortedListingIsRefused(t *testing.T) {
	store := memstore.New()
	err := objectstore.CheckRequirements(t.Context(), reversedListingStore{store})
	require.ErrorIs(t, err, objectstore.ErrUnsupportedStore)
	assert.ErrorContains(t, err, "LIST is not sorted")
	assert.Empty(t, store.Keys())
}

func TestMissingFeatureIsNamed(t *testing.T) {
	refuseQuotedETag := func(status int, code string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.Header.Get("If-Match"), `"`) {
				writeS3Error(writer, request, status, code)
			}
		}
	}
	for expected, handler := range map[string]http.HandlerFunc{
		"ignores StartAfter": func(_ http.ResponseWriter, request *http.Request) {
			query := request.URL.Query()
			query.Del("start-after")
			request.URL.RawQuery = query.Encode()
		},
		"LIST with StartAfter: .*NotImplemented": func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("start-after") {
				writeS3Error(writer, request, http.StatusNotImplemented, "NotImplemented")
			}
		},
		`PUT is refused with If-Match: "\w+-1"`: refuseQuotedETag(http.StatusPreconditionFailed, "PreconditionFailed"),
		"PUT with If-Match: .*InvalidArgument":  refuseQuotedETag(http.StatusBadRequest, "InvalidArgument"),
	} {
		synctest.Test(t, func(t *testing.T) {
			client := openInterceptedStore(t, staticKeys, handler)
			err := objectstore.CheckRequirements(t.Context(), client)
			require.Error(t, err, expected)
			assert.Regexp(t, expected, err.Error())
			assert.NotContains(t, err.Error(), "GET")
			assert.Empty(t, listKeys(t, client, "probes/", ""))
		})
	}
}

func TestStaleListingsAreAccepted(t *testing.T) {
	runOnSimulatedBucket(t, "", func(t *testing.T, bucket simulatedBucket) {
		require.NoError(t, bucket.SetFaults(1, emulator.Rule{Fault: emulator.FaultStaleListing, DelayMilliseconds: 60_000}))
		assert.NoError(t, objectstore.CheckRequirements(t.Context(), bucket.client))
	})
}

// backslashPrefixStore has a backslash in its prefix. With isListingEmpty it lists nothing, as SeaweedFS does.
type backslashPrefixStore struct {
	objectstore.Store
	isListingEmpty bool
}

func (backslashPrefixStore) BucketKey(key string) string { return `team\production/` + key }

func (s backslashPrefixStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	if s.isListingEmpty {
		return func(func(objectstore.ObjectInfo, error) bool) {}
	}
	return s.Store.List(ctx, prefix, startAfter)
}

func TestPrefixWithABackslashIsRefusedIfNothingIsListedUnderIt(t *testing.T) {
	require.NoError(t, objectstore.CheckListing(t.Context(), backslashPrefixStore{Store: memstore.New()}))
	err := objectstore.CheckListing(t.Context(), backslashPrefixStore{Store: memstore.New(), isListingEmpty: true})
	require.ErrorIs(t, err, objectstore.ErrUnsupportedStore)
	require.ErrorContains(t, err, "backslash")
}

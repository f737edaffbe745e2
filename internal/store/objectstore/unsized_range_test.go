package objectstore_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// newUnsizedRangeProxy omits the total size from Content-Range. It refuses whole reads of targetKey
// until the client has lowered its response limit, and so requests a range.
func newUnsizedRangeProxy() proxyFunc {
	var hasRequestedRange atomic.Bool
	refuseFirstReads := injectFault(refuseResponse(http.StatusBadGateway), func(request *http.Request, _ *http.Response) bool {
		byteRange := request.Header.Get("Range")
		if byteRange != "" && byteRange != "bytes=0-0" {
			hasRequestedRange.Store(true)
		}
		return strings.HasSuffix(request.URL.Path, targetKey) && !hasRequestedRange.Load() && byteRange == ""
	})
	return func(base http.RoundTripper, request *http.Request) (*http.Response, error) {
		response, err := refuseFirstReads(base, request)
		if err != nil {
			return nil, err
		}
		if byteRange, _, hasRange := strings.Cut(response.Header.Get("Content-Range"), "/"); hasRange {
			response.Header.Set("Content-Range", byteRange+"/*")
		}
		return response, nil
	}
}

func TestGetOutlastsErrorsWithoutATotalSizeInContentRange(t *testing.T) {
	// The delays of retries and control rounds are random, and one order in four matters.
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			client, _ := openProxiedBucket(t, generateBytes(1000), newUnsizedRangeProxy())
			object, err := client.Get(t.Context(), targetKey)
			require.NoError(t, err)
			require.Len(t, object.Data, 1000)
		})
	}
}

package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDownloadPassesAMalformedPointOnForRefusal(t *testing.T) {
	var forwardedQuery string
	handler := signalDownloadStatus(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		forwardedQuery = request.URL.RawQuery
	}))
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?txid=2;", nil))
	require.Equal(t, "txid=2;", forwardedQuery)
}

package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppingNodeEndsEachActiveConnectionWithAResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closer := &connectionCloser{Handler: http.NotFoundHandler()}
		sendRequest := func() (connectionHeader string) {
			response := httptest.NewRecorder()
			closer.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
			return response.Header().Get("Connection")
		}
		require.Empty(t, sendRequest())
		isQuiet := make(chan struct{})
		go func() {
			defer close(isQuiet)
			closer.closeActiveConnections(t.Context())
		}()
		for range 10 {
			time.Sleep(quietInterval / 3)
			select {
			case <-isQuiet:
				t.Fatal("the wait ended while requests were arriving")
			default:
				require.Equal(t, "close", sendRequest())
			}
		}
		<-isQuiet
	})
}

package objectstore_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadReplacesADeadConnectionSoonAfterAPause(t *testing.T) {
	const pauseDuration, maxDelay = 13 * time.Second, 15 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var hasStarted atomic.Bool
		var failureTime time.Time
		client, _ := openProxiedBucket(t, nil, func(base http.RoundTripper, request *http.Request) (*http.Response, error) {
			if time.Now().After(failureTime) {
				return base.RoundTrip(request)
			}
			if !hasStarted.Swap(true) {
				_, _ = io.CopyN(io.Discard, request.Body, 1000)
				time.Sleep(pauseDuration)
				_, _ = io.CopyN(io.Discard, request.Body, 1000)
			}
			<-request.Context().Done()
			return nil, request.Context().Err()
		})
		failureTime = time.Now().Add(pauseDuration)
		putObject(t, client, targetKey+"-copy", generateBytes(1<<20))
		require.LessOrEqual(t, time.Since(failureTime), maxDelay, "simulated time after the failure of the connection")
	})
}

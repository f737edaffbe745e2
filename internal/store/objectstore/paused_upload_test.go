package objectstore_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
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
		var err error
		if delay := time.Since(failureTime); delay > maxDelay {
			err = fmt.Errorf("the upload ended %s after its connection failed, expected at most %s", delay, maxDelay)
		}
		knownbug.ExpectFailure(t, "n2743", "after its connection failed", err)
	})
}

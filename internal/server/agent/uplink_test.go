package agent

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestFilesShareASlowUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, bytesPerSecond, maxAttemptCount = 100, 250_000, 120
		var uplink cluster
		var senderCount, attemptCount atomic.Int64
		send := func(timeout time.Duration) error {
			attemptCount.Add(1)
			senderCount.Add(1)
			defer senderCount.Add(-1)
			for sentBytes, startTime := int64(0), time.Now(); sentBytes < sourceapi.TargetBodyBytes; sentBytes += bytesPerSecond / senderCount.Load() {
				if time.Sleep(time.Second); time.Since(startTime) > timeout {
					return context.DeadlineExceeded
				}
			}
			return nil
		}
		var files sync.WaitGroup
		for range fileCount {
			files.Go(func() {
				for isSent := false; !isSent && attemptCount.Load() < maxAttemptCount; {
					isSent = uplink.upload(t.Context(), sourceapi.TargetBodyBytes, send) == nil
				}
			})
		}
		files.Wait()
		require.Less(t, attemptCount.Load(), int64(maxAttemptCount))
	})
}

func TestConflictIsRetriedLikeARefusal(t *testing.T) {
	require.Equal(t, maxRefusalRetryDelay, limitRetryDelay(maxRefusalRetryDelay, failure.Errorf(failure.Conflict, "another page size")))
	require.Equal(t, maxCallRetryDelay, limitRetryDelay(maxRefusalRetryDelay, failure.Errorf(failure.Unavailable, "no owner")))
}

// checkTimeoutAfterHang returns an error if 5 calls without a reply have raised the timeout by over a second.
func checkTimeoutAfterHang(t *testing.T, byteCount int64) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		var uplink cluster
		for range 6 {
			require.Error(t, uplink.upload(t.Context(), byteCount, func(timeout time.Duration) error {
				if time.Sleep(timeout); timeout > callTimeout+time.Second {
					violation = fmt.Errorf("the timeout has grown to %s", timeout)
				}
				return context.DeadlineExceeded
			}))
		}
	})
	return violation
}

func TestHungCallsDoNotRaiseTheTimeout(t *testing.T) {
	require.NoError(t, checkTimeoutAfterHang(t, 4096))
	knownbug.ExpectFailure(t, "a503", "has grown", checkTimeoutAfterHang(t, sourceapi.TargetBodyBytes))
}

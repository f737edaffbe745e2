package objectstore

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

func TestRetryOfALargeBodyTakesMoreTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countRetries := func(byteCount int64) (count int) {
			for budget := new(retryBudget); budget.takeTokens(classWrite, byteCount, false); {
				count++
			}
			return count
		}
		assert.Equal(t, maxRetryTokens, countRetries(1000))
		assert.Equal(t, maxRetryTokens/maxTokensPerRetry, countRetries(64<<20))
	})
}

func TestWaitingClassesShareOneBudgetEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := new(retryBudget)
		for budget.takeTokens(classRead, 0, false) {
		}
		const tokenPollInterval = minRefillInterval / pollsPerRefill
		var counts [classCount]int
		for range time.Minute / tokenPollInterval {
			for class := range classCount {
				if budget.takeTokens(class, 0, class == classUrgentWrite) {
					counts[class]++
				}
			}
			time.Sleep(tokenPollInterval)
		}
		for _, count := range counts {
			assert.InDelta(t, 60*retryTokensPerSecond/int(classCount), count, 5)
		}
	})
}

func TestRepeatedCallsStayWithinTheBudgetDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, outageSeconds = 200, 120
		target, outageEnd := newSimulatedEndpoint(), time.Now().Add(outageSeconds*time.Second)
		var callers sync.WaitGroup
		var failedCount atomic.Int64
		respond := func(int32) (time.Duration, error) {
			if time.Now().After(outageEnd) {
				return simulatedLatency, nil
			}
			failedCount.Add(1)
			return time.Millisecond, errRefused
		}
		for range callerCount {
			callers.Go(func() {
				for isDone := false; !isDone; {
					isDone = simulateCall(t, target, urgentWrite, respond) == nil
				}
			})
		}
		callers.Wait()
		// The window halves from callerCount to one call, which is repeated after each timeout.
		freeCount := callerCount + int(outageSeconds*time.Second/defaultProgressTimeout)
		assert.LessOrEqual(t, int(failedCount.Load()), freeCount+maxRetryTokens+outageSeconds*retryTokensPerSecond)
		assert.Less(t, time.Since(outageEnd), time.Second)
	})
}

// The lag test of package stream relies on this bound in its fake store.
func TestUrgentWritesResumeWithinTwoSecondsOfALongSilentOutage(t *testing.T) {
	for _, outageSeconds := range []int{16, 44, 61, 120} {
		synctest.Test(t, func(t *testing.T) {
			const callerCount = 8
			target, outageEnd := newSimulatedEndpoint(), time.Now().Add(time.Duration(outageSeconds)*time.Second)
			respond := func(int32) (time.Duration, error) {
				if time.Now().After(outageEnd) {
					return simulatedLatency, nil
				}
				return time.Hour, errRefused
			}
			var callers sync.WaitGroup
			for range callerCount {
				callers.Go(func() {
					for isDone := false; !isDone; {
						isDone = simulateCall(t, target, urgentWrite, respond) == nil
					}
				})
			}
			callers.Wait()
			assert.Less(t, time.Since(outageEnd), 2*time.Second, "after an outage of %d s", outageSeconds)
		})
	}
}

func TestUniformlySlowWritesAreNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newSimulatedEndpoint()
		countHedges := func() int64 {
			startCount := target.counters.hedges.Load()
			for range 20 {
				assert.NoError(t, simulateCall(t, target, urgentWrite, func(int32) (time.Duration, error) { return 2 * time.Second, nil }))
			}
			return target.counters.hedges.Load() - startCount
		}
		assert.Positive(t, countHedges())
		assert.Zero(t, countHedges())
	})
}

func TestDialEndsWithItsAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pendingDialCount atomic.Int64
		transport := &http.Transport{DialContext: bindDialToAttempt(func(ctx context.Context, _, _ string) (net.Conn, error) {
			pendingDialCount.Add(1)
			defer pendingDialCount.Add(-1)
			contextutil.Sleep(ctx, 30*time.Second)
			return nil, errRefused
		})}
		time.AfterFunc(10*time.Second, func() {
			synctest.Wait()
			assert.EqualValues(t, maxLiveAttemptCount, pendingDialCount.Load())
		})
		_, err := executeCall(t.Context(), newSimulatedEndpoint(), urgentWrite, func(ctx context.Context) (*http.Response, error) {
			return transport.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, "http://store.invalid/", nil))
		})
		assert.Error(t, err)
		synctest.Wait()
		assert.Zero(t, pendingDialCount.Load())
	})
}

// The simulated store answers one request in twenty after 5 s, and drops the others.
func TestRareSlowAnswersLowerTheRequestRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, overloadEnd := newSimulatedEndpoint(), time.Now().Add(4*time.Minute)
		var callers sync.WaitGroup
		var requestCount atomic.Int64
		respond := func(int32) (time.Duration, error) {
			if requestCount.Add(1)%20 == 0 {
				return 5 * time.Second, nil
			}
			return time.Hour, nil
		}
		for range 100 {
			callers.Go(func() {
				for time.Now().Before(overloadEnd) {
					_ = simulateCall(t, target, urgentWrite, respond)
				}
			})
		}
		time.Sleep(2 * time.Minute)
		startCount := requestCount.Load()
		callers.Wait()
		assert.Less(t, requestCount.Load()-startCount, int64(2*120), "requests in the last 120 s")
	})
}

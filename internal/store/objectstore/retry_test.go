package objectstore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

// These tests run in simulated time.

var (
	errRefused  = errors.New("connection refused")
	bulkWrite   = callOptions{method: MethodPut, class: classWrite, stallAfter: bulkStallAfter}
	urgentWrite = callOptions{method: MethodPut, class: classUrgentWrite, hedgeAfter: 150 * time.Millisecond, stallAfter: urgentStallAfter}
)

const simulatedLatency = 70 * time.Millisecond

func newSimulatedEndpoint() *endpoint {
	return &endpoint{counters: newCounters(), retryBudget: new(retryBudget), progressTimeout: defaultProgressTimeout}
}

// simulateCall runs a call whose attempts, numbered from 1, take the latency and result that respond returns.
func simulateCall(t *testing.T, target *endpoint, options callOptions, respond func(number int32) (time.Duration, error)) error {
	var attemptCount atomic.Int32
	_, err := executeCall(t.Context(), target, options, func(ctx context.Context) (struct{}, error) {
		latency, err := respond(attemptCount.Add(1))
		select {
		case <-time.After(latency):
			return struct{}{}, err
		case <-ctx.Done():
			return struct{}{}, ctx.Err()
		}
	})
	return err
}

func TestUploadThatAlwaysStallsTenSecondsFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, options := range []callOptions{bulkWrite, urgentWrite} {
			assert.NoError(t, simulateCall(t, newSimulatedEndpoint(), options, func(int32) (time.Duration, error) { return 10 * time.Second, nil }))
		}
	})
}

func TestUnansweredRequestIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for options, expectedDelay := range map[callOptions]time.Duration{bulkWrite: bulkStallAfter, urgentWrite: urgentWrite.hedgeAfter} {
			start := time.Now()
			require.NoError(t, simulateCall(t, newSimulatedEndpoint(), options, func(number int32) (time.Duration, error) {
				if number == 1 {
					return time.Hour, nil
				}
				return simulatedLatency, nil
			}))
			assert.Equal(t, expectedDelay+simulatedLatency, time.Since(start))
		}
	})
}

func TestUrgentWriteWithSlowHedgesGetsAThirdAndAFourthAttempt(t *testing.T) {
	for slowCount, expectedDelay := range map[int32]time.Duration{2: 160 * time.Millisecond, 3: 180 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			start, options := time.Now(), urgentWrite
			options.hedgeAfter = 140 * time.Millisecond
			require.NoError(t, simulateCall(t, newSimulatedEndpoint(), options, func(number int32) (time.Duration, error) {
				if number <= slowCount {
					return time.Hour, nil
				}
				return simulatedLatency, nil
			}))
			assert.Equal(t, expectedDelay+simulatedLatency, time.Since(start))
		})
	}
}

func TestProgressingTransferHasNoDeadlineAndNoDuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newSimulatedEndpoint()
		_, err := executeCall(t.Context(), target, bulkWrite, func(ctx context.Context) (struct{}, error) {
			for range 600 {
				time.Sleep(time.Second)
				ctx.Value(attemptContextKey{}).(*attempt).recordProgress(1)
			}
			return struct{}{}, ctx.Err()
		})
		require.NoError(t, err)
		assert.EqualValues(t, 1, target.counters.byMethod[MethodPut].requests.Load())
	})
}

func TestOutageShowsInHealthAndEndsCalls(t *testing.T) {
	for name, latency := range map[string]time.Duration{"refusing": time.Millisecond, "silent": time.Hour} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				target, start := newSimulatedEndpoint(), time.Now()
				time.AfterFunc(time.Second, func() { assert.False(t, target.hasOutage()) })
				time.AfterFunc(3*time.Second, func() { assert.True(t, target.hasOutage()) })
				err := simulateCall(t, target, urgentWrite, func(int32) (time.Duration, error) { return latency, errRefused })
				assert.Equal(t, failure.Unavailable, failure.CodeOf(err))
				assert.WithinDuration(t, start.Add(defaultProgressTimeout), time.Now(), time.Second)
				require.NoError(t, simulateCall(t, target, urgentWrite, func(int32) (time.Duration, error) { return simulatedLatency, nil }))
				assert.False(t, target.hasOutage())
			})
		})
	}
}

func TestRetriesAreBoundedDuringAnOutageAndResumeAfterIt(t *testing.T) {
	for _, scenario := range []struct {
		name           string
		callCount      int
		failureLatency time.Duration
		maxResumeTime  time.Duration
	}{
		{"refusing, 8 calls", 8, time.Millisecond, 600 * time.Millisecond},
		{"silent, 8 calls", 8, time.Hour, 700 * time.Millisecond},
		{"refusing, 1000 calls", 1000, time.Millisecond, time.Second},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const outageSeconds = 10
				target, outageEnd := newSimulatedEndpoint(), time.Now().Add(outageSeconds*time.Second)
				var failedCount atomic.Int64
				var calls sync.WaitGroup
				for range scenario.callCount {
					calls.Go(func() {
						assert.NoError(t, simulateCall(t, target, urgentWrite, func(int32) (time.Duration, error) {
							if time.Now().Before(outageEnd) {
								failedCount.Add(1)
								return scenario.failureLatency, errRefused
							}
							return simulatedLatency, nil
						}))
					})
				}
				calls.Wait()
				t.Logf("%d requests during the outage; all calls ended %s after it", failedCount.Load(), time.Since(outageEnd))
				assert.LessOrEqual(t, int(failedCount.Load()), scenario.callCount+maxRetryTokens+outageSeconds*retryTokensPerSecond)
				assert.Less(t, time.Since(outageEnd), scenario.maxResumeTime)
			})
		})
	}
}

// The simulated store is a FIFO queue that also serves cancelled requests.
func TestSaturatedStoreDrainsItsBacklog(t *testing.T) {
	const (
		serviceTime  = 4 * time.Millisecond
		callInterval = 10 * time.Millisecond
		backlog      = 2 * time.Second
	)
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var calls sync.WaitGroup
		var failedCount atomic.Int64
		target, idleAt := newSimulatedEndpoint(), time.Now().Add(backlog)
		enqueueRequest := func(int32) (time.Duration, error) {
			mutex.Lock()
			defer mutex.Unlock()
			latency := max(0, time.Until(idleAt)) + serviceTime
			idleAt = time.Now().Add(latency)
			return latency, nil
		}
		for range 30 * time.Second / callInterval {
			calls.Go(func() {
				if simulateCall(t, target, urgentWrite, enqueueRequest) != nil {
					failedCount.Add(1)
				}
			})
			time.Sleep(callInterval)
		}
		latency, _ := enqueueRequest(1)
		calls.Wait()
		t.Logf("%d requests", target.counters.byMethod[MethodPut].requests.Load())
		assert.Less(t, latency, simulatedLatency)
		assert.Zero(t, failedCount.Load())
	})
}

func TestSlowStoreWithFailingAndUnansweredRequestsCompletesEveryCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newSimulatedEndpoint()
		var calls sync.WaitGroup
		for worker := range 8 {
			calls.Go(func() {
				for index := range 40 {
					assert.NoError(t, simulateCall(t, target, urgentWrite, func(number int32) (time.Duration, error) {
						switch phase := (worker + index) % 10; {
						case number == 1 && phase == 0:
							return time.Second, errRefused
						case number == 1 && phase == 5:
							return time.Hour, nil
						}
						return time.Second, nil
					}))
				}
			})
		}
		calls.Wait()
	})
}

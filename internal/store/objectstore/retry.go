package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
)

const (
	initialBackoff   = 10 * time.Millisecond
	maxBackoff       = 250 * time.Millisecond
	urgentStallAfter = 400 * time.Millisecond
	bulkStallAfter   = 2 * time.Second
	// maxLiveAttemptCount bounds the concurrent attempts of one call.
	maxLiveAttemptCount = 4
	// The hedges of an urgent write follow each other by one part in hedgeSpacingDivisor of the first one's delay.
	// Few first attempts are that late, so this cuts the tail for fewer requests than an earlier first hedge.
	hedgeSpacingDivisor = 7
	// maxHedgedResponseSize is the largest response that is requested again while it is arriving.
	maxHedgedResponseSize = 256 << 10
	// A larger body that has resumed after a pause may pause pauseAllowanceFactor times as long, up to maxPauseAllowance,
	// before the delays of a hedge and of the timeout begin. Transfers that share a slow link pause regularly.
	// A dead connection looks the same, so the allowance is below the 15 s in which the end of an outage must be noticed.
	pauseAllowanceFactor = 2
	maxPauseAllowance    = 14 * time.Second
)

var errStalled = errors.New("the store does not respond")

// callOptions describes one logical request, which may take several attempts.
type callOptions struct {
	method string
	key    string
	class  requestClass
	// hedgeAfter, if positive, is when the second attempt starts even if the first is progressing.
	// An urgent write starts a third and a fourth attempt soon after that.
	hedgeAfter time.Duration
	// stallAfter is how long all live attempts must be idle before another starts.
	stallAfter time.Duration
	// diagnosis is nil unless the call reads one object.
	diagnosis *readDiagnosis
}

// attempt is one HTTP request of a call.
type attempt struct {
	budget       *retryBudget
	counters     *counters
	cancel       context.CancelFunc
	done         <-chan struct{}
	startedAt    time.Time
	activeAfter  atomic.Int64 // Nanoseconds from startedAt to the latest progress.
	byteCount    atomic.Int64
	responseSize atomic.Int64
	// bulkActiveAfter is activeAfter for a body above maxHedgedResponseSize, and longestPause its largest increase.
	bulkActiveAfter atomic.Int64
	longestPause    atomic.Int64
	// isLate is set once a hedge of this attempt is due. Only the call's goroutine uses it.
	isLate bool
	// hasToken is set if the retry budget has paid for the attempt.
	hasToken bool
}

func (a *attempt) recordProgress(byteCount int) {
	a.activeAfter.Store(int64(time.Since(a.startedAt)))
	a.byteCount.Add(int64(byteCount))
}

func (a *attempt) recordBulkProgress() {
	elapsed := max(1, int64(time.Since(a.startedAt))) // Zero means that there was none.
	if previous := a.bulkActiveAfter.Swap(elapsed); previous > 0 {
		a.longestPause.Store(max(a.longestPause.Load(), elapsed-previous))
	}
}

// supersedesHedge reports whether the bulk transfer of a has resumed from a stall since hedge started, and hedge has not overtaken it.
func (a *attempt) supersedesHedge(hedge *attempt) bool {
	resumedAt := a.startedAt.Add(time.Duration(a.bulkActiveAfter.Load()))
	return time.Duration(a.longestPause.Load()) >= bulkStallAfter && resumedAt.After(hedge.startedAt) && a.byteCount.Load() >= hedge.byteCount.Load()
}

type attemptResult[T any] struct {
	attempt *attempt
	value   T
	err     error
}

// call schedules the attempts of one logical request. A stalled attempt is not
// cancelled, because it may be only slow; another one runs beside it.
type call[T any] struct {
	callOptions
	endpoint *endpoint
	send     func(context.Context) (T, error)
	backoff  backoff.ExponentialBackOff
	results  chan attemptResult[T]
	running  sync.WaitGroup

	startedAt    time.Time
	live         []*attempt
	attemptCount int
	// retryAt is when a failed attempt is replaced; zero if none is waiting.
	retryAt time.Time
	lastErr error
	// activeAt is when any attempt last started or transferred a byte.
	activeAt time.Time
	// progressedAt is when an attempt last transferred more than all earlier ones, maxByteCount.
	progressedAt time.Time
	maxByteCount int64
	// pauseEndsAt is the end of the allowance for a pause of the attempt that reached maxByteCount.
	pauseEndsAt time.Time
}

// executeCall runs send, concurrently if it is slow, until one attempt has a definite
// result or the endpoint's progress timeout expires. All attempts have ended when it returns.
func executeCall[T any](ctx context.Context, target *endpoint, options callOptions, send func(context.Context) (T, error)) (T, error) {
	meanLatency := target.getMeanLatency(options.class)
	progress.ExpectStepDuration(ctx, meanLatency)
	current := &call[T]{
		callOptions: options.adaptToLatency(meanLatency), endpoint: target, send: send, lastErr: errStalled,
		results: make(chan attemptResult[T]), startedAt: time.Now(), progressedAt: time.Now(),
		backoff: backoff.ExponentialBackOff{InitialInterval: initialBackoff, MaxInterval: maxBackoff, Multiplier: 2, RandomizationFactor: 0.5},
	}
	ctx, cancel := context.WithCancel(ctx)
	value, err := current.runAttempts(ctx)
	cancel()
	current.running.Wait()
	if current.attemptCount > 0 {
		target.windows[options.class].leave()
	}
	if err != nil {
		err = fmt.Errorf("%s %s: %w", options.method, options.key, err)
	}
	return value, err
}

func (c *call[T]) runAttempts(ctx context.Context) (none T, err error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	for reportedByteCount := int64(0); ; {
		delay, err := c.scheduleAttempt(ctx)
		if err != nil {
			return none, err
		}
		if c.maxByteCount > max(reportedByteCount, maxHedgedResponseSize) {
			reportedByteCount = c.maxByteCount
			progress.RecordStep(ctx)
		}
		if c.method == http.MethodPut && !c.retryAt.IsZero() {
			progress.RecordWriteFailure(ctx, c.progressedAt, fmt.Errorf("%s %s: %w", c.method, c.key, c.lastErr))
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		case result := <-c.results:
			if ctx.Err() == nil && c.recordResult(ctx, &result) {
				return result.value, result.err
			}
		}
		if err := ctx.Err(); err != nil {
			return none, err
		}
	}
}

// recordResult reports whether result ends the call. It may replace the error of result.
func (c *call[T]) recordResult(ctx context.Context, result *attemptResult[T]) bool {
	index := slices.Index(c.live, result.attempt)
	if index < 0 {
		return false
	}
	c.removeAttempt(index)
	if isDefiniteResult(result.err) {
		c.recordSuccess(result.attempt)
		progress.RecordStep(ctx)
		return true
	}
	c.lastErr = result.err
	c.endpoint.counters.byMethod[c.method].errors.Add(1)
	if c.diagnosis != nil && (isArchived(result.err) || len(c.live) == 0 && c.diagnosis.isUnreadable()) {
		result.err = c.concludeUnreadable()
		return true
	}
	c.endpoint.recordFailure(c.class, result.err)
	c.retryAt = time.Now().Add(c.backoff.NextBackOff())
	switch {
	case c.diagnosis == nil || !mayBeCausedByObject(result.err):
		return !isRetryable(result.err)
	case isRetryable(result.err):
		c.diagnosis.recordFailure(ctx, &c.running)
		return false
	default:
		// A refusal is final unless it concerns only this object, as after the loss of its encryption key.
		return !c.diagnosis.tryControlRound(ctx)
	}
}

func (c *call[T]) recordSuccess(finished *attempt) {
	latency, isSmall := time.Since(finished.startedAt), finished.byteCount.Load() <= maxHedgedResponseSize
	isPrompt := !finished.isLate && (latency <= maxUsefulLatency || !isSmall)
	c.endpoint.recordSuccess(c.class, finished.hasToken && isPrompt)
	c.endpoint.windows[c.class].recordSuccess(isPrompt)
	if isSmall {
		c.endpoint.recordLatency(c.class, latency)
	}
}

// concludeUnreadable ends the call with a verdict on the object, which is no sign of an outage.
func (c *call[T]) concludeUnreadable() error {
	c.endpoint.recordSuccess(c.class, true)
	return NewUnreadableError(c.key, c.lastErr)
}

func (c *call[T]) newTimeoutError() error {
	if c.diagnosis != nil && c.diagnosis.isUnreadable() {
		return c.concludeUnreadable()
	}
	if c.attemptCount > 0 {
		c.endpoint.recordTimeout(c.class)
	}
	// The cause is not wrapped: callers would take a dial timeout for their own deadline.
	return failure.Errorf(failure.Unavailable, "object store made no progress for %s in %d attempts: %s",
		c.endpoint.progressTimeout, c.attemptCount, c.lastErr.Error())
}

// scheduleAttempt starts an attempt if one is due, and returns when to check again.
func (c *call[T]) scheduleAttempt(ctx context.Context) (time.Duration, error) {
	c.collectProgress()
	c.cancelSupersededHedges()
	if delay := time.Until(c.pauseEndsAt); delay > 0 && c.retryAt.IsZero() {
		return min(delay, c.stallAfter), nil
	}
	isStalled := time.Since(c.activeAt) >= c.stallAfter
	if min(time.Since(c.progressedAt), time.Since(c.pauseEndsAt)) >= c.endpoint.progressTimeout {
		if isStalled || len(c.live) == 0 {
			return 0, c.newTimeoutError()
		}
		return time.Until(c.activeAt.Add(c.stallAfter)), nil
	}
	if c.attemptCount == 0 {
		return c.scheduleFirstAttempt(ctx), nil
	}
	if delay := time.Until(c.getNextAttemptTime()); delay > 0 {
		return delay, nil
	}
	isHedge := c.retryAt.IsZero()
	for _, live := range c.live {
		live.isLate = live.isLate || isHedge
	}
	// While first attempts take tokens they drain the reserve, which would starve the calls that wait for an answer.
	keepsReserve := isHedge && !c.endpoint.windows[c.class].isLimited()
	if !c.endpoint.retryBudget.takeTokens(c.class, c.maxByteCount, keepsReserve) {
		return c.endpoint.retryBudget.drawPollDelay(), nil
	}
	if isHedge {
		c.endpoint.counters.hedges.Add(1)
	} else {
		c.endpoint.counters.retries.Add(1)
	}
	if isStalled && len(c.live) > 0 {
		c.endpoint.recordFailure(c.class, errStalled)
		if c.diagnosis != nil && time.Since(c.startedAt) >= minDiagnosedStallTime {
			c.diagnosis.recordFailure(ctx, &c.running)
		}
	}
	c.startAttempt(ctx, true)
	return time.Until(c.getNextAttemptTime()), nil
}

// scheduleFirstAttempt needs room in the window of its class, or else a token.
func (c *call[T]) scheduleFirstAttempt(ctx context.Context) time.Duration {
	window, budget := &c.endpoint.windows[c.class], c.endpoint.retryBudget
	needsToken := !window.tryEnter(false)
	if needsToken && !window.tryEnter(budget.takeTokens(c.class, 0, false)) {
		return budget.drawPollDelay()
	}
	c.startAttempt(ctx, needsToken)
	return time.Until(c.getNextAttemptTime())
}

func (c *call[T]) getNextAttemptTime() time.Time {
	switch {
	case !c.retryAt.IsZero():
		return c.retryAt
	case c.attemptCount == 1 && c.hedgeAfter > 0:
		return c.live[0].startedAt.Add(c.hedgeAfter)
	case c.attemptCount < maxLiveAttemptCount && c.hedgeAfter > 0 && c.class == classUrgentWrite:
		return c.live[0].startedAt.Add(c.hedgeAfter + time.Duration(c.attemptCount-1)*c.hedgeAfter/hedgeSpacingDivisor)
	default:
		return c.activeAt.Add(c.stallAfter)
	}
}

func (c *call[T]) collectProgress() {
	if c.diagnosis != nil {
		// A diagnosis that advances is progress, so that a slow one reaches its verdict.
		if advancedAt := c.diagnosis.getAdvancedAt(); advancedAt.After(c.progressedAt) {
			c.progressedAt = advancedAt
		}
	}
	for _, live := range c.live {
		byteCount := live.byteCount.Load()
		activeAt := live.startedAt.Add(time.Duration(live.activeAfter.Load()))
		if activeAt.After(c.activeAt) {
			c.activeAt = activeAt
		}
		if byteCount > c.maxByteCount {
			c.maxByteCount, c.progressedAt = byteCount, activeAt
			c.pauseEndsAt = activeAt.Add(min(pauseAllowanceFactor*time.Duration(live.longestPause.Load()), maxPauseAllowance))
		}
		if live.responseSize.Load() > maxHedgedResponseSize {
			c.hedgeAfter, c.stallAfter = 0, max(c.stallAfter, bulkStallAfter)
		}
	}
}

// cancelSupersededHedges frees the bandwidth that duplicates of a slow transfer would take from it.
func (c *call[T]) cancelSupersededHedges() {
	for index := len(c.live) - 1; index > 0; index-- {
		if slices.ContainsFunc(c.live[:index], func(earlier *attempt) bool { return earlier.supersedesHedge(c.live[index]) }) {
			c.removeAttempt(index)
		}
	}
}

func (c *call[T]) startAttempt(ctx context.Context, hasToken bool) {
	if len(c.live) == maxLiveAttemptCount {
		// The oldest attempt stays, so that a store that is slow for every request still answers.
		c.removeAttempt(1)
	}
	ctx, cancel := context.WithCancel(ctx)
	started := &attempt{
		budget: c.endpoint.retryBudget, counters: c.endpoint.counters,
		cancel: cancel, done: ctx.Done(), startedAt: time.Now(), hasToken: hasToken,
	}
	c.live = append(c.live, started)
	c.attemptCount++
	c.retryAt, c.activeAt = time.Time{}, started.startedAt
	c.endpoint.counters.byMethod[c.method].requests.Add(1)
	c.running.Go(func() {
		value, err := c.send(context.WithValue(ctx, attemptContextKey{}, started))
		select {
		case c.results <- attemptResult[T]{started, value, translateError(c.method, err)}:
		case <-ctx.Done():
		}
	})
}

func (c *call[T]) removeAttempt(index int) {
	c.collectProgress()
	c.live[index].cancel()
	c.live = slices.Delete(c.live, index, index+1)
}

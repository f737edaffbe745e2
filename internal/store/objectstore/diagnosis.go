package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

const (
	// minDiagnosedFailureCount keeps isolated errors from causing control requests.
	minDiagnosedFailureCount = 2
	// minDiagnosedStallTime keeps a store that is only slow from receiving them.
	minDiagnosedStallTime = 5 * time.Second
	// minFreshPassCount is the number of control rounds that must pass during a call before
	// it relies on the evidence of earlier calls.
	minFreshPassCount = 2
	controlTimeout    = 10 * time.Second
	// minFailedProbeCount consecutive probes must fail for a verdict on an object whose body is open.
	minFailedProbeCount = conclusiveScore / 2
	// probeTimeoutFactor times the duration of a control round is the timeout of its probe.
	probeTimeoutFactor = 4
	// noProbe is the receivedByteCount of a control round without an open body.
	noProbe = -1
)

// readRequest identifies a read. Ranges are separate, because a store may fail only some of an object.
type readRequest struct {
	method    string
	key       string
	byteRange string
}

// readDiagnosis decides for one call whether its failures belong to the object or to the store.
// After a failure it runs a control round: the same method on an absent key next to the failing
// one, which throttling of the prefix would also hit, and on an object that was readable recently,
// which an outage of the store's data path would also hit. See journal/unreadable-objects.md.
type readDiagnosis struct {
	client  *Client
	request readRequest
	// failureCount and bodyStallCount are used only by the call's goroutine.
	failureCount   int
	bodyStallCount int
	isRoundRunning atomic.Bool
	// openBodyCount is the number of attempts that are receiving the object. A stall alone is then no evidence against
	// the object: a limit on bandwidth causes it too, and the one-byte reads of a control round pass that limit.
	openBodyCount atomic.Int32
	// failedProbeCount is the number of consecutive failures of probeNextByte.
	failedProbeCount atomic.Int32

	mutex      sync.Mutex
	passCount  int
	maxScore   int
	advancedAt time.Time
}

// bodyStartKey is the context key of a func() to call when a response with a success status begins.
type bodyStartKey struct{}

// trackAttempt returns the context of one attempt, whose response counts in openBodyCount until end.
func (d *readDiagnosis) trackAttempt(ctx context.Context) (_ context.Context, end func()) {
	var bodyCount int32
	return context.WithValue(ctx, bodyStartKey{}, func() {
		bodyCount++
		d.openBodyCount.Add(1)
	}), func() { d.openBodyCount.Add(-bodyCount) }
}

// recordFailure starts a control round in rounds if one is due. The call goes on meanwhile.
func (d *readDiagnosis) recordFailure(ctx context.Context, rounds *sync.WaitGroup, receivedByteCount int64) {
	if d.openBodyCount.Load() > 0 {
		d.recordBodyStall()
	} else {
		receivedByteCount = noProbe
	}
	d.failureCount++
	if d.failureCount >= minDiagnosedFailureCount && d.isRoundRunning.CompareAndSwap(false, true) {
		rounds.Go(func() {
			defer d.isRoundRunning.Store(false)
			if d.waitForToken(ctx) {
				d.runControlRound(ctx, receivedByteCount)
			}
		})
	}
}

// recordBodyStall gives a stalled body as much time as the control rounds of a verdict would.
func (d *readDiagnosis) recordBodyStall() {
	if d.bodyStallCount++; d.bodyStallCount <= minDiagnosedFailureCount+conclusiveScore {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.advancedAt = time.Now()
	}
}

// waitForToken reports false if ctx ends first.
func (d *readDiagnosis) waitForToken(ctx context.Context) bool {
	for !d.client.retryBudget.takeTokens(classControl, 0, false) {
		if !contextutil.Sleep(ctx, d.client.retryBudget.drawPollDelay()) {
			return false
		}
	}
	return true
}

// tryControlRound is runControlRound if the budget has a token now.
func (d *readDiagnosis) tryControlRound(ctx context.Context) bool {
	return d.client.retryBudget.takeTokens(classControl, 0, false) && d.runControlRound(ctx, noProbe)
}

// runControlRound reports whether the store answered both control requests. The caller has taken a token.
func (d *readDiagnosis) runControlRound(ctx context.Context, receivedByteCount int64) bool {
	client, target := d.client, d.client.selectEndpoint(d.client.BucketKey(d.request.key))
	controlKey, hasControlKey := client.findControlKey(ctx, d.request.key)
	if !hasControlKey {
		return false
	}
	startedAt := time.Now()
	err := client.sendControlRequest(ctx, target, d.request.method, formatAdjacentKey(d.request.key), 0)
	if err == nil || errors.Is(err, ErrNotFound) {
		err = client.readControlKey(ctx, d.request.method, controlKey)
	}
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, ErrNotFound) {
			client.evidence.recordRound(d.request, false)
		}
		return false
	}
	// The success repays the tokens of the failed attempt, and shows that there is no outage.
	target.recordSuccess(classRead, time.Since(startedAt) <= 2*readHedgeAfter)
	if receivedByteCount != noProbe && d.probeNextByte(ctx, target, receivedByteCount, time.Since(startedAt)) {
		return true
	}
	score := client.evidence.recordRound(d.request, true)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.passCount++; score > d.maxScore {
		d.maxScore, d.advancedAt = score, time.Now()
	}
	return true
}

// probeNextByte reads the first byte that an open body has not delivered, which a limit on bandwidth lets pass.
// It reports false if that read fails for a cause that may be the object.
func (d *readDiagnosis) probeNextByte(ctx context.Context, target *endpoint, receivedByteCount int64, roundDuration time.Duration) bool {
	probeCtx, cancel := context.WithTimeout(ctx, max(urgentStallAfter, probeTimeoutFactor*roundDuration))
	defer cancel()
	var rangeOffset int64
	_, _ = fmt.Sscanf(d.request.byteRange, "bytes=%d-", &rangeOffset) // Fails only for a read of the whole object.
	err := d.client.sendControlRequest(probeCtx, target, d.request.method, d.request.key, rangeOffset+receivedByteCount)
	if err == nil || ctx.Err() != nil || probeCtx.Err() == nil && !mayBeCausedByObject(err) {
		d.failedProbeCount.Store(0)
		return true
	}
	d.failedProbeCount.Add(1)
	return false
}

// getAdvancedAt returns when the evidence last grew beyond its earlier maximum, or recordBodyStall extended the call.
func (d *readDiagnosis) getAdvancedAt() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.advancedAt
}

func (d *readDiagnosis) isUnreadable() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	mayBeThrottled := d.openBodyCount.Load() > 0 && d.failedProbeCount.Load() < minFailedProbeCount
	return !mayBeThrottled && d.passCount >= minFreshPassCount && d.client.evidence.isConclusive(d.request)
}

// formatAdjacentKey returns an unused key that shares the longest possible prefix with key.
func formatAdjacentKey(key string) string {
	characters := []rune(key)
	return string(characters[:max(0, len(characters)-1)]) + "~"
}

// findControlKey returns a key other than failingKey. If the first objects that a client reads are
// unreadable, as the record of a starting node may be, only a listing can supply one.
func (c *Client) findControlKey(ctx context.Context, failingKey string) (key string, exists bool) {
	if key, exists = c.controlKeys.selectKey(failingKey); exists {
		return key, true
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	listedCount := 0
	for object, err := range c.List(ctx, "", "") {
		if listedCount++; err != nil || listedCount > maxControlKeyCount {
			break
		}
		c.controlKeys.addKey(object.Key)
	}
	return c.controlKeys.selectKey(failingKey)
}

func (c *Client) readControlKey(ctx context.Context, method, key string) error {
	err := c.sendControlRequest(ctx, c.selectEndpoint(c.BucketKey(key)), method, key, 0)
	if errors.Is(err, ErrNotFound) {
		c.controlKeys.removeKey(key)
	} else if err != nil && ctx.Err() == nil {
		c.controlKeys.demoteKey(key)
	}
	return err
}

// sendControlRequest makes one attempt to read the metadata of key, or its byte at offset.
func (c *Client) sendControlRequest(ctx context.Context, target *endpoint, method, key string, offset int64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	c.counters.byMethod[method].requests.Add(1)
	if method == MethodHead {
		_, err = c.sendHead(ctx, target, key)
	} else {
		_, err = c.sendGet(ctx, target, key, new(formatByteRange(offset, 1)))
	}
	if err = translateError(method, err); errors.Is(err, ErrInvalidRange) {
		return nil // The object is empty.
	}
	return err
}

package objectstore

import (
	"context"
	"errors"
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
	// minPassedProbeCount consecutive probes of one byte must pass before the response limit falls. Failures that are independent
	// of the size must lower it less often than responses raise it: a lower limit means more requests, and so more failures.
	minPassedProbeCount = 4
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
// which an outage of the store's data path would also hit. For a GET it then probes the first missing
// byte, which a link that limits the size or rate of responses lets pass. See journal/unreadable-objects.md.
type readDiagnosis struct {
	client  *Client
	request readRequest
	// read is nil for a HEAD.
	read *resumableRead
	// failureCount, bodyStallCount and stallOffset are used only by the call's goroutine.
	failureCount   int
	bodyStallCount int
	stallOffset    int64
	isRoundRunning atomic.Bool

	mutex sync.Mutex
	// passCount is the number of control rounds that have counted against the object since a probe last passed.
	passCount        int
	maxScore         int
	minResponseLimit int
	// unreadableOffset is the missing offset at which the evidence was last conclusive, or nil. A call with live
	// attempts ends only at its timeout, and one failed round just before that must not undo the verdict.
	unreadableOffset *int64
	advancedAt       time.Time
	// passedProbeCount is the number of consecutive probes that have passed at probeOffset.
	passedProbeCount int
	probeOffset      int64
}

// hasOpenBody reports whether an attempt is receiving the object. A limit on bandwidth may then be the cause of a stall.
func (d *readDiagnosis) hasOpenBody() bool { return d.read != nil && d.read.openBodyCount.Load() > 0 }

// recordFailure starts a control round in rounds if one is due. The call goes on meanwhile.
func (d *readDiagnosis) recordFailure(ctx context.Context, rounds *sync.WaitGroup) {
	hasOpenBody := d.hasOpenBody()
	if hasOpenBody {
		d.recordBodyStall()
	}
	d.failureCount++
	if d.failureCount >= minDiagnosedFailureCount && d.isRoundRunning.CompareAndSwap(false, true) {
		rounds.Go(func() {
			defer d.isRoundRunning.Store(false)
			// A probe that times out is another failure, and has taken as long as the next stall would.
			for d.waitForToken(ctx) && d.runControlRound(ctx, hasOpenBody) == roundProbeTimedOut {
				hasOpenBody = d.hasOpenBody()
			}
		})
	}
}

// recordBodyStall gives each pause of a body as much time as the control rounds of a verdict would.
func (d *readDiagnosis) recordBodyStall() {
	if offset := d.read.getMissingOffset(); offset > d.stallOffset {
		d.stallOffset, d.bodyStallCount = offset, 0
	}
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
	return d.client.retryBudget.takeTokens(classControl, 0, false) && d.runControlRound(ctx, d.hasOpenBody()) != roundFailed
}

type roundResult int

const (
	// roundFailed means that the store did not answer both control requests.
	roundFailed roundResult = iota
	roundPassed
	roundProbeTimedOut
)

// runControlRound needs a token, which the caller has taken.
func (d *readDiagnosis) runControlRound(ctx context.Context, hasOpenBody bool) roundResult {
	client, target := d.client, d.client.selectEndpoint(d.client.BucketKey(d.request.key))
	controlKey, hasControlKey := client.findControlKey(ctx, d.request.key)
	if !hasControlKey {
		return roundFailed
	}
	startedAt := time.Now()
	err := client.sendControlRequest(ctx, target, d.request.method, formatAdjacentKey(d.request.key))
	if err == nil || errors.Is(err, ErrNotFound) {
		err = client.readControlKey(ctx, d.request.method, controlKey)
	}
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, ErrNotFound) {
			client.evidence.recordRound(d.request, false)
		}
		return roundFailed
	}
	// The success shows that there is no outage, and repays the tokens of the failed attempt.
	// It does not pay for the hedges of an open body, which would overload a slow link.
	duration := time.Since(startedAt)
	target.recordSuccess(classRead, !hasOpenBody && duration <= 2*readHedgeAfter)
	if d.read == nil {
		d.recordEvidence()
		return roundPassed
	}
	return d.probeNextByte(ctx, target, hasOpenBody, max(urgentStallAfter, probeTimeoutFactor*duration))
}

// probeNextByte reads the first byte that no attempt has received. Only a failure of that read counts against the object.
func (d *readDiagnosis) probeNextByte(ctx context.Context, target *endpoint, hasOpenBody bool, timeout time.Duration) roundResult {
	probeCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	offset := d.read.getMissingOffset()
	switch err := d.client.sendByteRequest(probeCtx, target, d.request.key, offset); {
	case ctx.Err() != nil:
	case err == nil:
		d.recordPassedProbe(offset, hasOpenBody)
	case probeCtx.Err() != nil:
		d.recordEvidence()
		return roundProbeTimedOut
	case mayBeCausedByObject(err):
		d.recordEvidence()
	}
	return roundPassed
}

func (d *readDiagnosis) recordEvidence() {
	score := d.client.evidence.recordRound(d.request, true)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.passedProbeCount = 0
	if d.passCount++; score > d.maxScore {
		d.maxScore, d.advancedAt = score, time.Now()
	}
	if d.read != nil && d.passCount >= minFailedProbeCount && d.client.evidence.isConclusive(d.request) {
		d.unreadableOffset = new(d.read.getMissingOffset())
	}
}

// recordPassedProbe makes the attempts request less at once if they keep failing at offset, unless a response is only slow.
// The link may fail large responses, or the store each range that includes a later, damaged byte.
func (d *readDiagnosis) recordPassedProbe(offset int64, hasOpenBody bool) {
	d.client.evidence.recordRound(d.request, false)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.passCount, d.unreadableOffset = 0, nil
	if hasOpenBody {
		return
	}
	if offset != d.probeOffset {
		d.probeOffset, d.passedProbeCount = offset, 0
	}
	if d.passedProbeCount++; d.passedProbeCount < minPassedProbeCount {
		return
	}
	if limit := d.read.lowerResponseLimit(); d.minResponseLimit == 0 || limit < d.minResponseLimit {
		d.minResponseLimit, d.advancedAt = limit, time.Now()
	}
}

// getAdvancedAt returns when the evidence or the response limit last passed its earlier extreme, or recordBodyStall extended the call.
func (d *readDiagnosis) getAdvancedAt() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.advancedAt
}

func (d *readDiagnosis) isUnreadable() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unreadableOffset != nil && *d.unreadableOffset == d.read.getMissingOffset() {
		return true
	}
	mayBeThrottled := d.hasOpenBody() && d.passCount < minFailedProbeCount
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
	err := c.sendControlRequest(ctx, c.selectEndpoint(c.BucketKey(key)), method, key)
	if errors.Is(err, ErrNotFound) {
		c.controlKeys.removeKey(key)
	} else if err != nil && ctx.Err() == nil {
		c.controlKeys.demoteKey(key)
	}
	return err
}

// sendControlRequest makes one attempt to read the metadata or the first byte of key.
func (c *Client) sendControlRequest(ctx context.Context, target *endpoint, method, key string) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	if method == MethodHead {
		c.counters.byMethod[method].requests.Add(1)
		_, err := c.sendHead(ctx, target, key)
		return translateError(method, err)
	}
	err := c.sendByteRequest(ctx, target, key, 0)
	if errors.Is(err, ErrInvalidRange) {
		return nil // The object is empty.
	}
	return err
}

package replication

import "time"

const (
	// fullGroupBytes of unsynced frames start a group commit without delay.
	fullGroupBytes = 128 << 10
	// maxWastedDelayCount consecutive delays without a late append suspend pacing.
	maxWastedDelayCount = 8
	// probeIntervalCount intervals separate the delays that test whether to resume pacing.
	probeIntervalCount = 20
)

// pacer spaces group commits by an interval, because the three fsyncs and four
// messages of a group cost far more CPU time than the commits in it.
//
// A delay only slows down clients that all wait for a response before they send
// more. Their appends arrive early in the delay, so pacing is suspended
// while none arrives in its second half. See journal/commit-path.md.
type pacer struct {
	interval time.Duration

	lastGroupTime, lastDelayTime time.Time
	wastedDelayCount             int
}

// computeDelay returns how long the next group must wait.
func (p *pacer) computeDelay(now time.Time) time.Duration {
	if p.wastedDelayCount >= maxWastedDelayCount && now.Sub(p.lastDelayTime) < probeIntervalCount*p.interval {
		return 0
	}
	return max(0, p.interval-now.Sub(p.lastGroupTime))
}

// recordDelay records the result of a delay that began at startTime.
func (p *pacer) recordDelay(startTime time.Time, delay time.Duration, lastAppendTime time.Time) {
	p.lastDelayTime = startTime
	p.wastedDelayCount++
	if lastAppendTime.Sub(startTime) > delay/2 {
		p.wastedDelayCount = 0
	}
}

// recordGroup records the start of a group commit.
func (p *pacer) recordGroup(now time.Time) { p.lastGroupTime = now }

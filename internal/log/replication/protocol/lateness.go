package protocol

const (
	// lateTicks is the least silence that makes a heartbeat late. The owner sends one each tick.
	lateTicks = 3
	// maxGraceTicks bounds the delay of a failover from a starved machine that then disappears.
	maxGraceTicks = 5 * SuspectTicks
	// latePenaltyTicks is the grace that one late heartbeat adds. The first adds none, because
	// a single pause or lost connection says nothing about the next heartbeat.
	latePenaltyTicks = SuspectTicks / 2
	// decayDivisor is the number of ticks with heartbeats that remove one tick of grace.
	decayDivisor = 8
	// refillDivisor is the number of ticks within the suspect timeout that give back one tick of used grace.
	refillDivisor = 4
)

// lateness tells a busy owner from a failed one. The heartbeats of a node that lacks CPU are late
// many times before one misses the suspect timeout, and those of a node that fails just stop.
type lateness struct {
	score int // In 1/decayDivisor ticks.
	// used is the recent silence beyond the suspect timeout, in 1/refillDivisor ticks. Without it, an owner
	// that runs only long enough to send a heartbeat would renew its grace for ever.
	used int
}

// recordHeartbeat records a heartbeat that followed the previous one after silentTicks.
func (l *lateness) recordHeartbeat(silentTicks int) {
	l.score = max(0, l.score-silentTicks)
	if overdueTicks := silentTicks - SuspectTicks; overdueTicks > 0 {
		l.used = min(l.used+overdueTicks*refillDivisor, maxGraceTicks*refillDivisor)
	} else {
		l.used = max(0, l.used-silentTicks)
	}
	if silentTicks >= lateTicks {
		l.score = min(l.score+latePenaltyTicks*decayDivisor, (maxGraceTicks+latePenaltyTicks)*decayDivisor)
	}
}

// getGraceTicks returns the extension of the suspect timeout.
func (l *lateness) getGraceTicks() int {
	return max(0, min(l.score/decayDivisor-latePenaltyTicks, maxGraceTicks-l.used/refillDivisor))
}

package clock

import "bilberry.dev/bilberry/internal/base/chain"

// confirmation is the last time on which the store and every plausible clock agreed, in this process or an
// earlier one. Timestamps up to it may have been answered, and no later commit precedes it. It is zero if there is none.
type confirmation struct {
	time chain.Time
	// offset continues time by the monotonic clock. After a restart it lacks the downtime, so it is a lower bound.
	offset offset
}

// excludes reports whether remote has stepped back since c.
func (c confirmation) excludes(remote interval) bool {
	return c.time != 0 && remote.high < c.offset-Resolution
}

// isRefutedBy reports whether independent clocks show that the clocks which agreed on c were ahead.
// The nodes alone do not, since they may share a time server.
func (c confirmation) isRefutedBy(votes election) bool {
	if c.excludes(interval{votes.wall, votes.wall}) {
		return c.excludes(votes.store)
	}
	excludedCount := 0
	for _, peer := range votes.peers {
		if c.excludes(peer) {
			excludedCount++
		}
	}
	return excludedCount >= 2
}

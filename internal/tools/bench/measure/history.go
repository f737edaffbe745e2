// Package measure computes lag and latency from what a load generator recorded. It does no I/O.
// Times are offsets from the start of the measured interval, so those of the warm-up are negative.
package measure

import (
	"math"
	"sort"
	"time"

	"bilberry.dev/bilberry/internal/tools/workload"
)

// Attempt is one offered transaction. ErrorCode is empty if it was acknowledged, and then Txid is set.
type Attempt struct {
	Sequence                        int64
	Scheduled, Dispatched, Finished time.Duration
	Txid                            uint64
	ErrorCode                       string
}

// IsAcknowledged reports whether the transaction is known to be committed.
func (a Attempt) IsAcknowledged() bool { return a.ErrorCode == "" }

// Observation is the time at which a published position was first seen, and the owner at that time.
type Observation struct {
	Time  time.Duration
	Txid  uint64
	Owner string
}

// History is the record of one tenant. Observations increase in Time and in Txid.
type History struct {
	Tenant        string
	Class         workload.Class
	InitialOwner  string
	FirstSequence int64
	Attempts      AttemptLog
	Observations  []Observation
}

// ComputeLag returns the seconds from the acknowledgement of commit until a position at or
// above it was seen, or infinity if none was.
func (h History) ComputeLag(commit Attempt) Number {
	index := sort.Search(len(h.Observations), func(index int) bool { return h.Observations[index].Txid >= commit.Txid })
	if index == len(h.Observations) {
		return Number(math.Inf(1))
	}
	return Number(max(0, h.Observations[index].Time-commit.Finished).Seconds())
}

// FindOwner returns the last owner seen at or before at.
func (h History) FindOwner(at time.Duration) string {
	index := sort.Search(len(h.Observations), func(index int) bool { return h.Observations[index].Time > at })
	if index == 0 {
		return h.InitialOwner
	}
	return h.Observations[index-1].Owner
}

// ComputeRecoveryTime returns the seconds from since until the last moment at which any
// tenant had a commit that had been unpublished for longer than limit.
func ComputeRecoveryTime(histories []History, since, limit time.Duration) (seconds Number) {
	for _, history := range histories {
		for attempt := range history.Attempts.All() {
			if lag := history.ComputeLag(attempt); attempt.IsAcknowledged() && lag > Number(limit.Seconds()) {
				seconds = max(seconds, lag+Number((attempt.Finished-since).Seconds()))
			}
		}
	}
	return seconds
}

// CollectLatencies returns the latencies of the commits of class that were scheduled in [from, to).
func CollectLatencies(histories []History, class workload.Class, from, to time.Duration) *Histogram {
	latencies := NewHistogram()
	for _, history := range histories {
		if history.Class != class {
			continue
		}
		for attempt := range history.Attempts.All() {
			if attempt.IsAcknowledged() && attempt.Scheduled >= from && attempt.Scheduled < to {
				latencies.Record(attempt.Finished - attempt.Scheduled)
			}
		}
	}
	return latencies
}

// CountCommits returns the number of acknowledged transactions, those of the warm-up included.
func CountCommits(histories []History) (count int) {
	for _, history := range histories {
		for attempt := range history.Attempts.All() {
			if attempt.IsAcknowledged() {
				count++
			}
		}
	}
	return count
}

// ComputeTimeToCommit returns the seconds from since to the first acknowledgement
// of a transaction scheduled after it, or infinity if there is none.
func (h History) ComputeTimeToCommit(since time.Duration) Number {
	seconds := math.Inf(1)
	for attempt := range h.Attempts.All() {
		if attempt.IsAcknowledged() && attempt.Scheduled > since {
			seconds = min(seconds, (attempt.Finished - since).Seconds())
		}
	}
	return Number(seconds)
}

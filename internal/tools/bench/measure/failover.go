package measure

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A tenant is at its full rate once, for fullRateDuration, fullRateShare of the
	// transactions of every second are acknowledged within fullRateLatency.
	fullRateDuration = 5 * time.Second
	fullRateShare    = 0.9
	fullRateLatency  = 250 * time.Millisecond
	fullRateStep     = 100 * time.Millisecond
)

// FindLongestPause returns the longest time from the schedule of a transaction, between
// the warm-up and end, until the tenant acknowledged it or any later one.
func (h History) FindLongestPause(end time.Duration) (longest Interruption) {
	for pause := range h.listPauses() {
		if pause.StartSeconds < end.Seconds() && pause.GetSeconds() > longest.GetSeconds() {
			longest = pause
		}
	}
	return longest
}

// FindOutageStart returns the start of the longest time without an acknowledgement after the warm-up.
func (h History) FindOutageStart() (start time.Duration) {
	var times []time.Duration
	for attempt := range h.Attempts.All() {
		if attempt.IsAcknowledged() && attempt.Finished >= 0 {
			times = append(times, attempt.Finished)
		}
	}
	slices.Sort(times)
	var previous, longest time.Duration
	for _, current := range times {
		if current-previous > longest {
			start, longest = previous, current-previous
		}
		previous = current
	}
	return start
}

// ComputeTimeToFullRate returns the seconds from since until the tenant has worked off
// its backlog and keeps up with the offered load, or infinity if it does not before end.
func (h History) ComputeTimeToFullRate(since, end time.Duration) Number {
	attempts := slices.Collect(h.Attempts.All())
	for start := since; start+fullRateDuration <= end; start += fullRateStep {
		second := start
		for second < start+fullRateDuration && keepsUp(attempts, second) {
			second += time.Second
		}
		if second == start+fullRateDuration {
			return Number((start + fullRateStep + fullRateLatency - since).Seconds())
		}
	}
	return Number(math.Inf(1))
}

// keepsUp examines the second from start. attempts is in the order of schedule.
func keepsUp(attempts []Attempt, start time.Duration) bool {
	compare := func(attempt Attempt, at time.Duration) int { return cmp.Compare(attempt.Scheduled, at) }
	first, _ := slices.BinarySearchFunc(attempts, start, compare)
	end, _ := slices.BinarySearchFunc(attempts, start+time.Second, compare)
	promptCount := 0
	for _, attempt := range attempts[first:end] {
		if attempt.IsAcknowledged() && attempt.Finished-attempt.Scheduled <= fullRateLatency {
			promptCount++
		}
	}
	return float64(promptCount) >= fullRateShare*float64(end-first)
}

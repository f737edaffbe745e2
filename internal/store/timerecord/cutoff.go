package timerecord

import (
	"cmp"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

// FindCertainTime returns a commit time through which every commit was really made at or before limit.
func FindCertainTime(ranges []clock.UncertainRange, limit chain.Time) chain.Time {
	certainTime := limit
	for _, uncertain := range ranges {
		if !uncertain.IsProvisional() && limit >= uncertain.Until {
			continue
		}
		if latest := limit.Add(-uncertain.Offset); uncertain.Offset > 0 && latest < uncertain.Last {
			certainTime = min(certainTime, max(latest, uncertain.First-1))
		}
	}
	return certainTime
}

// FindLatestTime returns the latest true time of a commit or a creation that has recordedTime.
func FindLatestTime(ranges []clock.UncertainRange, recordedTime chain.Time) chain.Time {
	// A fork's creation time is not before its base, so it may be ahead of a clock that was itself behind.
	earliestReading, latestTime := recordedTime, recordedTime
	for _, uncertain := range ranges {
		if uncertain.First <= recordedTime && recordedTime <= uncertain.Last {
			earliestReading = min(earliestReading, recordedTime.Add(uncertain.Offset))
		}
	}
	for _, uncertain := range ranges {
		if uncertain.First <= recordedTime && earliestReading <= uncertain.Last {
			reading := min(recordedTime, uncertain.Last)
			latestTime = max(latestTime, min(reading.Add(uncertain.Offset), cmp.Or(uncertain.Until, math.MaxInt64)))
		}
	}
	return latestTime
}

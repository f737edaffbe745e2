package timerecord

import (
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

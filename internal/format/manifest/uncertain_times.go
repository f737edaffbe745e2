package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/clock"
)

// LacksUncertainTimes reports whether one of ranges affects a retained point of m, and is not in m.UncertainTimes.
func (m *Manifest) LacksUncertainTimes(ranges []clock.UncertainRange) bool {
	return m.GetState() != Expired && len(m.omitExpiredRanges(clock.OmitCovered(ranges, m.UncertainTimes))) > 0
}

// AddUncertainTimes merges ranges into m.UncertainTimes if it lacks any, and then removes those that have expired.
func (m *Manifest) AddUncertainTimes(ranges []clock.UncertainRange) {
	if m.LacksUncertainTimes(ranges) {
		m.UncertainTimes = m.omitExpiredRanges(clock.MergeRanges(m.UncertainTimes, ranges))
	}
}

// omitExpiredRanges modifies ranges.
func (m *Manifest) omitExpiredRanges(ranges []clock.UncertainRange) []clock.UncertainRange {
	return slices.DeleteFunc(ranges, func(uncertain clock.UncertainRange) bool {
		return uncertain.Last.Add(max(uncertain.Offset, 0)) < m.Horizon.Time
	})
}

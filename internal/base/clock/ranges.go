package clock

import (
	"cmp"
	"math"
	"slices"
)

// maxRangeCount bounds a stored list of ranges. Beyond it the oldest ranges are merged.
const maxRangeCount = 1024

// MergeRanges returns the ranges of both lists in ascending order of First, and modifies neither.
// A range of later replaces its provisional version in earlier.
func MergeRanges(earlier, later []UncertainRange) []UncertainRange {
	merged := slices.Clone(earlier)
	for _, next := range later {
		if next.IsCoveredBy(merged) {
			continue
		}
		merged = append(slices.DeleteFunc(merged, func(old UncertainRange) bool {
			return next.Covers(old) || (old.IsProvisional() && old.First == next.First && old.HasSameDirection(next))
		}), next)
	}
	slices.SortStableFunc(merged, func(a, b UncertainRange) int { return cmp.Compare(a.First, b.First) })
	for len(merged) > maxRangeCount {
		merged = mergeOldest(merged)
	}
	return merged
}

// mergeOldest replaces two of the three oldest ranges, which have the same direction, by one that covers both.
func mergeOldest(ranges []UncertainRange) []UncertainRange {
	removedIndex := 2
	if ranges[0].HasSameDirection(ranges[1]) {
		removedIndex = 1
	}
	removed := ranges[removedIndex]
	kept := &ranges[slices.IndexFunc(ranges, removed.HasSameDirection)]
	kept.Since = min(kept.Since, removed.Since)
	kept.Last = max(kept.Last, removed.Last)
	kept.Until = max(cmp.Or(kept.Until, math.MaxInt64), cmp.Or(removed.Until, math.MaxInt64))
	if removed.Offset.Abs() > kept.Offset.Abs() {
		kept.Offset = removed.Offset
	}
	return slices.Delete(ranges, removedIndex, removedIndex+1)
}

// IsCoveredBy reports whether r adds nothing to ranges.
func (r UncertainRange) IsCoveredBy(ranges []UncertainRange) bool {
	return slices.ContainsFunc(ranges, func(other UncertainRange) bool { return other.Covers(r) })
}

// OmitCovered returns a copy of candidates without those that add nothing to ranges.
func OmitCovered(candidates, ranges []UncertainRange) []UncertainRange {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate UncertainRange) bool { return candidate.IsCoveredBy(ranges) })
}

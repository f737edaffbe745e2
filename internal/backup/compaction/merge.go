package compaction

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
)

// TopLevel is the highest segment level.
const TopLevel = 3

const (
	// maxMergeBytes is the largest total stored size of the inputs of a merge.
	maxMergeBytes = 64 << 20
	// A segment of largeSegmentBytes moves to TopLevel by reference. That
	// includes a level-1 segment that was cut by size rather than by age.
	largeSegmentBytes = 12 << 20
)

// mergeInputCounts holds, by level, the number of small segments that starts a merge.
var mergeInputCounts = [TopLevel + 1]int{1: 8, 2: 8, 3: 32}

// Merge replaces Inputs, consecutive segments of Generation, with one segment of Level.
type Merge struct {
	Generation string
	Inputs     []segment.Ref
	Level      int
}

// PlanMerge returns the next merge that m needs. Segments of closed generations,
// and those that start at or before forcedTxid, go to TopLevel whatever their number.
func PlanMerge(m *manifest.Manifest, forcedTxid chain.Txid) (Merge, bool) {
	openIndex := findGenerationIndex(m)
	for index, generation := range m.Generations {
		for start, first := range generation.Segments {
			isForced := first.Level < TopLevel && (index < openIndex || first.FirstTxid <= forcedTxid)
			inputs, isFull := selectInputs(m, generation.Segments[start:], isForced)
			level := min(max(first.Level, 1), TopLevel)
			switch {
			case isForced, isFull && level < TopLevel:
				return Merge{Generation: generation.ID, Inputs: inputs, Level: TopLevel}, true
			case len(inputs) >= mergeInputCounts[level]:
				return Merge{Generation: generation.ID, Inputs: inputs, Level: min(level+1, TopLevel)}, true
			}
		}
	}
	return Merge{}, false
}

// selectInputs returns the longest prefix of segments that one merge can take.
// isFull reports that no later segment can ever join that prefix.
func selectInputs(m *manifest.Manifest, segments []segment.Ref, isForced bool) (inputs []segment.Ref, isFull bool) {
	var storedBytes, historyCost int64
	for index, ref := range segments {
		if ref.Level != segments[0].Level && (!isForced || ref.Level >= TopLevel) {
			return segments[:index], ref.Level > segments[0].Level
		}
		storedBytes += ref.StoredBytes()
		historyCost += ref.History.ReplayCost()
		isTooLarge := storedBytes > maxMergeBytes || ref.StoredBytes() >= largeSegmentBytes
		if isTooLarge || historyCost > computeReplayBudget(m)/2 || m.IsSegmentDamaged(ref) {
			return segments[:max(index, 1)], true
		}
	}
	return segments, false
}

// ReplaceSegments replaces the inputs of merge with output. Their other objects become garbage.
func ReplaceSegments(m *manifest.Manifest, merge Merge, output segment.Ref, now chain.Time) error {
	generation := m.FindGeneration(merge.Generation)
	if generation == nil {
		return fmt.Errorf("%w: generation %s was removed", ErrStale, merge.Generation)
	}
	haveSameObjects := func(a, b segment.Ref) bool { return slices.Equal(a.Objects, b.Objects) }
	start := slices.IndexFunc(generation.Segments, func(ref segment.Ref) bool { return ref.FirstTxid == output.FirstTxid })
	end := start + len(merge.Inputs)
	if start < 0 || end > len(generation.Segments) || generation.Segments[end-1].Last != output.Last ||
		!slices.EqualFunc(generation.Segments[start:end], merge.Inputs, haveSameObjects) {
		return fmt.Errorf("%w: txids %d to %d of generation %s", ErrStale, output.FirstTxid, output.Last.Txid, merge.Generation)
	}
	generation.Segments = slices.Replace(generation.Segments, start, end, output)
	if haveSameObjects(merge.Inputs[0], output) {
		return nil
	}
	AddReplacedSegments(m, merge.Inputs, now)
	return nil
}

// AddReplacedSegments makes the objects of replaced garbage, and drops their damage marks.
func AddReplacedSegments(m *manifest.Manifest, replaced []segment.Ref, now chain.Time) {
	garbage := manifest.NewSegmentGarbage(replaced)
	m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool {
		return slices.Contains(garbage.Keys, mark.Key)
	})
	m.AddGarbage(garbage, now)
}

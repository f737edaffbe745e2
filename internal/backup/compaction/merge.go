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
	// A segment of largeSegmentBytes moves to TopLevel by reference. That
	// includes a level-1 segment that was cut by size rather than by age.
	largeSegmentBytes = 8 << 20
	// smallMergeCount is the number of small segments of one level that starts a merge.
	smallMergeCount = 8
	// maxSmallMergeBytes is the largest total stored size of the inputs of that merge.
	maxSmallMergeBytes = 64 << 20

	// A final merge joins up to finalMergeCount top-level layers and maxFinalMergeBytes. It takes no layer above
	// maxSmallMergeBytes, so a busy tenant's transactions are merged once. See journal/page-major-layers.md.
	finalMergeCount    = 64
	maxFinalMergeBytes = 1 << 30
)

// Merge replaces Inputs, consecutive segments of Generation, with one segment of Level.
type Merge struct {
	Generation string
	Inputs     []segment.Ref
	Level      int
}

// PlanMerge returns the next merge that m needs. Segments of closed generations, and those that start at
// or before forcedTxid, go to TopLevel whatever their number, and smallMergeCount of them start a final merge.
func PlanMerge(m *manifest.Manifest, forcedTxid chain.Txid) (Merge, bool) {
	openIndex := findGenerationIndex(m)
	for _, planFrom := range []mergeRule{planSmallMerge, planFinalMerge} {
		for index, generation := range m.Generations {
			for start, first := range generation.Segments {
				isForced := index < openIndex || first.FirstTxid <= forcedTxid
				if inputs, level := planFrom(m, generation.Segments[start:], isForced); inputs != nil {
					return Merge{Generation: generation.ID, Inputs: inputs, Level: level}, true
				}
			}
		}
	}
	return Merge{}, false
}

// mergeRule returns the prefix of segments that is due for a merge, or nil, and the level of its output.
type mergeRule func(m *manifest.Manifest, segments []segment.Ref, isForced bool) (inputs []segment.Ref, level int)

func planSmallMerge(m *manifest.Manifest, segments []segment.Ref, isForced bool) ([]segment.Ref, int) {
	level := min(max(segments[0].Level, 1), TopLevel)
	isForced = isForced && level < TopLevel
	switch inputs, isFull := selectSmallInputs(m, segments, isForced); {
	case isForced, isFull && level < TopLevel:
		return inputs, TopLevel
	case len(inputs) >= smallMergeCount:
		return inputs, min(level+1, TopLevel)
	}
	return nil, 0
}

// selectSmallInputs returns the longest prefix of segments that a small merge can take.
// isFull reports that no later segment can ever join that prefix.
func selectSmallInputs(m *manifest.Manifest, segments []segment.Ref, isForced bool) (_ []segment.Ref, isFull bool) {
	var storedBytes int64
	for index, ref := range segments {
		if ref.Level != segments[0].Level && (!isForced || ref.Level >= TopLevel) {
			return segments[:index], ref.Level > segments[0].Level
		}
		storedBytes += ref.StoredBytes()
		if storedBytes > maxSmallMergeBytes || ref.StoredBytes() >= largeSegmentBytes || !canJoin(m, segments, index) {
			return segments[:max(index, 1)], true
		}
	}
	return segments, false
}

func planFinalMerge(m *manifest.Manifest, segments []segment.Ref, isForced bool) ([]segment.Ref, int) {
	var storedBytes int64
	count := 0
	for index, ref := range segments[:min(len(segments), finalMergeCount)] {
		if !ref.IsLayer() || ref.Level < TopLevel || ref.StoredBytes() > maxSmallMergeBytes ||
			!canJoin(m, segments, index) {
			isForced = isForced || ref.Level >= TopLevel // No later layer can join the prefix.
			break
		}
		if storedBytes += ref.StoredBytes(); storedBytes > maxFinalMergeBytes {
			return segments[:count], TopLevel
		}
		count++
	}
	if count == finalMergeCount || (isForced && count >= smallMergeCount) {
		return segments[:count], TopLevel
	}
	return nil, 0
}

// canJoin reports whether a merge of the segments before index can also take the one at index.
func canJoin(m *manifest.Manifest, segments []segment.Ref, index int) bool {
	switch ref := segments[index]; {
	case m.IsSegmentDamaged(ref) || ref.IsLayer() != segments[0].IsLayer():
		return false
	case index > 0 && ref.IsLayer():
		return ref.Layer.Continues(segments[index-1].Last)
	}
	return true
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

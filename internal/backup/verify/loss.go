package verify

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// MeasureSegment returns the transactions that cannot be read from the history
// of ref, or a zero range, and whether its merged section still reaches its end.
func MeasureSegment(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref) (unreadable chain.Range, isSkippable bool, err error) {
	last, err := readToEnd(segmentstore.ReadRecords(ctx, store, tenant, ref))
	if !failure.IsDamage(err) {
		return chain.Range{}, false, err
	}
	unreadable = chain.Range{FromTxid: ref.FirstTxid, FromTime: ref.FirstTime, ToTxid: ref.Last.Txid, ToTime: ref.Last.Time}
	if ref.FirstTxid <= last.Txid && last.Txid < ref.Last.Txid {
		unreadable.FromTxid, unreadable.FromTime = last.Txid+1, last.Time+1
	}
	if !ref.HasMerged() {
		return unreadable, false, nil
	}
	if err = readMergedSection(ctx, store, tenant, ref); failure.IsDamage(err) {
		return unreadable, false, nil
	}
	return unreadable, true, err
}

func readMergedSection(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref) error {
	spans, err := segmentstore.ListSpans(ctx, store, tenant, ref, block.Merged)
	if err != nil {
		return err
	}
	for _, err := range segmentstore.ReadSpans(ctx, store, parallel.FromSlice(segmentstore.CoalesceSpans(spans)), segmentstore.ReadOptions{}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// ComputeLostRanges derives the lost ranges from m.Damaged. generations holds all of
// m's generations, archived ones included. A loss ends before the next usable or pending snapshot, or at head.
func ComputeLostRanges(m *manifest.Manifest, generations []manifest.Generation, head chain.Position) []manifest.LostRange {
	var ranges []manifest.LostRange
	for _, damage := range m.Damaged {
		lost := manifest.LostRange{Range: damage.Range, Generation: damage.Generation, Key: damage.Key, Code: damage.Code}
		if oldest := generations[0]; damage.Kind == manifest.KindSnapshot && damage.Generation == oldest.ID {
			// Any later snapshot has a path through its parent.
			lost.FromTxid, lost.FromTime = oldest.Base.Txid, oldest.Base.Time
		} else if damage.Range == (chain.Range{}) {
			continue
		}
		next := findNextSnapshotBase(m, generations, lost.FromTxid, head)
		if damage.Skippable {
			next = chain.Position{Txid: damage.Range.ToTxid, Time: damage.Range.ToTime}
		}
		if next.Txid > lost.FromTxid {
			lost.ToTxid, lost.ToTime = next.Txid-1, max(lost.FromTime, next.Time-1)
			ranges = append(ranges, lost)
		}
	}
	return mergeOverlaps(ranges)
}

func findNextSnapshotBase(m *manifest.Manifest, generations []manifest.Generation, txid chain.Txid, head chain.Position) chain.Position {
	for _, generation := range generations {
		if generation.Base.Txid >= txid && (generation.IsPending() || m.HasUsableSnapshot(generation)) {
			return generation.Base
		}
	}
	return chain.Position{Txid: head.Txid + 1, Time: head.Time + 1}
}

func mergeOverlaps(ranges []manifest.LostRange) []manifest.LostRange {
	slices.SortStableFunc(ranges, func(a, b manifest.LostRange) int { return cmp.Compare(a.FromTxid, b.FromTxid) })
	var merged []manifest.LostRange
	for _, lost := range ranges {
		if len(merged) == 0 || lost.FromTxid > merged[len(merged)-1].ToTxid {
			merged = append(merged, lost)
		} else if last := &merged[len(merged)-1]; lost.ToTxid > last.ToTxid {
			last.ToTxid, last.ToTime = lost.ToTxid, lost.ToTime
		}
	}
	return merged
}

// ListRestorableRanges returns the retained transactions up to headTxid, less the lost ranges.
func ListRestorableRanges(m *manifest.Manifest, headTxid chain.Txid, headTime chain.Time) []chain.Range {
	if m.IsExpired() {
		return nil
	}
	oldest := m.OldestBase()
	next := chain.Range{FromTxid: max(oldest.Txid, m.Horizon.Txid), FromTime: max(oldest.Time, m.Horizon.Time)}
	var ranges []chain.Range
	appendRange := func(toTxid chain.Txid, toTime chain.Time) {
		if next.ToTxid, next.ToTime = toTxid, max(toTime, next.FromTime); next.FromTxid <= toTxid {
			ranges = append(ranges, next)
		}
	}
	for _, lost := range m.Lost {
		if lost.FromTxid > next.FromTxid {
			appendRange(min(lost.FromTxid-1, headTxid), min(lost.FromTime-1, headTime))
		}
		next.FromTxid, next.FromTime = max(next.FromTxid, lost.ToTxid+1), max(next.FromTime, lost.ToTime+1)
	}
	appendRange(headTxid, headTime)
	return ranges
}

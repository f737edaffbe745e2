package verify

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// AddMarks adds marks to m.Damaged, and replaces the earlier marks of the same objects.
func AddMarks(m *manifest.Manifest, marks []manifest.Damage) {
	m.Damaged = slices.DeleteFunc(m.Damaged, func(damage manifest.Damage) bool {
		return slices.ContainsFunc(marks, func(mark manifest.Damage) bool {
			// A pack can leave a gap in each of several generations, and the manifest's key stands for any wrong content.
			isShared := mark.Kind == manifest.KindPack || IsMarkOfWrongContent(m, mark)
			return mark.Key == damage.Key && (!isShared || (mark.Kind == damage.Kind && mark.Generation == damage.Generation &&
				mark.Range.FromTxid == damage.Range.FromTxid))
		})
	})
	m.Damaged = append(m.Damaged, marks...)
}

// IsMarkOfWrongContent reports whether mark stands for valid objects that restore another database than the recorded one.
func IsMarkOfWrongContent(m *manifest.Manifest, mark manifest.Damage) bool {
	return mark.Key == register.CopyKeys(catalog.ManifestKey(m.Tenant))[0]
}

// UpdateLostRanges derives m.Lost from m.Damaged and m.Gaps. It must follow every change of the marks or of the snapshots.
func UpdateLostRanges(ctx context.Context, store objectstore.Store, m *manifest.Manifest, head chain.Position) error {
	var generations []manifest.Generation
	if len(m.Damaged) > 0 {
		var err error
		if generations, err = catalog.ReadGenerations(ctx, store, m); err != nil {
			return err
		}
	}
	// The mark of a pack is obsolete once a segment holds its first transaction.
	m.Damaged = slices.DeleteFunc(m.Damaged, func(damage manifest.Damage) bool {
		return damage.Kind == manifest.KindPack && slices.ContainsFunc(generations, func(generation manifest.Generation) bool {
			return generation.Base.Txid < damage.Range.FromTxid && damage.Range.FromTxid <= generation.End().Txid
		})
	})
	dropExpiredMarks(m, slices.Concat(generations, m.Recovered))
	m.Lost = omitRecoveredTxids(m, computeLostRanges(m, generations, head))
	return nil
}

// dropExpiredMarks removes the marks of generations that m no longer has. The expiry of a lost archive
// cannot name those, and the mark of a pack would keep its stream's later packs for ever.
func dropExpiredMarks(m *manifest.Manifest, generations []manifest.Generation) {
	if slices.ContainsFunc(m.Archives, func(archive manifest.Archive) bool { return m.IsKeyDamaged(archive.Copies[0].Key) }) {
		return
	}
	m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool {
		return mark.Generation != "" &&
			!slices.ContainsFunc(generations, func(generation manifest.Generation) bool { return generation.ID == mark.Generation })
	})
}

// computeLostRanges takes all generations of m, archived ones included. A loss ends before the next
// usable snapshot, or at head. A pending snapshot ends none, because its base does not restore yet.
func computeLostRanges(m *manifest.Manifest, generations []manifest.Generation, head chain.Position) []manifest.LostRange {
	var ranges []manifest.LostRange
	for _, gap := range m.Gaps {
		ranges = append(ranges, gap.ToLostRange())
	}
	for _, damage := range m.Damaged {
		lost := manifest.LostRange{Range: damage.Range, Generation: damage.Generation, Key: damage.Key, Code: damage.Code}
		if oldest := generations[0]; damage.Kind == manifest.KindSnapshot && damage.Generation == oldest.ID {
			// Any later snapshot has a path through its parent.
			lost.FromTxid, lost.FromTime = oldest.Base.Txid, oldest.Base.Time
		} else if damage.Range == (chain.Range{}) {
			continue
		}
		next := findNextSnapshotBase(m, generations, lost.FromTxid, head)
		if damage.Skippable && damage.Range.ToTxid < next.Txid {
			next = chain.Position{Txid: damage.Range.ToTxid, Time: damage.Range.ToTime}
		}
		if next.Txid > lost.FromTxid {
			lost.ToTxid, lost.ToTime = next.Txid-1, max(lost.FromTime, next.Time-1)
			ranges = append(ranges, lost)
		}
	}
	return mergeOverlaps(ranges)
}

// omitRecoveredTxids splits ranges, which are ascending and disjoint, at the bases of m.Recovered.
func omitRecoveredTxids(m *manifest.Manifest, ranges []manifest.LostRange) []manifest.LostRange {
	for _, recovered := range m.Recovered {
		base := recovered.Base
		index := slices.IndexFunc(ranges, func(lost manifest.LostRange) bool {
			return lost.FromTxid <= base.Txid && base.Txid <= lost.ToTxid
		})
		if index < 0 || !m.HasUsableSnapshot(recovered) {
			continue
		}
		before, after := ranges[index], ranges[index]
		before.ToTxid, before.ToTime = base.Txid-1, max(before.FromTime, base.Time-1)
		after.FromTxid, after.FromTime, after.ToTime = base.Txid+1, base.Time+1, max(after.ToTime, base.Time+1)
		var parts []manifest.LostRange
		if before.FromTxid < base.Txid {
			parts = append(parts, before)
		}
		if base.Txid < after.ToTxid {
			parts = append(parts, after)
		}
		ranges = slices.Replace(ranges, index, index+1, parts...)
	}
	return ranges
}

func findNextSnapshotBase(
	m *manifest.Manifest, generations []manifest.Generation, txid chain.Txid, head chain.Position,
) chain.Position {
	for _, generation := range generations {
		if generation.Base.Txid >= txid && m.HasUsableSnapshot(generation) {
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

// ListRestorableRanges returns the retained transactions up to headTxid, less the ranges in excluded, which it reorders.
func ListRestorableRanges(
	m *manifest.Manifest, excluded []manifest.LostRange, headTxid chain.Txid, headTime chain.Time,
) []chain.Range {
	if m.IsExpired() {
		return nil
	}
	oldest := m.OldestBase()
	next := chain.Range{FromTxid: max(oldest.Txid, m.Horizon.Txid), FromTime: max(oldest.Time, m.Horizon.Time)}
	hasExpiredTimes := m.Horizon.Time > max(m.CreatedAt, oldest.Time) // A fork's first horizon is its creation.
	var ranges []chain.Range
	appendRange := func(toTxid chain.Txid, toTime chain.Time) {
		if next.ToTxid, next.ToTime = toTxid, max(toTime, next.FromTime); next.FromTxid <= toTxid {
			ranges = append(ranges, next)
		}
	}
	for _, lost := range mergeOverlaps(excluded) {
		// No retained time selects a txid before a lost range that starts at or before the horizon.
		if lost.FromTxid > next.FromTxid && (!hasExpiredTimes || lost.FromTime > m.Horizon.Time) {
			appendRange(min(lost.FromTxid-1, headTxid), min(lost.FromTime-1, headTime))
		}
		next.FromTxid, next.FromTime = max(next.FromTxid, lost.ToTxid+1), max(next.FromTime, lost.ToTime+1)
	}
	appendRange(headTxid, headTime)
	return ranges
}

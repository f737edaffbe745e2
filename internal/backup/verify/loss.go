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
// It reads only the archives that a loss overlaps. One that is damaged counts as lost, whether or not it is marked yet.
func UpdateLostRanges(ctx context.Context, store objectstore.Store, m *manifest.Manifest, head chain.Position) error {
	history := &generationReader{ctx: ctx, store: store, manifest: m, archives: map[string][]manifest.Generation{}}
	m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool {
		return isMarkExpired(m, mark) || (mark.Kind == manifest.KindPack && history.hasSegmentOf(mark.Range.FromTxid))
	})
	m.Lost = omitRecoveredTxids(m, computeLostRanges(history, head))
	return history.err
}

// isMarkExpired reports whether m shows, without its archives, that it no longer has the generation of mark.
func isMarkExpired(m *manifest.Manifest, mark manifest.Damage) bool {
	if mark.Generation == "" || hasGeneration(m.Generations, mark.Generation) || hasGeneration(m.Recovered, mark.Generation) {
		return false
	}
	hasTxids := mark.Kind != manifest.KindSnapshot && mark.Range != chain.Range{}
	return len(m.Archives) == 0 || (hasTxids && mark.Range.FromTxid <= m.OldestBase().Txid)
}

func hasGeneration(generations []manifest.Generation, id string) bool {
	return slices.ContainsFunc(generations, func(generation manifest.Generation) bool { return generation.ID == id })
}

// DropExpiredMarks reads every archive, and removes the marks of generations that
// m no longer has. It follows the expiry of a lost archive, which cannot name those.
func DropExpiredMarks(ctx context.Context, store objectstore.Store, m *manifest.Manifest) error {
	if slices.ContainsFunc(m.Archives, func(archive manifest.Archive) bool { return m.IsKeyDamaged(archive.Copies[0].Key) }) {
		return nil
	}
	generations, err := catalog.ReadGenerations(ctx, store, m)
	if err == nil {
		m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool {
			return mark.Generation != "" && !hasGeneration(generations, mark.Generation) && !hasGeneration(m.Recovered, mark.Generation)
		})
	}
	return err
}

// generationReader reads each archive of a manifest at most once, when a search reaches it.
type generationReader struct {
	ctx      context.Context
	store    objectstore.Store
	manifest *manifest.Manifest
	archives map[string][]manifest.Generation
	// err is the first error that is not damage. The results are then invalid.
	err error
}

func (r *generationReader) readArchive(archive manifest.Archive) []manifest.Generation {
	generations, isRead := r.archives[archive.Copies[0].Key]
	if !isRead && r.err == nil {
		_, generations, r.err = readArchiveObjects(r.ctx, r.store, r.manifest, archive)
		r.archives[archive.Copies[0].Key] = generations
	}
	return generations
}

// findFirst returns the oldest generation that ends at or after txid and satisfies isMatch, or nil.
func (r *generationReader) findFirst(txid chain.Txid, isMatch func(manifest.Generation) bool) *manifest.Generation {
	for index := range len(r.manifest.Archives) + 1 {
		generations := r.manifest.Generations
		if index < len(r.manifest.Archives) {
			if r.manifest.Archives[index].Last.Txid < txid {
				continue
			}
			generations = r.readArchive(r.manifest.Archives[index])
		}
		for _, generation := range generations {
			if generation.End().Txid >= txid && isMatch(generation) {
				return &generation
			}
		}
	}
	return nil
}

// hasSegmentOf reports whether a segment holds txid, which makes the mark of its pack obsolete.
func (r *generationReader) hasSegmentOf(txid chain.Txid) bool {
	holder := r.findFirst(txid, func(manifest.Generation) bool { return true })
	return holder != nil && holder.Base.Txid < txid
}

// isOldest reports whether generationID is that of the oldest generation.
func (r *generationReader) isOldest(generationID string) bool {
	generations := r.manifest.Generations
	if len(r.manifest.Archives) > 0 {
		if hasGeneration(generations, generationID) {
			return false
		}
		generations = r.readArchive(r.manifest.Archives[0])
	}
	return len(generations) > 0 && generations[0].ID == generationID
}

// findRootBase returns the base of the snapshot that damage marks, if that is the only path to it. The snapshot of
// any generation other than those of ReadRootGenerations has a path through its parent.
func (r *generationReader) findRootBase(damage manifest.Damage) (base chain.Position, isRoot bool) {
	if damage.Kind != manifest.KindSnapshot {
		return base, false
	}
	if base = r.manifest.OldestBase(); r.isOldest(damage.Generation) {
		return base, true
	}
	for _, rewind := range r.manifest.ListBypassingRewinds(base.Txid) {
		root := r.findFirst(rewind.Base.Txid, func(generation manifest.Generation) bool { return generation.IsGenerationOf(rewind) })
		if root != nil && root.ID == damage.Generation {
			return root.Base, true
		}
	}
	return base, false
}

// findNextSnapshotBase returns the first base from txid on that has a usable snapshot, or is that of a later rewind.
// Without one, it returns the position after head.
func (r *generationReader) findNextSnapshotBase(txid chain.Txid, head chain.Position) chain.Position {
	next := r.findFirst(txid, func(generation manifest.Generation) bool {
		return generation.Base.Txid >= txid && r.manifest.HasUsableSnapshot(generation) ||
			generation.Base.Txid > txid && generation.Reason == manifest.ReasonRewind
	})
	if next == nil {
		return chain.Position{Txid: head.Txid + 1, Time: head.Time + 1}
	}
	return next.Base
}

// computeLostRanges ends a loss before the next usable snapshot, or at head.
// A pending snapshot ends none, because its base does not restore yet.
func computeLostRanges(history *generationReader, head chain.Position) []manifest.LostRange {
	m := history.manifest
	var ranges []manifest.LostRange
	for _, gap := range m.Gaps {
		ranges = append(ranges, gap.ToLostRange())
	}
	for _, damage := range m.Damaged {
		lost := manifest.LostRange{Range: damage.Range, Generation: damage.Generation, Key: damage.Key, Code: damage.Code}
		if base, isRoot := history.findRootBase(damage); isRoot {
			lost.FromTxid, lost.FromTime = base.Txid, base.Time
		} else if damage.Range == (chain.Range{}) {
			continue
		}
		next := history.findNextSnapshotBase(lost.FromTxid, head)
		if damage.Skippable && damage.Range.ToTxid < next.Txid {
			next = chain.Position{Txid: damage.Range.ToTxid, Time: damage.Range.ToTime}
		}
		if next.Txid > lost.FromTxid {
			lost.ToTxid, lost.ToTime = next.Txid-1, max(lost.FromTime, next.Time-1)
			ranges = append(ranges, lost)
		}
	}
	for _, rewind := range m.Rewinds {
		index := slices.IndexFunc(ranges, func(lost manifest.LostRange) bool {
			return lost.FromTxid <= rewind.TargetTxid && rewind.TargetTxid <= lost.ToTxid
		})
		if index < 0 {
			continue
		}
		if lost, next := ranges[index], history.findNextSnapshotBase(rewind.Base.Txid, head); next.Txid > rewind.Base.Txid {
			lost.Range = chain.Range{
				FromTxid: rewind.Base.Txid, FromTime: rewind.Base.Time, ToTxid: next.Txid - 1, ToTime: max(rewind.Base.Time, next.Time-1),
			}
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
	if m.IsTombstone() {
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

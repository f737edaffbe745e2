package restore

import (
	"context"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const searchArchiveConcurrency = 8

// commitExtent is consecutive txids that a search must examine. It is lost unless it has a base or isStored.
type commitExtent struct {
	step
	isStored bool
	// base is the only commit of an extent without records.
	base *Commit
}

// listCommitExtents yields, in order, the retained extents that may have a commit of query.
func (v *view) listCommitExtents(ctx context.Context, query CommitQuery) iter.Seq2[commitExtent, error] {
	return func(yield func(commitExtent, error) bool) {
		if query.FromTxid == 0 {
			if extent, err := v.findImport(ctx); (err != nil || extent.base != nil) && !yield(extent, err) {
				return
			}
		}
		after := max(query.FromTxid, GetOldestCommitTxid(v.manifest)) - 1
		if query.FromTime > 0 {
			after = max(after, v.findLastTxid(query.FromTime-1))
		}
		for next, err := range v.listStoredSteps(ctx, after, query) {
			for err == nil && after < min(next.lastTxid, query.ToTxid) {
				var extent commitExtent
				if extent, after, err = v.cutExtent(ctx, next, after, query.ToTxid); err == nil && v.mayMatch(extent, query) && !yield(extent, nil) {
					return
				}
			}
			if err != nil {
				yield(commitExtent{}, err)
				return
			}
			if next.segment != nil && next.segment.Last.Time > query.ToTime {
				return
			}
		}
	}
}

// findImport returns the extent of txid 0, which has a base only if that state is retained and was imported.
func (v *view) findImport(ctx context.Context) (extent commitExtent, _ error) {
	if _, isFork := v.manifest.FindOrigin(); isFork || GetOldestCommitTxid(v.manifest) > 1 {
		return extent, nil
	}
	for generation, err := range v.walkGenerations(ctx, 0) {
		if err != nil && !failure.IsDamage(err) {
			return extent, err
		}
		if generation.Reason == manifest.ReasonImport {
			extent.base = &Commit{Time: generation.Base.Time, Reason: generation.Reason}
		}
	}
	return extent, nil
}

// listStoredSteps yields the segments and pieces from txid after on, and then an empty step that ends at query.ToTxid.
func (v *view) listStoredSteps(ctx context.Context, after chain.Txid, query CommitQuery) iter.Seq2[step, error] {
	m := v.manifest
	archives := slices.DeleteFunc(slices.Clone(m.Archives), func(archive manifest.Archive) bool {
		return archive.Last.Txid <= after || archive.Base.Txid >= query.ToTxid
	})
	window := parallel.Window[manifest.Archive]{Capacity: searchArchiveConcurrency}
	if query.Filter == (commitlog.Filter{}) {
		window.Capacity = 1
	}
	listArchivedSteps := func(ctx context.Context, archive manifest.Archive) ([]step, error) {
		generations, err := v.loadArchive(ctx, archive)
		if failure.IsDamage(err) && m.IsKeyDamaged(archive.Copies[0].Key) {
			return nil, nil
		}
		return v.convertSegments(generations), err
	}
	return parallel.Flatten(func(yield func([]step, error) bool) {
		for steps, err := range parallel.Map(ctx, parallel.FromSlice(archives), window, listArchivedSteps) {
			if !yield(steps, err) {
				return
			}
		}
		if yield(v.convertSegments(m.Generations), nil) &&
			(query.ToTxid <= m.Compacted.Txid || yield(v.listTailSteps(ctx, max(after, m.Compacted.Txid), query.ToTxid))) {
			yield([]step{{firstTxid: query.ToTxid + 1, lastTxid: query.ToTxid}}, nil)
		}
	})
}

// cutExtent returns the extent that follows txid after, given the first step that ends later, and the last txid that it settles.
func (v *view) cutExtent(ctx context.Context, next step, after, through chain.Txid) (commitExtent, chain.Txid, error) {
	m, last := v.manifest, min(next.lastTxid, through)
	for _, gap := range m.Gaps {
		if start := gap.GetLastRestorable().Txid; after < start {
			last = min(last, start)
		} else if after < gap.Base.Txid { // The base only repeats the last surviving state.
			return commitExtent{step: step{firstTxid: after + 1, lastTxid: min(gap.Base.Txid-1, through)}}, gap.Base.Txid, nil
		}
	}
	if rewind, isFound := m.FindRewind(after, last); isFound && rewind.Base.Txid == after+1 {
		return commitExtent{base: &Commit{Txid: after + 1, Time: rewind.Base.Time, Reason: manifest.ReasonRewind}}, after + 1, nil
	} else if isFound {
		last = rewind.Base.Txid - 1
	}
	if next.firstTxid <= after+1 {
		next.firstTxid, next.lastTxid = after+1, last
		return commitExtent{step: next, isStored: true}, last, nil
	}
	last = min(last, next.firstTxid-1)
	if _, isLost := m.FindLostRange(after + 1); !isLost && last > m.Compacted.Txid {
		return commitExtent{}, last, v.describeGap(ctx, after+1, last)
	}
	return commitExtent{step: step{firstTxid: after + 1, lastTxid: last}}, last, nil
}

// mayMatch reports false if the manifest shows that extent has no commit of query.
func (v *view) mayMatch(extent commitExtent, query CommitQuery) bool {
	switch ref := extent.segment; {
	case extent.base != nil:
		return true
	case !extent.isStored:
		lost, isListed := v.manifest.FindLostRange(extent.firstTxid)
		return extent.firstTxid <= extent.lastTxid && (!isListed || lost.FromTime <= query.ToTime)
	case ref == nil:
		return extent.piece.LastTime >= query.FromTime
	default:
		return ref.Last.Time >= query.FromTime && ref.FirstTime <= query.ToTime && (!ref.IsLayer() || query.Filter.MayMatch(ref.Layer.Bounds))
	}
}

package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// candidates bounds the txids that may be the last commit at or before a timestamp in true time.
type candidates struct {
	first, last chain.Position
	// hasExpired is set if a txid before first, which is the oldest base, is a candidate too.
	hasExpired bool
	// hasUnpublished is set if a txid after last, which is the stored head, may become a candidate.
	hasUnpublished bool
	// mayPrecedeCreation is set if the tenant may not have existed at the timestamp.
	mayPrecedeCreation bool
}

// mayFollow reports whether ranges allow the event with recordedTime to have happened after limit.
func mayFollow(recordedTime, limit chain.Time, ranges []clock.UncertainRange) bool {
	return slices.ContainsFunc(ranges, func(early clock.UncertainRange) bool {
		return early.First <= recordedTime && recordedTime <= early.Last && recordedTime.Add(early.Offset) > limit
	})
}

// checkCertain returns failure.TimestampUncertain if a recorded clock fault allows another last commit
// at or before limit than resolved.
func (v *view) checkCertain(ctx context.Context, limit chain.Time, resolved chain.Position) error {
	ranges, err := v.readRanges(ctx, limit)
	if err != nil {
		return err
	}
	found, err := v.findCandidates(ctx, limit, resolved, ranges)
	found.mayPrecedeCreation = found.first.Time <= v.manifest.CreatedAt && mayFollow(v.manifest.CreatedAt, limit, ranges)
	if err != nil || found.first.Txid == found.last.Txid && !found.hasExpired && !found.hasUnpublished && !found.mayPrecedeCreation {
		return err
	}
	return found.newError(limit)
}

// refineExpiry returns err, the refusal of point, unless point is a time that may really follow
// the tenant's creation, because a clock was ahead then.
func (v *view) refineExpiry(ctx context.Context, point chain.Point, err error) error {
	// The horizon of a fork starts at its creation. Only expiry moves firstTime beyond that, and it ignores clock jumps.
	m, base := v.manifest, v.manifest.OldestBase()
	firstTime := max(base.Time, m.Horizon.Time)
	if point.Time == nil || failure.CodeOf(err) != failure.PointExpired || m.IsTombstone() || firstTime > m.CreatedAt {
		return err
	}
	limit := *point.Time
	ranges, readErr := v.readRanges(ctx, limit)
	if readErr != nil {
		return readErr
	}
	if !slices.ContainsFunc(ranges, func(late clock.UncertainRange) bool {
		return late.First <= m.CreatedAt && firstTime <= getLastPossibleTime(late, limit)
	}) {
		return err
	}
	found, err := v.findCandidates(ctx, limit, base, ranges)
	if err != nil {
		return err
	}
	return found.newError(limit)
}

// UseUnpublishedRanges adds uncertain ranges that the store may lack. It must precede every other call on r.
func (r *Reader) UseUnpublishedRanges(ranges []clock.UncertainRange) {
	r.view.Load().unpublishedRanges = ranges
}

// readRanges returns the uncertain ranges that affect limit. The stream is read first, because
// it drops a range only after the manifest has it, and a time record precedes its pack.
func (v *view) readRanges(ctx context.Context, limit chain.Time) ([]clock.UncertainRange, error) {
	loaded, err := v.loadTail(ctx)
	if err != nil {
		return nil, err
	}
	waitForManifest := parallel.Start(func() ([]clock.UncertainRange, error) { return v.readManifestRanges(ctx) })
	recorded, err := timerecord.ReadRanges(ctx, v.store, v.manifest.Tenant)
	inManifest, manifestErr := waitForManifest()
	if err = cmp.Or(err, manifestErr); err != nil {
		return nil, fmt.Errorf("read the uncertain commit times: %w", err)
	}
	ranges := timerecord.MergeRecorded(clock.MergeRanges(inManifest, loaded.uncertainTimes), recorded)
	ranges = clock.MergeRanges(ranges, v.unpublishedRanges)
	for _, writerRange := range loaded.writerTimes {
		if pack.BoundsUncheckedLag(writerRange) {
			ranges = append(ranges, writerRange)
		}
	}
	return slices.DeleteFunc(ranges, func(r clock.UncertainRange) bool { return !r.Affects(limit) }), nil
}

// readManifestRanges returns the ranges in a manifest that is not older than v's tail.
func (v *view) readManifestRanges(ctx context.Context) ([]clock.UncertainRange, error) {
	if v.ownerTail != nil {
		return v.manifest.UncertainTimes, nil
	}
	stored, err := catalog.ReadManifest(ctx, v.store, v.manifest.Tenant)
	if failure.IsDamage(err) {
		return v.manifest.UncertainTimes, nil
	} else if err != nil {
		return nil, err
	}
	if stored.Manifest.GetState() == manifest.Expired {
		// The tombstone has dropped the ranges that were added since the read of v.manifest.
		return nil, failure.Errorf(failure.PointExpired, "tenant %q has expired or was purged during the call", v.manifest.Name)
	}
	return clock.MergeRanges(v.manifest.UncertainTimes, stored.Manifest.UncertainTimes), nil
}

// findCandidates widens resolved, the answer by commit time, by every commit that ranges can move across limit.
func (v *view) findCandidates(
	ctx context.Context, limit chain.Time, resolved chain.Position, ranges []clock.UncertainRange,
) (found candidates, err error) {
	found = candidates{first: resolved, last: resolved}
	// A commit that one range moves across limit can expose its neighbor to another range.
	for isWidened := true; isWidened; {
		previousCount := found.last.Txid - found.first.Txid
		for _, uncertain := range ranges {
			if uncertain.Offset > 0 {
				found.first, err = v.findFirstCandidate(ctx, limit, found.first, uncertain)
			} else {
				found.last, err = v.findLastCandidate(ctx, limit, found.last, uncertain)
			}
			if err != nil {
				return candidates{}, err
			}
		}
		isWidened = found.last.Txid-found.first.Txid > previousCount
	}
	// Only a commit of the tenant itself follows its creation, so such a base had predecessors.
	if base := v.manifest.OldestBase(); found.first.Txid == base.Txid && base.Time > v.manifest.CreatedAt {
		found.hasExpired = mayFollow(base.Time, limit, ranges)
	}
	found.hasUnpublished, err = v.hasUnpublishedCandidate(ctx, limit, found.last, ranges)
	return found, err
}

// hasUnpublishedCandidate reports whether the commit after last is not stored, and may really precede limit.
func (v *view) hasUnpublishedCandidate(
	ctx context.Context, limit chain.Time, last chain.Position, ranges []clock.UncertainRange,
) (bool, error) {
	if last.Txid < v.manifest.Compacted.Txid || v.manifest.DeletedAt != 0 {
		return false, nil
	}
	loaded, err := v.loadTail(ctx)
	if err != nil || last.Txid != loaded.head.Txid {
		return false, err
	}
	isAfterClosedTime := func(late clock.UncertainRange) bool {
		return late.Affects(limit) && getLastPossibleTime(late, limit) > loaded.closedTime
	}
	if hasCandidate := slices.ContainsFunc(ranges, isAfterClosedTime); hasCandidate || loaded.isSealed {
		return hasCandidate, nil
	}
	// A tenant gets a range of its owner only with its first commit in that range.
	if ranges = loaded.writerTimes; !loaded.hasTimes {
		ranges, err = timerecord.ReadRanges(ctx, v.store, timerecord.GetNodeRecordID(v.manifest.Owner.Stream.Node))
	}
	return slices.ContainsFunc(ranges, isAfterClosedTime), err
}

// getLastPossibleTime returns the last commit time that late can move to limit or before, or zero if there is none.
func getLastPossibleTime(late clock.UncertainRange, limit chain.Time) chain.Time {
	if possibleTime := min(limit.Add(-late.Offset), late.Last); late.Offset < 0 && possibleTime >= late.First {
		return possibleTime
	}
	return 0
}

// newError returns the refusal of limit. Its FromTxid and ToTxid include the expired and unpublished candidates.
func (c candidates) newError(limit chain.Time) error {
	fromTxid, toTxid, others := c.first.Txid, &c.last.Txid, ""
	if c.hasExpired {
		fromTxid, others = 0, ", or an earlier one that has expired"
	}
	if c.hasUnpublished {
		toTxid, others = nil, others+", or a later one that is not backed up yet"
	}
	if c.mayPrecedeCreation {
		others += ", or the tenant did not exist yet"
	}
	refusal := failure.Errorf(failure.TimestampUncertain,
		"clocks disagreed, jumped or were not checked before a crash, so the last commit at or before %s is one of txids %d to %d%s; select one by txid",
		limit, c.first.Txid, c.last.Txid, others)
	refusal.FromTxid, refusal.ToTxid = &fromTxid, toTxid
	return refusal
}

// BoundCandidates returns err with lastTxid as its ToTxid, if err refuses a timestamp whose candidates include
// unpublished commits. lastTxid is the last commit that the tenant's owner has acknowledged.
func BoundCandidates(err error, lastTxid chain.Txid) error {
	if !hasUnboundedCandidates(err) {
		return err
	}
	refusal := *failure.From(err)
	refusal.ToTxid = new(max(lastTxid, *refusal.FromTxid))
	return &refusal
}

// UnknownLastTxid is the lastTxid of BoundCandidates for a caller without an owner. It is the highest that JSON represents exactly.
const UnknownLastTxid chain.Txid = 1<<53 - 1

func hasUnboundedCandidates(err error) bool {
	return failure.CodeOf(err) == failure.TimestampUncertain && failure.From(err).ToTxid == nil
}

// findFirstCandidate steps back from first over the commits of early that may really follow limit.
func (v *view) findFirstCandidate(
	ctx context.Context, limit chain.Time, first chain.Position, early clock.UncertainRange,
) (chain.Position, error) {
	certainTime := max(limit.Add(-early.Offset), early.First-1)
	// Commits are ordered, so a commit after the range proves that those in it precede limit.
	if first.Time > early.Last || first.Time <= certainTime {
		return first, nil
	}
	if base := v.manifest.OldestBase(); certainTime < base.Time {
		return base, nil
	}
	for _, gap := range v.manifest.Gaps {
		if gap.FromTime <= certainTime && certainTime < gap.Base.Time {
			return gap.Parent, nil
		}
	}
	return v.resolveRetainedPoint(ctx, chain.AtTime(certainTime))
}

// findLastCandidate steps on from last over the commits of late that may really precede limit.
func (v *view) findLastCandidate(
	ctx context.Context, limit chain.Time, last chain.Position, late clock.UncertainRange,
) (chain.Position, error) {
	possibleTime := getLastPossibleTime(late, limit)
	if possibleTime <= max(limit, last.Time) {
		return last, nil
	}
	if late.First > max(limit, last.Time) {
		// A commit between limit and the range proves that those in it follow limit.
		if previous, err := v.resolveStoredTime(ctx, late.First-1); err != nil || previous.Txid > last.Txid {
			return last, err
		}
	}
	return v.resolveStoredTime(ctx, possibleTime)
}

// resolveStoredTime returns the last stored commit at or before limit, which need not be closed.
func (v *view) resolveStoredTime(ctx context.Context, limit chain.Time) (chain.Position, error) {
	if limit >= v.manifest.Compacted.Time {
		loaded, err := v.loadTail(ctx)
		if err != nil {
			return chain.Position{}, err
		}
		if limit >= loaded.head.Time {
			return loaded.head, nil
		}
	}
	return v.resolveRetainedPoint(ctx, chain.AtTime(limit))
}

// ResolveCommitTime is Resolve for the last commit whose recorded time is at or before limit, uncertain or not.
func (r *Reader) ResolveCommitTime(ctx context.Context, limit chain.Time) (position chain.Position, err error) {
	point := chain.AtTime(limit)
	err = r.runWithReload(ctx, &damageSet{}, func(current *view) (err error) {
		if err = checkPoint(current.manifest, point, false); err == nil {
			position, err = current.resolveRetainedPoint(ctx, point)
		}
		return err
	})
	return position, r.describeError("resolve "+point.String(), err)
}

package restore

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// checkCertain returns failure.TimestampUncertain if a recorded clock fault allows another last commit
// at or before limit than resolved. A range is stored before the pack that closes its times, so
// the record is read after the stream.
func (v *view) checkCertain(ctx context.Context, limit chain.Time, resolved chain.Position) error {
	ranges, err := timerecord.ReadRanges(ctx, v.store, v.manifest.Tenant)
	if err != nil {
		return fmt.Errorf("read the uncertain commit times: %w", err)
	}
	ranges = slices.DeleteFunc(ranges, func(r clock.UncertainRange) bool { return !r.IsProvisional() && limit >= r.Until })
	first, last := resolved, resolved
	// A commit that one range moves across limit can expose its neighbor to another range.
	for isWidened := len(ranges) > 0; isWidened; {
		previousCount := last.Txid - first.Txid
		for _, uncertain := range ranges {
			if uncertain.Offset > 0 {
				first, err = v.findFirstCandidate(ctx, limit, first, uncertain)
			} else {
				last, err = v.findLastCandidate(ctx, limit, last, uncertain)
			}
			if err != nil {
				return err
			}
		}
		isWidened = last.Txid-first.Txid > previousCount
	}
	if first.Txid == last.Txid {
		return nil
	}
	return newUncertaintyError(limit, first.Txid, last.Txid)
}

// refineExpiry returns err, the refusal of point, unless point is a time that may really follow
// the tenant's first state, because a clock was ahead when that was created.
func (v *view) refineExpiry(ctx context.Context, point chain.Point, err error) error {
	if point.Time == nil || failure.CodeOf(err) != failure.PointExpired || v.manifest.IsExpired() ||
		v.manifest.Horizon.Txid > v.manifest.OldestBase().Txid {
		return err
	}
	ranges, readErr := timerecord.ReadRanges(ctx, v.store, v.manifest.Tenant)
	if readErr != nil {
		return fmt.Errorf("read the uncertain commit times: %w", readErr)
	}
	limit, base := *point.Time, v.manifest.OldestBase()
	// The horizon of a fork starts at its creation.
	firstTime := max(base.Time, v.manifest.Horizon.Time)
	var possibleTime chain.Time
	for _, late := range ranges {
		if late.First <= max(firstTime, v.manifest.CreatedAt) {
			possibleTime = max(possibleTime, min(limit.Add(-late.Offset), late.Last))
		}
	}
	if possibleTime < firstTime {
		return err
	}
	last, err := v.resolveStoredTime(ctx, possibleTime)
	if err != nil {
		return err
	}
	return newUncertaintyError(limit, base.Txid, last.Txid)
}

func newUncertaintyError(limit chain.Time, first, last chain.Txid) error {
	refusal := failure.Errorf(failure.TimestampUncertain,
		"clocks disagreed or jumped, so the last commit at or before %s is one of txids %d to %d; select one by txid",
		limit, first, last)
	refusal.FromTxid, refusal.ToTxid = &first, &last
	return refusal
}

// findFirstCandidate steps back from first over the commits of early that may really follow limit.
func (v *view) findFirstCandidate(
	ctx context.Context, limit chain.Time, first chain.Position, early clock.UncertainRange,
) (chain.Position, error) {
	certainTime := max(limit.Add(-early.Offset), early.First-1, v.manifest.OldestBase().Time)
	// Commits are ordered, so a commit after the range proves that those in it precede limit.
	if first.Time > early.Last || first.Time <= certainTime {
		return first, nil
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
	possibleTime := min(limit.Add(-late.Offset), late.Last)
	if possibleTime < late.First || possibleTime <= max(limit, last.Time) {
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

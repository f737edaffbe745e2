package timerecord

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// RecoveredCommits holds the last commits of a log, whose writer may have stopped before it stored their ranges.
// A writer learns of a pause only after its first commits, so the error bound of one commit applies to all.
type RecoveredCommits struct {
	spans map[chain.TenantID]timeSpan
	bound clock.ErrorBound
	// firstBehindTime is the first commit time whose bound had a Behind, or zero.
	firstBehindTime chain.Time
	// unchecked has the commits that no reading of the store's clock is known to have followed.
	unchecked map[chain.TenantID]timeSpan
	// writerRanges are those in the record of the writer's node.
	writerRanges []clock.UncertainRange
}

type timeSpan struct{ first, last chain.Time }

func (s timeSpan) excludesRange(uncertain clock.UncertainRange) bool {
	return uncertain.Last < s.first || uncertain.First > s.last
}

// AddCommits adds the commits of tenant with times from first through last.
func (c *RecoveredCommits) AddCommits(tenant chain.TenantID, first, last chain.Time) {
	c.spans = extendSpan(c.spans, tenant, first, last)
}

// AddUncheckedCommits states that the writer may not have noticed a pause before the commits of tenant from first through last.
func (c *RecoveredCommits) AddUncheckedCommits(tenant chain.TenantID, first, last chain.Time) {
	c.unchecked = extendSpan(c.unchecked, tenant, first, last)
}

func extendSpan(spans map[chain.TenantID]timeSpan, tenant chain.TenantID, first, last chain.Time) map[chain.TenantID]timeSpan {
	if spans == nil {
		spans = map[chain.TenantID]timeSpan{}
	}
	spans[tenant] = timeSpan{min(cmp.Or(spans[tenant].first, first), first), max(spans[tenant].last, last)}
	return spans
}

// AddErrorBound adds the bound that the writer logged with commitTime.
func (c *RecoveredCommits) AddErrorBound(commitTime chain.Time, bound clock.ErrorBound) {
	c.bound = clock.ErrorBound{Ahead: max(c.bound.Ahead, bound.Ahead), Behind: max(c.bound.Behind, bound.Behind)}
	if bound.Behind != 0 {
		c.firstBehindTime = min(cmp.Or(c.firstBehindTime, commitTime), commitTime)
	}
}

// boundLag returns how far the commit times may be behind, given the time and the ranges of the recovering node.
func (c *RecoveredCommits) boundLag(now chain.Time, nodeRanges []clock.UncertainRange) time.Duration {
	if slices.ContainsFunc(nodeRanges, func(uncertain clock.UncertainRange) bool { return uncertain.Last >= c.firstBehindTime }) {
		return c.bound.Behind
	}
	// The commits precede now. That refutes a large step of the writer's clock, but not a suspension within it.
	return min(c.bound.Behind, max(0, time.Duration(now-c.firstBehindTime)+clock.Resolution))
}

// ReadWriterRanges adds the ranges of node, the writer of the log, to recovered. If packs of format 4 omitted a tenant,
// they may have shipped every log entry with an error bound, but only after the node's record had the ranges.
func (r *Recorder) ReadWriterRanges(ctx context.Context, recovered *RecoveredCommits, node string) (err error) {
	if recovered.writerRanges, err = ReadRanges(ctx, r.store, GetNodeRecordID(node)); failsEveryReader(err) {
		return nil // Only the writer's process could repair that record, so the recovery would never end.
	}
	if errors.Is(err, objectstore.ErrUnreadable) {
		return failure.Errorf(failure.Unavailable, "read the time record of node %s: %s", node, err.Error())
	}
	return err
}

// ListRecoveredRanges returns the ranges that follow from the writer's error bounds and from this node's clock.
// A range that this node finds later, and the final version of a provisional one, come from ListUnstored.
func (r *Recorder) ListRecoveredRanges(recovered RecoveredCommits) pack.TenantRanges {
	nodeRanges := r.ListUncertainRanges()
	// A pause that stopped the writer's wall clock may have stopped this node's too.
	lag := max(recovered.boundLag(r.Now(), nodeRanges), r.BoundError().Behind)
	result := pack.TenantRanges{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tenant, span := range recovered.spans {
		ranges := clock.MergeRanges(nil, slices.DeleteFunc(slices.Concat(recovered.writerRanges, nodeRanges), span.excludesRange))
		for _, offset := range []time.Duration{-recovered.bound.Ahead, lag} {
			ranges = addBoundedRange(ranges, span.first, span.last, offset)
		}
		if len(ranges) > 0 {
			times := r.markChanged(tenant, span.last)
			times.first, result[tenant] = min(times.first, span.first), ranges
		}
	}
	return result
}

// BoundUncheckedCommits returns a range for each tenant with an unchecked commit that evidence does not check either.
// Such a commit was really made at any time until now, because a pause before a commit looks like a downtime after it.
func (r *Recorder) BoundUncheckedCommits(recovered RecoveredCommits, evidence ClockEvidence) pack.TenantRanges {
	latestTime, result := r.Now().Add(r.BoundError().Behind), pack.TenantRanges{}
	for tenant, span := range recovered.unchecked {
		first, isUnchecked := evidence.findFirstUnchecked(span)
		if lag := time.Duration(latestTime - first); isUnchecked && lag > clock.Resolution {
			result[tenant] = []clock.UncertainRange{{First: first, Last: span.last, Offset: lag, Until: latestTime}}
		}
	}
	return result
}

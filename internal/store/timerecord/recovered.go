package timerecord

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// RecoveredCommits holds the last commits of a log, whose writer may have stopped before it stored their ranges.
// A writer learns of a pause only after its first commits, so the error bound of one commit applies to all.
type RecoveredCommits struct {
	// Log, if not nil, allows writes of the manifests that name its stream.
	Log *RecoveringLog

	spans map[chain.TenantID]timeSpan
	bound clock.ErrorBound
	// firstBehindTime is the first commit time whose bound had a Behind, or zero.
	firstBehindTime chain.Time
	// writerRanges are those in the record of the writer's node.
	writerRanges []clock.UncertainRange
}

type timeSpan struct{ first, last chain.Time }

func (s timeSpan) excludesRange(uncertain clock.UncertainRange) bool {
	return uncertain.Last < s.first || uncertain.First > s.last
}

// AddCommits adds the commits of tenant with times from first through last. Calls are in the order of the log.
func (c *RecoveredCommits) AddCommits(tenant chain.TenantID, first, last chain.Time) {
	if c.spans == nil {
		c.spans = map[chain.TenantID]timeSpan{}
	}
	c.spans[tenant] = timeSpan{cmp.Or(c.spans[tenant].first, first), max(c.spans[tenant].last, last)}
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

// ReadWriterRanges adds the ranges of node, the writer of the log, to recovered. If its packs omitted a tenant,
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

// StoreRecovered is FlushRanges that also stores the ranges of recovered. It sends no request while the clocks agree.
// It copies them to the manifests too, which also replaces a record that cannot be written.
func (r *Recorder) StoreRecovered(ctx context.Context, recovered RecoveredCommits) {
	nodeRanges := r.ListUncertainRanges()
	// A pause that stopped the writer's wall clock may have stopped this node's too.
	lag := max(recovered.boundLag(r.Now(), nodeRanges), r.BoundError().Behind)
	if len(recovered.spans) == 0 || lag == 0 && recovered.bound.Ahead == 0 && len(nodeRanges)+len(recovered.writerRanges) == 0 {
		return
	}
	var copies []*manifestCopy
	r.mutex.Lock()
	for tenant, span := range recovered.spans {
		times := r.markChanged(tenant, span.last)
		times.first = min(times.first, span.first)
		for _, offset := range []time.Duration{-recovered.bound.Ahead, lag} {
			if offset != 0 {
				times.addHeld(span.first, span.last, offset)
			}
		}
		times.held = mergeRanges(times.held, slices.DeleteFunc(slices.Clone(recovered.writerRanges), span.excludesRange))
		// Ranges that this process has stored in the record may lack their copy too.
		if ranges := slices.DeleteFunc(slices.Concat(nodeRanges, times.held), span.excludesRange); len(ranges) > 0 {
			copies = append(copies, &manifestCopy{times: times, ranges: mergeRanges(ranges, times.listUnstored(nodeRanges))})
		}
	}
	r.mutex.Unlock()
	var copying sync.WaitGroup
	defer copying.Wait()
	flushCtx, endFlush := context.WithCancel(ctx)
	defer endFlush()
	if recovered.Log != nil && r.FormatGate.Allows(formatgate.TimeCopyFormat) {
		copying.Go(func() { r.copyUntilFlushed(ctx, flushCtx, *recovered.Log, copies) })
	}
	r.FlushRanges(ctx, append(slices.Collect(maps.Keys(recovered.spans)), GetNodeRecordID(r.Node))...)
}

package stream

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
)

// clockKeyName is an absent object of each stream. The answer to its HEAD request has the store's time.
const clockKeyName = "clock"

// clockCheck is how far readings of the store's clock have followed the log.
type clockCheck struct {
	// offset is the end of the log at startTime, when the last reading began.
	offset    uint64
	startTime time.Time
	// checkedTime is the last closed time through which a reading has shown or ruled out a pause.
	checkedTime chain.Time
}

// readStoreClock follows the scan. Only the store's clock shows that every node was paused before a commit.
func (c *cutter) readStoreClock(ctx context.Context) {
	recorder := c.publisher.options.TimeRecorder
	if recorder == nil {
		return
	}
	hasNewEntries := c.scannedOffset.Load() > c.check.offset
	if hasNewEntries {
		c.check.offset, c.check.startTime = c.log.End(), time.Now()
	}
	if hasNewEntries || recorder.HasUncheckedStep() {
		recorder.ReadStoreClock(ctx, c.writer.id.KeyPrefix()+clockKeyName)
	}
}

// addTimes states the uncertain ranges in directory, or before format 5 in the time records.
// It returns those of them that no published pack has.
func (c *cutter) addTimes(ctx context.Context, directory *pack.Pack) (added pack.TenantRanges, _ error) {
	recorder := c.publisher.options.TimeRecorder
	if recorder == nil || ctx.Err() != nil {
		return nil, ctx.Err()
	}
	times, closedTime := &pack.Times{}, directory.ClosedTime
	if recorder.IsCheckedSince(c.check.startTime) {
		c.check.checkedTime = closedTime
	} else {
		times.UncheckedAfter = max(c.check.checkedTime, 1)
	}
	for _, lag := range directory.Lagging {
		closedTime = min(closedTime, lag.ClosedTime)
	}
	added = recorder.ListUnstored()
	times.Tenants, times.Writer = added, recorder.ListWriterRanges(closedTime)
	if !recorder.FormatGate.Allows(formatgate.RecordFormat) && !c.writer.isInFormat5() {
		return added, recorder.WriteRecords(ctx, times)
	}
	directory.Times = times.WithTenants(c.writer.getPendingRanges().Merge(added))
	return added, nil
}

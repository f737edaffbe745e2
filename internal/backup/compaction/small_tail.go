package compaction

import (
	"time"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
)

// A compaction costs the same requests whatever its size, so a small tail waits. See journal/small-tails.md.

const (
	// smallTailBytes and smallTailPieceCount bound what a restore reads of a deferred tail.
	smallTailBytes      = 1 << 20
	smallTailPieceCount = 256
	// maxDeferredPackCount is the mean number of packs that deferred tails keep. A failover reads them all.
	maxDeferredPackCount = 7168
	// extentChecksPerInterval bounds how far other tenants' commits take a deferred tail past its limits.
	extentChecksPerInterval = 10
)

// spreadPeriod returns the tenant's fixed value between 0.75 and 1.25 period.
func (c *Compactor) spreadPeriod(period time.Duration) time.Duration {
	return period*3/4 + scheduler.ComputePhase(c.Tenant.ID, period/2)
}

// findSmallTailTime returns the time before which a tail of byteCount is not compacted for its age.
// The first tail after a load or a pause does not wait, since it may be the last.
func (c *Compactor) findSmallTailTime(byteCount int64, lastRun chain.Time) chain.Time {
	now, dueTime := c.Tenant.Clock.Now(), lastRun.Add(c.spreadPeriod(c.Settings.SmallTailPeriod))
	hasRun := lastRun > c.Tenant.AdoptedAt.Add(scheduler.MinPeriod)
	if !hasRun || dueTime <= now || byteCount >= smallTailBytes {
		return scheduler.Immediately
	}
	// Each tenant has its own limits, or all would reach them at once.
	const phaseCount = 1000
	factor := 0.875 + float64(scheduler.ComputePhase(c.Tenant.ID, phaseCount))/phaseCount/4
	extent := c.Chain.Stream.MeasureTailExtent(c.Tenant.ID)
	if extent.PieceCount >= smallTailPieceCount || float64(extent.PackCount) >= factor*maxDeferredPackCount ||
		float64(extent.LogBytes) >= factor*float64(c.Settings.MaxDeferredLogBytes) {
		return scheduler.Immediately
	}
	return min(dueTime, now.Add(c.Settings.Interval/extentChecksPerInterval))
}

package dormancy

import (
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/dormantqueue"
)

// A dormant tenant keeps the offset within each period that it had with an owner, so the schedule needs no record.

func (b *batch) isDue(id chain.TenantID, period time.Duration) bool {
	return scheduler.FindNextRun(id, period, b.auditedThrough[dormantqueue.GetShard(id)]) <= b.periodEnd
}

func (b *batch) isScrubDue(id chain.TenantID) bool { return b.isDue(id, b.Backups.GetSchedule().Scrub) }

// findDueDepth returns zero if the listing is the only check of id in this period.
func (b *batch) findDueDepth(id chain.TenantID) backup.CheckDepth {
	switch {
	case b.isScrubDue(id):
		return backup.CheckEveryByte
	case b.isDue(id, b.Backups.GetSchedule().Sample):
		return backup.CheckSamples
	}
	return 0
}

package scheduler

import (
	"math"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

// The due times of a job that must run at once, and of one that has nothing to do.
const (
	Immediately chain.Time = 0
	Never       chain.Time = math.MaxInt64
)

// MinPeriod is the shortest period of any job, whatever the settings.
const MinPeriod = time.Second

// ScheduleIf returns dueTime if isNeeded is set, and Never otherwise.
func ScheduleIf(isNeeded bool, dueTime chain.Time) chain.Time {
	if isNeeded {
		return dueTime
	}
	return Never
}

// ScheduleAfter returns the due time that is delay from now. A Planner reads nodeClock first, so that cannot be now.
func ScheduleAfter(nodeClock clock.Clock, delay time.Duration) chain.Time {
	if delay <= 0 {
		return Immediately
	}
	return nodeClock.Now().Add(delay)
}

// ComputePhase returns the tenant's fixed offset in [0, period). Offsets are uniform over tenants.
func ComputePhase(tenant chain.TenantID, period time.Duration) time.Duration {
	return time.Duration(chain.HashBytes(tenant[:]).Lo % uint64(max(period, 1)))
}

// FindNextRun returns the first time after previous at the tenant's phase of
// period. It needs no state, so a restart neither delays nor synchronizes periodic jobs.
func FindNextRun(tenant chain.TenantID, period time.Duration, previous chain.Time) chain.Time {
	elapsed := (time.Duration(previous) - ComputePhase(tenant, period)) % period
	return previous.Add(period - (elapsed+period)%period)
}

// FindNextRunOrRepeat is FindNextRun for a job whose runs no record shows, of a tenant that was adopted at adoptedAt.
// The run before that may have been skipped or interrupted, so it is repeated as long after adoptedAt as it was due before,
// unless a regular run comes first. The repeats of all tenants thus have the rate of their regular runs, and no burst.
func FindNextRunOrRepeat(tenant chain.TenantID, period time.Duration, createdAt, adoptedAt, previous chain.Time) chain.Time {
	firstRun := FindNextRun(tenant, period, adoptedAt)
	uncertainRun := firstRun.Add(-period)
	repeatTime := adoptedAt.Add(max(MinPeriod, time.Duration(adoptedAt-uncertainRun)))
	isRepeatPending := uncertainRun > createdAt && previous < repeatTime && repeatTime < firstRun
	return min(FindNextRun(tenant, period, previous), ScheduleIf(isRepeatPending, repeatTime))
}

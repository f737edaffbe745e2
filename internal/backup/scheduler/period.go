package scheduler

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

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

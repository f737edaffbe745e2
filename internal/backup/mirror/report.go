package mirror

import (
	"cmp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

// State says how the mirror of a tenant relates to its source.
type State string

const (
	// StateCurrent has the source's compacted state.
	StateCurrent State = "current"
	// StateWaiting needs another tenant to be mirrored first, as a fork does until its point is mirrored.
	StateWaiting State = "waiting"
	// StateSourceBehind is kept as it is, because the source has lost or rolled back the tenant's manifest.
	StateSourceBehind State = "source_behind"
	// StateFailed has met an error, and is tried again in the next pass.
	StateFailed State = "failed"
)

// TenantReport is the result of the last attempt to mirror a tenant.
type TenantReport struct {
	ID      chain.TenantID `json:"id"`
	Name    string         `json:"name"`
	State   State          `json:"state"`
	Message string         `json:"message,omitempty"`
	// Branches has the numbers of the former manifests that are kept because the source has lost their points.
	Branches []uint64 `json:"branches,omitempty"`
}

// Report describes the mirror after a pass. The counts of updates and copies cover the life of the Mirror.
type Report struct {
	TenantCount int   `json:"tenant_count"`
	UpdateCount int64 `json:"update_count"`
	CopyReport
	// Tenants lists, by name, those that are not current or have branches.
	Tenants []TenantReport `json:"tenants"`
}

// CountTenants returns the number of tenants in state, which is not StateCurrent.
func (r Report) CountTenants(state State) (count int) {
	for _, tenant := range r.Tenants {
		if tenant.State == state {
			count++
		}
	}
	return count
}

// CountBranches returns the number of branches of all tenants.
func (r Report) CountBranches() (count int) {
	for _, tenant := range r.Tenants {
		count += len(tenant.Branches)
	}
	return count
}

// GetReport describes the last attempt of each tenant.
func (m *Mirror) GetReport() Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := Report{UpdateCount: m.updateCount, CopyReport: m.copier.getReport(), Tenants: []TenantReport{}}
	for id, status := range m.statuses {
		if m.options.Shard.hasTenant(id) {
			report.TenantCount++
		}
		if status.State != StateCurrent && status.State != "" || len(status.Branches) > 0 {
			report.Tenants = append(report.Tenants, status.TenantReport)
		}
	}
	slices.SortFunc(report.Tenants, func(a, b TenantReport) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID.String(), b.ID.String()))
	})
	return report
}

// GetLag returns for how long the oldest pack or change of a manifest may have been missing from the target.
func (m *Mirror) GetLag() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lag := max(time.Since(m.discoveredAt), time.Since(m.listingDueAt))
	for _, status := range m.outdated {
		if !status.isManifestAbsent {
			lag = max(lag, time.Since(status.outdatedSince))
		}
	}
	for _, status := range m.streams {
		if !status.copiedAt.IsZero() {
			lag = max(lag, time.Since(status.copiedAt))
		}
	}
	return lag
}

// GetStatus returns the counts that monitoring needs.
func (m *Mirror) GetStatus() adminapi.MirrorStatus {
	report := m.GetReport()
	result := adminapi.MirrorStatus{
		LagSeconds: m.GetLag().Seconds(), TenantCount: report.TenantCount, BranchCount: report.CountBranches(),
		WaitingCount: report.CountTenants(StateWaiting), FailedCount: report.CountTenants(StateFailed),
		SourceBehindCount: report.CountTenants(StateSourceBehind),
		CopiedBytes:       report.CopiedBytes, RepairedObjectCount: m.repairedCount.Load(),
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, status := range m.streams {
		result.DamagedObjectCount += int(status.damagedObjectCount.Load())
	}
	for id, status := range m.statuses {
		if status.scrub != nil && m.options.Shard.hasTenant(id) {
			result.DamagedObjectCount += status.scrub.DamagedObjectCount
			result.ScrubDelaySeconds = max(
				result.ScrubDelaySeconds,
				time.Since(m.findScrubDueTime(id, *status.scrub)).Seconds(),
			)
		}
	}
	return result
}

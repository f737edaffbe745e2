package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// MaxUsagePageSize lets one call cover a fleet, because each page reads the whole period again.
const MaxUsagePageSize = 100_000

// UsageQuery selects a period, which includes FromTime and excludes ToTime, and tenants. An empty field selects all.
type UsageQuery struct {
	// FromTime is by default the start of the month of ToTime, in UTC. ToTime is by default now.
	FromTime, ToTime *time.Time
	// Name selects every tenant that has had it, and Prefix those whose name starts with it.
	Name, Prefix string
	ID           chain.TenantID
}

// UsageCounts is what a tenant did.
type UsageCounts struct {
	Requests    int64 `json:"requests"`
	Commits     int64 `json:"commits"`
	RowsWritten int64 `json:"rows_written"`
}

// Add adds other to c.
func (c *UsageCounts) Add(other UsageCounts) {
	c.Requests, c.Commits, c.RowsWritten = c.Requests+other.Requests, c.Commits+other.Commits, c.RowsWritten+other.RowsWritten
}

// UsageSizes is what a tenant stores.
type UsageSizes struct {
	DatabaseBytes int64 `json:"database_bytes"`
	BackupBytes   int64 `json:"backup_bytes"`
	Deleted       bool  `json:"deleted,omitempty"`
}

// TenantUsage has the counts of a period, and the sizes at its end.
type TenantUsage struct {
	Name string         `json:"name"`
	ID   chain.TenantID `json:"id"`
	// Account is the tenant whose owner token made this fork, directly or through other forks.
	Account string `json:"account,omitempty"`
	UsageCounts
	UsageSizes
}

// UsagePeriod describes what a report covers.
type UsagePeriod struct {
	FromTime time.Time `json:"from_time"`
	ToTime   time.Time `json:"to_time"`
	// ErrorBoundSeconds is the most activity that a crash of a node omits, or that falls into the preceding period.
	ErrorBoundSeconds float64 `json:"error_bound_seconds"`
	ReportGaps
}

// ReportGaps names what a report from the logs in the store may lack.
type ReportGaps struct {
	// UnconfirmedNodes did not confirm that the store has their latest records.
	UnconfirmedNodes []string `json:"unconfirmed_nodes,omitempty"`
	// DamagedObjects has the keys of unreadable objects that may hold further records.
	DamagedObjects []string `json:"damaged_objects,omitempty"`
}

// TenantUsageReport is the usage of one tenant.
type TenantUsageReport struct {
	TenantUsage
	UsagePeriod
}

// UsageReport is one page of tenants, ordered by name and id.
type UsageReport struct {
	Tenants    List[TenantUsage] `json:"tenants"`
	NextCursor string            `json:"next_cursor,omitempty"`
	UsagePeriod
}

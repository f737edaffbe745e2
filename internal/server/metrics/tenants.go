package metrics

import (
	"cmp"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// lagThresholds is in seconds.
var lagThresholds = [...]float64{0.5, 1, 2, 10, 60}

// tenantSummary aggregates the tenants of a node into metric values.
type tenantSummary struct {
	tenantCount                                                    float64
	databaseBytes                                                  float64
	unprotectedCount                                               float64
	lostCount                                                      float64
	overdueCount                                                   float64
	pendingSnapshotCount                                           float64
	maxPendingSeconds                                              float64
	maxLagSeconds                                                  float64
	followedCount, silentCount, uncapturedCount, maxSilenceSeconds float64
	laggingCounts                                                  [len(lagThresholds)]float64
}

func summarizeTenants(snapshot Snapshot, now time.Time) tenantSummary {
	summary := tenantSummary{unprotectedCount: float64(snapshot.OwnerlessTenants)}
	for _, status := range snapshot.Tenants {
		if status.DeletedAt == nil {
			summary.addTenant(status, snapshot.VerifyInterval, now)
		}
	}
	return summary
}

func (s *tenantSummary) addTenant(status adminapi.TenantStatus, verifyInterval time.Duration, now time.Time) {
	s.tenantCount++
	s.databaseBytes += float64(status.SizeBytes)
	if status.Source != nil && status.Source.State == adminapi.SourceSilent {
		s.silentCount++
		status.LagSeconds = 0 // The lag metrics describe this node, which has nothing to publish for it.
	}
	s.maxLagSeconds = max(s.maxLagSeconds, status.LagSeconds)
	for index, threshold := range lagThresholds {
		if status.LagSeconds > threshold {
			s.laggingCounts[index]++
		}
	}
	if !status.Protected {
		s.unprotectedCount++
	}
	if source := status.Source; source != nil {
		s.followedCount++
		s.maxSilenceSeconds = max(s.maxSilenceSeconds, now.Sub(source.LastContactAt).Seconds())
	}
	if len(status.Uncaptured) > 0 {
		s.uncapturedCount++
	}
	if len(status.Lost) > 0 {
		s.lostCount++
	}
	if now.Sub(*cmp.Or(status.VerifiedAt, &status.CreatedAt)) > 2*verifyInterval {
		s.overdueCount++
	}
	if status.SnapshotPendingSince != nil {
		s.pendingSnapshotCount++
		s.maxPendingSeconds = max(s.maxPendingSeconds, now.Sub(*status.SnapshotPendingSince).Seconds())
	}
}

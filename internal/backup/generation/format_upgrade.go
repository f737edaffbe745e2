package generation

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// FormatUpgrader ends a generation that only a full restore can read, so that later points can be read by page.
type FormatUpgrader struct {
	Snapshotter *Snapshotter
	// Period spreads the tenants' snapshots, each of which keeps its tenant's log while it is pending.
	Period time.Duration
}

// FindUpgradeTime is the due time of UpgradeFormat.
func (u *FormatUpgrader) FindUpgradeTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	return scheduler.ScheduleIf(needsFormatUpgrade(m), scheduler.FindNextRun(m.Tenant, u.Period, lastRun))
}

// UpgradeFormat starts a generation.
func (u *FormatUpgrader) UpgradeFormat(ctx context.Context) error {
	_, err := u.Snapshotter.CommitGeneration(ctx, manifest.ReasonFormatUpgrade, nil)
	return err
}

func needsFormatUpgrade(m *manifest.Manifest) bool {
	if m.IsDeleted() || m.Protection() != manifest.Protected {
		return false
	}
	current := m.CurrentGeneration()
	return current.Snapshot != nil && (!snapshot.IsIndexed(*current.Snapshot) || !compaction.HasOnlyLayers(*current))
}

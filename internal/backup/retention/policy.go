package retention

import (
	"cmp"
	"time"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// DefaultPeriod is the retention of a node without the setting.
	DefaultPeriod = 720 * time.Hour
	// horizonStepCount is the number of times that the horizon advances in one retention period.
	horizonStepCount    = 120
	minSharedForkPeriod = 24 * time.Hour
)

// ChooseForFork returns the retention of a new fork on a node with setting. It is that of its source
// if an operator chose that, and otherwise at least as long.
func ChooseForFork(source manifest.Retention, setting time.Duration) manifest.Retention {
	if source.IsExplicit {
		return source
	}
	return manifest.Retention{Period: max(setting, cmp.Or(source.Period, DefaultPeriod))}
}

// GetInheritable returns what the forks of source inherit. That is not the short retention of a shared fork.
func GetInheritable(source *manifest.Manifest) manifest.Retention {
	if source.ExpiresAt == 0 {
		return source.Retention
	}
	return cmp.Or(source.GetPermanentRetention(), manifest.Retention{Period: source.Retention.Period})
}

// LimitForSharedFork shortens the retention of a shared fork, which pins its source until its backup expires.
// Every point stays restorable while the fork lives, and its last state for at least a day afterwards.
func LimitForSharedFork(inherited manifest.Retention, lifetime time.Duration) manifest.Retention {
	return manifest.Retention{Period: min(inherited.Period, max(lifetime, minSharedForkPeriod)), IsExplicit: true}
}

// Choose returns the retention that an owner with setting applies to m and records in it. It is zero if it is
// unknown, and then nothing expires. A setting lengthens a tenant's retention, and never shortens it.
func Choose(m *manifest.Manifest, setting time.Duration, now chain.Time) manifest.Retention {
	switch {
	case m.Retention.IsExplicit:
		return m.Retention
	case m.Retention.Period > 0:
		return manifest.Retention{Period: max(m.Retention.Period, setting)}
	}
	return manifest.Retention{Period: inferPeriod(m, setting, now)}
}

// inferPeriod bounds the unrecorded retention of m by what its earlier owners did.
func inferPeriod(m *manifest.Manifest, setting time.Duration, now chain.Time) time.Duration {
	if m.Horizon.Time > m.CreatedAt {
		// They expired everything before the horizon, so their retention was at most its age.
		return max(setting, time.Duration(now-m.Horizon.Time).Truncate(time.Minute)+time.Minute)
	}
	period := max(setting, DefaultPeriod)
	if time.Duration(m.Verification.VerifiedAt-m.CreatedAt) > period+getHorizonStep(period) {
		// They kept history beyond period, and nothing says for how much longer.
		return 0
	}
	return period
}

// getHorizonStep returns the longest that a point outlives period.
func getHorizonStep(period time.Duration) time.Duration {
	return max(period/horizonStepCount, scheduler.MinPeriod)
}

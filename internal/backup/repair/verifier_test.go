package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestSlowAuditsDoNotRunBackToBack(t *testing.T) {
	verifier := &Verifier{Tenant: &resources.Tenant{}, Schedule: &Schedule{Audit: time.Hour, Sample: 24 * time.Hour}}
	m := &manifest.Manifest{Tenant: chain.NewTenantID()}
	lastRun := scheduler.FindNextRun(m.Tenant, time.Hour, chain.Now())
	for duration, expectedSpacing := range map[time.Duration]time.Duration{
		time.Minute: time.Hour, time.Hour: 5 * time.Hour, 3 * time.Hour: 6 * time.Hour,
	} {
		verifier.lastAuditDuration.Store(int64(duration))
		require.Equal(t, lastRun.Add(expectedSpacing), verifier.FindAuditTime(m, lastRun), duration)
	}
}

package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
)

func TestRunBeforeAnAdoptionIsRepeatedOnce(t *testing.T) {
	tenant := chain.TenantID{1}
	dueTime := scheduler.FindNextRun(tenant, time.Hour, chain.Time(1000*time.Hour))
	// All durations are relative to dueTime.
	for _, test := range []struct {
		created, adopted time.Duration
		expectedRuns     []time.Duration
	}{
		{-time.Hour, 0, []time.Duration{time.Second, time.Hour, 2 * time.Hour}},
		{-time.Hour, 10 * time.Minute, []time.Duration{20 * time.Minute, time.Hour, 2 * time.Hour}},
		{-time.Hour, 40 * time.Minute, []time.Duration{time.Hour, 2 * time.Hour}},
		{time.Minute, 10 * time.Minute, []time.Duration{time.Hour, 2 * time.Hour}},
	} {
		adoptedAt := dueTime.Add(test.adopted)
		lastRun := adoptedAt
		for _, expected := range test.expectedRuns {
			lastRun = scheduler.FindNextRunOrRepeat(tenant, time.Hour, dueTime.Add(test.created), adoptedAt, lastRun)
			require.Equal(t, expected, time.Duration(lastRun-dueTime), "%+v", test)
		}
	}
}

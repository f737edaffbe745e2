package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// tenantSizes is a log that holds the given number of bytes for each tenant.
type tenantSizes []int64

func (tenantSizes) End() uint64 { return 0 }

func (sizes tenantSizes) MeasureUsage(tenantCap int64) nodelog.Usage {
	usage := nodelog.Usage{TenantCount: len(sizes)}
	for _, size := range sizes {
		usage.Bytes += size
		usage.CappedBytes += min(size, tenantCap)
	}
	return usage
}

func TestHeavyWritersAreThrottledAndRefusedFirst(t *testing.T) {
	for name, scenario := range map[string]struct {
		sizes    tenantSizes
		expected []string
	}{
		"below the throttle":          {tenantSizes{700, 10}, []string{"admitted", "admitted"}},
		"above the throttle":          {tenantSizes{800, 10}, []string{"delayed", "admitted"}},
		"nearly full":                 {tenantSizes{895, 10}, []string{"refused", "admitted"}},
		"full":                        {tenantSizes{895, 110}, []string{"refused", "refused"}},
		"bulk transaction over limit": {tenantSizes{60_000, 10}, []string{"refused", "admitted"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			control := Writes{
				files: vfs.OS, config: &config.Config{DataDir: t.TempDir(), MaxLogBytes: 1000}, log: scenario.sizes,
			}
			control.MeasureSpace()
			var outcomes []string
			for _, size := range scenario.sizes {
				startTime, outcome := time.Now(), "admitted"
				if err := control.AdmitWrite(t.Context(), size); err != nil {
					require.Equal(t, failure.BacklogFull, failure.CodeOf(err))
					outcome = "refused"
				} else if time.Since(startTime) > 0 {
					outcome = "delayed"
				}
				outcomes = append(outcomes, outcome)
			}
			require.Equal(t, scenario.expected, outcomes, name)
		})
	}
}

func TestRefusedTenantMayLogAFixedAmountOfDeletions(t *testing.T) {
	control := Writes{files: vfs.OS, config: &config.Config{DataDir: t.TempDir(), MaxLogBytes: 1000}, log: tenantSizes{5000, 200}}
	control.MeasureSpace()
	var logLimit atomic.Int64
	require.Error(t, control.AdmitWrite(t.Context(), 5000))
	require.NoError(t, control.AdmitDeletion(t.Context(), 5000, &logLimit))
	require.NoError(t, control.AdmitDeletion(t.Context(), 5249, &logLimit))
	require.Equal(t, failure.BacklogFull, failure.CodeOf(control.AdmitDeletion(t.Context(), 5250, &logLimit)))
}

func TestSmallLogIsNotBlamedForAFullDisk(t *testing.T) {
	const reserveBytes = 64 << 20
	control := Writes{
		files: memfs.NewDisk(reserveBytes * 5 / 4).NewProcess(nil), log: tenantSizes{1000},
		config: &config.Config{DataDir: "/", MaxLogBytes: 1 << 30, MinFreeDiskBytes: reserveBytes},
	}
	control.MeasureSpace()
	require.NoError(t, control.AdmitWrite(t.Context(), 1000))
	require.Equal(t, failure.BacklogFull, failure.CodeOf(control.AdmitWrite(t.Context(), reserveBytes/4)))
}

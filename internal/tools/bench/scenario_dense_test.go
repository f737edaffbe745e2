package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDenseLoadKeepsAChangingTwentiethActive(t *testing.T) {
	for _, duration := range []time.Duration{time.Minute, 3 * time.Hour} {
		options := ListScenarios()[0].GetDefaults()
		options.TenantCount, options.WarmUp, options.Duration = 2000, 0, duration
		periods, idleNames := (&trial{Options: options}).planDenseLoad()
		require.Len(t, idleNames, 2000-len(periods))
		if duration == time.Minute {
			require.InDelta(t, 120, len(periods), 1)
		}
		for offset := time.Duration(0); offset < duration; offset += duration / 7 {
			activeCount := 0
			for _, period := range periods {
				if period.from <= offset && offset < period.to {
					activeCount++
				}
			}
			require.Equal(t, 100, activeCount, "at %s", offset)
		}
	}
}

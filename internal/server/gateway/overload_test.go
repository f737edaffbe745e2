package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestSQLIsRefusedOnlyWithManyRequestsAndACPUBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeLimits := newLimits(config.Default(), resource.Account{}, nil)
		admitSQL := func() error { return nodeLimits.admitCall(&Call{Endpoint: &Endpoint{Body: SQLRequestBody}}) }
		nodeLimits.scheduling.startTime = time.Now().Add(-2 * maxSchedulingDelay)
		nodeLimits.scheduling.backlogDuration = minBacklogDuration
		nodeLimits.scheduling.backlogTime = nodeLimits.scheduling.startTime
		for range overloadRequestCount + 1 {
			require.NoError(t, admitSQL())
		}
		require.ErrorIs(t, admitSQL(), errOverloaded)
		require.NoError(t, nodeLimits.admitCall(&Call{Endpoint: &Endpoint{Body: JSONBody}}))
		require.NoError(t, nodeLimits.admitCall(&Call{Endpoint: &Endpoint{Body: SQLRequestBody}, TenantName: "quiet"}))

		nodeLimits.scheduling.runProbe()
		require.ErrorIs(t, admitSQL(), errOverloaded)
		time.Sleep(2 * maxSchedulingDelay)
		require.NoError(t, admitSQL())
		time.Sleep(2 * maxSchedulingDelay)
		require.NoError(t, admitSQL(), "the probe that the previous request started has run")
	})
}

func TestOnlyALastingCPUBacklogCountsAsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor schedulingMonitor
		isDelayedAfter := func(delay time.Duration) bool {
			monitor.startTime = time.Now()
			time.Sleep(delay)
			defer monitor.runProbe()
			return monitor.isDelayed()
		}
		for range 20 {
			require.False(t, isDelayedAfter(300*time.Millisecond), "a burst after a disk stall")
			time.Sleep(time.Second)
		}
		for range 9 {
			require.False(t, isDelayedAfter(100*time.Millisecond))
		}
		for range 100 {
			require.True(t, isDelayedAfter(100*time.Millisecond))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

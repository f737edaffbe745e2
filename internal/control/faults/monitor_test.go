package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/pack"
)

type fakeCluster struct {
	canServe        bool
	releasedStreams []chain.StreamID
}

func (*fakeCluster) IsUnreachable(context.Context, time.Duration) bool   { return false }
func (c *fakeCluster) CanServeWithout(context.Context, string, int) bool { return c.canServe }
func (*fakeCluster) GetRestartTimeout() time.Duration                    { return time.Second }

func (c *fakeCluster) ReleaseStream(_ context.Context, id chain.StreamID, _ uint64) error {
	c.releasedStreams = append(c.releasedStreams, id)
	return nil
}

func newOptions(t *testing.T, others *fakeCluster) Options {
	return Options{
		Config: &config.Config{DataDir: t.TempDir()}, FS: vfs.OS, Peers: others, Failover: others,
		IsStoreHealthy: func() bool { return true }, GetTenants: func() Tenants { return nil },
	}
}

func TestCrashLoopReleasesTenantsOnlyToNodesThatCanServeThem(t *testing.T) {
	others, id := &fakeCluster{canServe: true}, chain.StreamID{Node: "node", Number: 1}
	options := newOptions(t, others)
	var entry pack.Tenant
	entry.Attached = true
	index := &pack.Index{Tenants: map[chain.TenantID]pack.Tenant{chain.NewTenantID(): entry}}
	release := func() bool {
		isReleased, err := NewMonitor(options).ReleaseTenants(t.Context(), id, index)
		require.NoError(t, err)
		return isReleased
	}
	for range maxUnstableStarts {
		require.False(t, release())
		NewMonitor(options).RecordStart()
	}
	others.canServe = false
	require.False(t, release())
	others.canServe = true
	require.True(t, release())
	require.False(t, release(), "a release resets the count")
	require.Equal(t, []chain.StreamID{id}, others.releasedStreams)
}

func TestDiskFailsAfterConsecutiveChecksOfOneUnfinishedProbe(t *testing.T) {
	monitor := NewMonitor(newOptions(t, &fakeCluster{}))
	monitor.probe.setState(syncProbeState{startTime: time.Now()})
	var stalls diskStalls
	for checkCount := range failedStallChecks {
		report := monitor.checkFaults(nil, &stalls)
		require.NoError(t, report.diskErr)
		require.Equal(t, checkCount >= suspectStallChecks, report.isSuspect)
	}
	require.ErrorContains(t, monitor.checkFaults(nil, &stalls).diskErr, "completed no fsync")
	monitor.probe.setState(syncProbeState{})
	require.Zero(t, monitor.checkFaults(nil, &stalls))
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func runSingleNode(t *testing.T, scenario func(*fixture)) {
	settings := config.Default()
	settings.LogReplicas = 0
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 1}, scenario)
}

// stopUnreadyOwner stops the next process of f.owner, which cannot become ready, and returns its exit error.
func (f *fixture) stopUnreadyOwner() error {
	time.Sleep(5 * time.Second)
	require.NotZero(f.t, f.owner.GetProcessNumber())
	f.owner.KeepDown()
	require.True(f.t, f.owner.Stop(time.Minute))
	return f.owner.GetExitError()
}

func TestStopOfAnUnreadyNodeFailsWithAnUnpublishedLog(t *testing.T) {
	runSingleNode(t, func(f *fixture) {
		f.createTenant(3)
		defer f.commitUnpublishedRow()()
		f.owner.Kill()
		require.ErrorContains(f.t, f.stopUnreadyOwner(), "the tail of the log stays on this node")
	})
}

func TestStopOfAnUnreadyNodeSucceedsAfterACleanStop(t *testing.T) {
	runSingleNode(t, func(f *fixture) {
		f.createTenant(3)
		require.True(f.t, f.owner.Stop(time.Minute))
		defer f.owner.BlockStore()()
		require.NoError(f.t, f.stopUnreadyOwner())
	})
}

package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/scenario"
	"bilberry.dev/bilberry/internal/tools/simulation/replay"
)

func TestScenarioReplaysExactly(t *testing.T) {
	if !replay.IsEnabled {
		t.Skip("make test-scenarios runs this test")
	}
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		fork := f.createFork(name, "copy", "")
		f.killNode(f.owner)
		f.waitForFailover(f.owner)
		f.requireRowCount(f.admin, 3)
		f.requireExactFork(fork)
	})
	if scenario.IsChild() {
		return
	}
	expected := scenario.RecordTrace(t, scenario.SeedVariable+"=2")
	require.Equal(t, expected, scenario.RecordTrace(t, scenario.SeedVariable+"=2"))
	require.NotEqual(t, expected, scenario.RecordTrace(t, scenario.SeedVariable+"=3"))
}

func TestCommitsRestoreFromPacksWhileCompactionIsPaused(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		resume := f.jobs.Pause(f.ctx, "compact tail")
		compactedTxid := f.readManifest().Compacted.Txid
		f.insertRows(3)
		time.Sleep(30 * time.Minute)
		require.Equal(f.t, compactedTxid, f.readManifest().Compacted.Txid)
		require.NoError(f.t, f.checkEveryTxid())

		resume()
		time.Sleep(time.Minute)
		require.Equal(f.t, f.waitForStatus().CommitTxid, f.readManifest().Compacted.Txid)
		require.Equal(f.t, len(f.Machines), f.jobs.RunNow(f.ctx, "log reclamation"))
		require.NoError(f.t, f.checkEveryTxid())
	})
}

package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestTrialWritesOnlyItsSnapshotWithinTheDiskLimit(t *testing.T) {
	fixture, writer, disk := openOnDisk(t, 64<<20)
	startTrial := func() *engine.Session {
		trial := fixture.OpenSession(t)
		require.NoError(t, trial.StartMaintenance(t.Context(), engine.Maintenance{IsTrial: true}))
		executeAll(t, trial, "BEGIN IMMEDIATE")
		return trial
	}
	trial := startTrial()
	executeAll(t, writer, "INSERT INTO items VALUES (1, 'committed')")
	require.NoError(t, fixture.Store.Checkpoint(t.Context()))
	executeAll(t, trial, "INSERT INTO items SELECT value, zeroblob(1 << 20) FROM generate_series(1, 20)")
	requireValue(t, trial, "SELECT sum(length(value)) FROM items", int64(20<<20))
	require.ErrorContains(t, trial.ExecuteScript(t.Context(), "COMMIT"), "trial")
	trial.Close()

	trial = startTrial()
	requireDiskRefusal(t, trial, "INSERT INTO items SELECT NULL, zeroblob(1 << 20) FROM generate_series(1, 100)")
	trial.Close()
	require.Less(t, disk.GetUsage().Reserved, int64(1<<20))
	requireValue(t, writer, "SELECT group_concat(value) FROM items", "committed")
}

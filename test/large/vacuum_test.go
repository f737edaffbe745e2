//go:build linux

package large_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/workload"
)

func TestVacuumRestoresExactly(t *testing.T) {
	f := startFixture(t, *vacuumGigabytes)
	owner := f.Nodes[0]
	// Without its first rows, every later row moves, so VACUUM changes every page.
	deletion, err := owner.ExecuteSQL(t.Context(), f.large.Name, "DELETE FROM items WHERE id <= 1000")
	require.NoError(t, err)
	running := f.startLoad()

	vacuum := interval{from: running.GetElapsed()}
	_, err = owner.ExecuteSQL(t.Context(), f.large.Name, "VACUUM")
	require.NoError(t, err)
	commitOffset := running.GetElapsed()
	f.logRate("VACUUM", commitOffset-vacuum.from)
	_, err = owner.SyncTenant(t.Context(), f.large.Name)
	require.NoError(t, err)
	vacuum.to = running.GetElapsed()
	t.Logf("sync after the VACUUM: %.1f s", (vacuum.to - commitOffset).Seconds())
	histories := f.stopLoad(running)

	require.Greater(t, f.readStoreStats().Kinds["segment"].BytesReceived, f.large.SizeBytes/5)
	f.checkLimit("lag of the neighbors in seconds", findMaxLag(histories, vacuum.containsOffset), maxLag.Seconds())
	f.logLatencies("during the VACUUM", histories, workload.ClassSteady, vacuum)
	expected := f.exportLargeTenant()
	require.Equal(t, deletion.Txid+1, expected.Txid)
	for _, node := range f.Cluster.Nodes {
		f.checkPeakMemory(node, maxNodeMemoryMB)
	}
	f.destroyNodes()
	f.requireExactRestore(expected)
}

package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/catalog"
	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/devcluster/clustertest"
)

// setClosedTime writes the manifest that a former owner leaves if its clock reads closedTime.
func (f *fixture) setClosedTime(name string, closedTime chain.Time) {
	ctx, store := f.t.Context(), clustertest.OpenStore(f.t, f.Info.Store)
	id, err := catalog.ResolveName(ctx, store, name)
	require.NoError(f.t, err)
	current, err := catalog.ReadManifest(ctx, store, id)
	require.NoError(f.t, err)
	next := current.Manifest.Clone()
	next.Owner.ClosedTime = closedTime
	_, err = catalog.SwapManifest(ctx, store, current, next)
	require.NoError(f.t, err)
}

func TestBackupTimeResolvesAfterAnOwnerWhoseClockWasAhead(t *testing.T) {
	f := startFixture(t, 1, nil)
	name := f.createTenants(1)[0]
	expected, closedTime := f.insertRow(name, 100), chain.Now().Add(time.Hour)
	require.NoError(t, f.Nodes[0].Stop())
	f.setClosedTime(name, closedTime)
	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	require.Equal(t, closedTime, chain.TimeOf(f.waitForStatus(name).BackupTime))

	for range 2 {
		receipt, err := f.admin.ResolvePoint(t.Context(), name, chain.AtTime(closedTime))
		require.NoError(t, err)
		require.Equal(t, expected.Txid, receipt.Txid, "a later commit does not change the answer")
		f.insertRow(name, 100)
		f.syncTenant(name)
	}
}

package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestClusterOnAnExternalStoreSurvivesALostMachine(t *testing.T) {
	t.Parallel()
	store := clustertest.ReserveExternalStore(t)
	options := devcluster.Options{NodeCount: 4, StoreURL: store.URL, StoreCredentials: store.Credentials, Settings: fastFailover}
	f := &fixture{Cluster: clustertest.Start(t, options), t: t}
	f.useNode(f.Nodes[0])
	load := f.startLoad(f.createTenants(4))
	f.createTenant("shop")
	states := []exportedState{f.insertRow("shop", 100), f.insertRow("shop", 10<<20)}
	f.syncTenant("shop")
	_, err := f.admin.CompactTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = f.admin.SnapshotTenant(t.Context(), "shop")
	require.NoError(t, err)
	owner, _ := f.findOwner("shop")
	states = append(states, f.insertRow("shop", 100))

	require.NoError(t, owner.Kill())
	require.NoError(t, owner.EraseDisk())
	load.waitForWrites()
	require.NotEqual(t, owner.ID, f.waitForStatus("shop").Owner)
	states = append(states, f.insertRow("shop", 100))
	f.syncTenant("shop")
	for _, state := range states {
		f.requireExactRestore("shop", state)
	}
	_, err = f.admin.ForkTenant(t.Context(), "shop", "fork", chain.AtTxid(states[1].Txid))
	require.NoError(t, err)
	require.Equal(t, states[1].hash, f.export("fork").hash)
	report, err := f.admin.VerifyTenant(t.Context(), "shop")
	require.NoError(t, err)
	require.True(t, report.OK, "%+v", report)
	load.finish()
}

package cluster_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore"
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

func TestClusterOnAnExternalStoreCollectsExpiredObjects(t *testing.T) {
	t.Parallel()
	info := clustertest.ReserveExternalStore(t)
	settings := map[string]string{"retention": "5s", "gc_grace": "1s"}
	maps.Copy(settings, noFailover)
	options := devcluster.Options{NodeCount: 3, StoreURL: info.URL, StoreCredentials: info.Credentials, Settings: settings}
	f := &fixture{Cluster: clustertest.Start(t, options), t: t}
	f.useNode(f.Nodes[0])
	output, err := clustertest.NewCommand(t, f.Cluster, "doctor", "--store", info.URL).CombinedOutput()
	require.NoError(t, err, string(output))

	f.createTenant("source")
	state := f.insertRow("source", 100_000)
	_, err = f.admin.SnapshotTenant(t.Context(), "source")
	require.NoError(t, err)
	store := clustertest.OpenStore(t, info)
	var snapshotKey string
	for _, object := range f.requireExactRestore("source", state).Objects {
		if strings.Contains(object.Key, "/snapshots/") {
			snapshotKey = strings.TrimPrefix(object.Key, store.BucketKey(""))
		}
	}
	_, err = store.Head(t.Context(), snapshotKey)
	require.NoError(t, err)

	_, err = f.admin.ForkTenant(t.Context(), "source", "fork", chain.AtTxid(state.Txid))
	require.NoError(t, err)
	state = f.insertRow("fork", 100)
	f.insertRow("fork", 100)
	_, err = f.admin.RestoreTenant(t.Context(), "fork", chain.AtTxid(state.Txid))
	require.NoError(t, err)
	state = f.insertRow("fork", 100)
	require.EqualValues(t, 3, f.execute("fork", "SELECT count(*) FROM items").Rows[0][0])

	_, err = f.admin.DeleteTenant(t.Context(), "source")
	require.NoError(t, err)
	f.waitUntil(func() error {
		if _, err := store.Head(t.Context(), snapshotKey); !errors.Is(err, objectstore.ErrNotFound) {
			return fmt.Errorf("%s has not been collected", snapshotKey)
		}
		return nil
	})
	f.syncTenant("fork")
	f.requireExactRestore("fork", state)
	report, err := f.admin.VerifyTenant(t.Context(), "fork")
	require.NoError(t, err)
	require.True(t, report.OK, "%+v", report)
}

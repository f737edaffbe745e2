package compatibility_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func TestCopyOfAKilledClustersBucketRecoversEveryPublishedState(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, fixture storedFixture) {
		t.Parallel()
		info := devcluster.StoreInfo{URL: emulatortest.Start(t, emulator.ProfileNone, 1).URL, Credentials: emulatortest.Credentials}
		store := clustertest.OpenStore(t, info)
		fixture.uploadObjects(t, store)
		report, err := recovery.Recover(t.Context(), store, info.URL)
		require.NoError(t, err)
		require.Len(t, report.Tenants, len(fixture.tenants))

		started := clustertest.Start(t, devcluster.Options{
			NodeCount: 1, StoreURL: info.URL, StoreCredentials: info.Credentials, Environment: []string{tokenKeyVariable},
			Settings: map[string]string{"retention": century, "audit_retention": century},
		})
		cluster := testCluster{started, t, client.New(started.Nodes[0].URL, started.Info.AdminToken, client.Options{})}
		for _, tenant := range report.Tenants {
			expected := fixture.tenants[tenant.Name]
			require.Equal(t, expected.PublishedTxid, tenant.LastTxid, tenant.Name)
			require.Equal(t, expected.Deleted, tenant.State == recovery.StateDeleted, tenant.Name)
			if expected.UncertainTime != 0 {
				requireUncertainTime(t, store, tenant.Name, expected.UncertainTime)
			}
			if expected.Deleted || expected.Expiring {
				continue
			}
			require.Eventually(t, func() bool {
				_, err := cluster.admin.GetStatus(t.Context(), tenant.Name)
				return err == nil
			}, 3*time.Minute, 50*time.Millisecond)
			cluster.requireSourceStatus(tenant.Name, expected)
			cluster.requireMarksAndRestores(tenant.Name, expected)
			published := expected.States[:tenant.LastTxid-expected.States[0].Txid+1]
			require.Equal(t, published[len(published)-1].SHA256, cluster.exportState(tenant.Name).SHA256, tenant.Name)
			for _, state := range published {
				receipt, err := cluster.admin.ResolvePoint(t.Context(), tenant.Name, chain.AtTxid(state.Txid))
				require.NoError(t, err)
				require.Equal(t, state.Receipt, receipt)
			}
			result, err := cluster.admin.VerifyTenant(t.Context(), tenant.Name)
			require.NoError(t, err)
			require.Empty(t, result.Damaged, tenant.Name)
		}
		fixture.requireServedRecords(cluster, false)
		fixture.requireLimits(cluster)
	})
}

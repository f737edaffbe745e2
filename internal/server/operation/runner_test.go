package operation_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestOneTenantGetsHalfOfTheOperations(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, "max_operations=2")
	node := cluster.Nodes[0]
	node.CreateTenant("busy")
	node.CreateTenant("other")
	cluster.SetJob(func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
	operationID := node.StartRestore(apitest.AdminToken, "busy")
	apitest.RequireCode(t, failure.RateLimited, apitest.GetError(node.Admin.VerifyTenant(t.Context(), "busy")))
	require.NoError(t, apitest.GetError(node.Admin.VerifyTenant(t.Context(), "other")))
	node.Handler.Close()
	assert.NotNil(t, node.Handler.Operations.GetState(operationID).FinishedAt)
}

func TestForkProgressCrossesThreeNodes(t *testing.T) {
	cluster := apitest.StartCluster(t, 3)
	cluster.Nodes[1].CreateTenant("shop")
	observed, markObserved := context.WithCancel(t.Context())
	cluster.SetJob(func(ctx context.Context) error {
		progress.Report(ctx, "restore", 3, 10)
		<-observed.Done()
		return ctx.Err()
	})
	ctx := progress.WithFunc(t.Context(), func(phase string, completedBytes, totalBytes int64) {
		if phase == "restore" && completedBytes == 3 && totalBytes == 10 {
			markObserved()
		}
	})
	fork, err := cluster.Nodes[0].NewPollingClient().ForkTenant(ctx, "shop", "copy", chain.AtTime(1234567891))
	require.NoError(t, err)
	assert.Equal(t, chain.Time(1234567891).AsTime(), fork.Receipt.Timestamp)
}

func TestObjectKeysAreConvertedExactlyOnce(t *testing.T) {
	cluster := apitest.StartCluster(t, 3)
	cluster.Nodes[1].CreateTenant("shop")
	cluster.SetJob(func(context.Context) error { return failure.NewMissing("tenants/1") })
	expected := failure.NewMissing("prefix/tenants/1")
	for _, admin := range []*client.Client{cluster.Nodes[0].Admin, cluster.Nodes[0].NewPollingClient()} {
		assert.Equal(t, expected, apitest.GetError(admin.RestoreTenant(t.Context(), "shop", chain.Point{})))
		assert.Equal(t, expected, apitest.GetError(admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})))
		report, err := admin.VerifyTenant(t.Context(), "shop")
		require.NoError(t, err)
		assert.Equal(t, expected.Key, report.Damaged[0].Key)
	}
}

func TestAsynchronousImportReadsTheWholeBody(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	entry := cluster.Nodes[0]
	source := entry.CreateTenant("source")
	require.NoError(t, apitest.GetError(entry.Admin.ExecuteSQL(t.Context(), "source", "CREATE TABLE t AS SELECT randomblob(3000000)")))
	database := source.Fixture.ExportBytes(t)
	require.NoError(t, apitest.GetError(entry.NewPollingClient().ImportTenant(t.Context(), "copy", bytes.NewReader(database), -1)))
	var exported bytes.Buffer
	require.NoError(t, apitest.GetError(entry.Admin.ExportTenant(t.Context(), "copy", &exported)))
	assert.True(t, bytes.Equal(database, exported.Bytes()))
}

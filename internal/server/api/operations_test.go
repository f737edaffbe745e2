package api

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/server/client"
)

func (n *fakeNode) newPollingClient() *client.Client {
	return client.New(n.server.URL, adminToken, client.Options{PollOperations: true})
}

func TestForkProgressCrossesThreeNodes(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.nodes[1].createTenant("shop")
	observed, markObserved := context.WithCancel(t.Context())
	cluster.setJob(func(ctx context.Context) error {
		progress.Report(ctx, "restore", 3, 10)
		<-observed.Done()
		return ctx.Err()
	})
	ctx := progress.WithFunc(t.Context(), func(phase string, completedBytes, totalBytes int64) {
		if phase == "restore" && completedBytes == 3 && totalBytes == 10 {
			markObserved()
		}
	})
	fork, err := cluster.nodes[0].newPollingClient().ForkTenant(ctx, "shop", "copy", chain.AtTime(1234567891))
	require.NoError(t, err)
	assert.Equal(t, chain.Time(1234567891).AsTime(), fork.Receipt.Timestamp)
}

func TestObjectKeysAreConvertedExactlyOnce(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.nodes[1].createTenant("shop")
	cluster.setJob(func(context.Context) error { return failure.NewMissing("tenants/1") })
	expected := failure.NewMissing("prefix/tenants/1")
	for _, admin := range []*client.Client{cluster.nodes[0].admin, cluster.nodes[0].newPollingClient()} {
		assert.Equal(t, expected, getError(admin.RestoreTenant(t.Context(), "shop", chain.Point{})))
		assert.Equal(t, expected, getError(admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})))
		report, err := admin.VerifyTenant(t.Context(), "shop")
		require.NoError(t, err)
		assert.Equal(t, expected.Key, report.Damaged[0].Key)
	}
}

func TestAsynchronousImportReadsTheWholeBody(t *testing.T) {
	cluster := startCluster(t, 2)
	entry := cluster.nodes[0]
	source := entry.createTenant("source")
	require.NoError(t, getError(entry.admin.ExecuteSQL(t.Context(), "source", "CREATE TABLE t AS SELECT randomblob(3000000)")))
	database := source.fixture.ExportBytes(t)
	require.NoError(t, getError(entry.newPollingClient().ImportTenant(t.Context(), "copy", bytes.NewReader(database), -1)))
	var exported bytes.Buffer
	require.NoError(t, getError(entry.admin.ExportTenant(t.Context(), "copy", &exported)))
	assert.True(t, bytes.Equal(database, exported.Bytes()))
}

func TestOperationTableEvictsOnlyTheOldestFinished(t *testing.T) {
	table, request := newOperationTable("node"), &call{endpoint: &endpoint{}}
	running := table.addOperation(request)
	for range maxFinishedOperations + 10 {
		table.finishOperation(table.addOperation(request), nil, nil)
	}
	assert.Len(t, table.operations, maxFinishedOperations+1)
	assert.Same(t, running, table.findOperation(running.getState().ID))
}

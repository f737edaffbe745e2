package cluster_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/testsupport/sqlgen"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

var (
	sqlSeed          = flag.Uint64("sql-seed", 1, "seed of the random SQL")
	transactionCount = flag.Int("sql-transactions", 40, "random transactions for each page size and auto_vacuum mode")
)

func TestEveryTransactionOfRandomSQLRestoresExactly(t *testing.T) {
	t.Parallel()
	for pageSize := 512; pageSize <= 65536; pageSize *= 2 {
		t.Run(fmt.Sprint(pageSize), func(t *testing.T) {
			f := startFixture(t, 1, nil)
			for autoVacuum := range 3 {
				f.checkRandomSQL(fmt.Sprint("vacuum-", autoVacuum), adminapi.CreateRequest{PageSize: pageSize, AutoVacuum: autoVacuum})
			}
		})
	}
}

func (f *fixture) checkRandomSQL(name string, options adminapi.CreateRequest) {
	ctx := f.t.Context()
	_, err := f.admin.CreateTenant(ctx, name, options)
	require.NoError(f.t, err)
	generator := sqlgen.New(*sqlSeed<<20 + uint64(options.PageSize+options.AutoVacuum))
	session := f.admin.OpenStream(name)
	states := []exportedState{f.export(name)}
	for range *transactionCount {
		var statements []client.Statement
		for _, sql := range generator.NextTransaction() {
			statements = append(statements, client.Statement{SQL: sql})
		}
		_, err := session.ExecuteBatch(ctx, statements)
		require.NoError(f.t, err)
		if state, last := f.export(name), states[len(states)-1]; state.Txid == last.Txid {
			require.Equal(f.t, last, state)
		} else {
			require.Equal(f.t, last.Txid+1, state.Txid)
			states = append(states, state)
		}
	}
	require.NoError(f.t, session.Close(ctx))
	require.Greater(f.t, len(states), *transactionCount/3)

	f.syncTenant(name)
	for _, state := range states {
		f.requireExactRestore(name, state)
	}
	f.requireExactPages(name, states...)
	_, err = f.admin.CompactTenant(ctx, name)
	require.NoError(f.t, err)
	f.requireExactPages(name, states...)
	for _, state := range states {
		for _, object := range f.requireExactRestore(name, state).Objects {
			require.NotEqual(f.t, "pack", object.Kind)
		}
	}
}

func TestDatabaseThatCrossesTheLockBytePageRestoresExactly(t *testing.T) {
	f := startFixture(t, 1, map[string]string{"query_timeout": "5m", "transaction_timeout": "5m"})
	f.createTenant("large")
	for range 11 {
		f.execute("large", `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100)
			INSERT INTO items(payload) SELECT randomblob(5000) || zeroblob(1000000) FROM n`)
	}
	require.Greater(t, f.waitForStatus("large").SizeBytes, int64(1<<30))
	grown := f.export("large")
	f.syncTenant("large")
	f.requireExactRestore("large", grown)

	_, err := f.admin.SnapshotTenant(t.Context(), "large")
	require.NoError(t, err)
	f.execute("large", "DELETE FROM items WHERE id > 5")
	f.execute("large", "VACUUM")
	shrunk := f.export("large")
	f.syncTenant("large")
	f.requireExactRestore("large", grown)
	f.requireExactRestore("large", shrunk)
	f.requireExactPages("large", grown, shrunk)
}

func TestTimestampsInsideAStoreOutageResolveByCommitTime(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.createTenant("shop")
	require.NoError(t, f.Emulator.SetFaults(t.Context(), 1, emulator.Rule{Fault: emulator.FaultUnavailable}))
	var states []exportedState
	for _, node := range f.Nodes { // Two of them have never routed to the tenant.
		f.useNode(node)
		states = append(states, f.insertRow("shop", 100))
	}
	_, err := f.admin.ResolvePoint(t.Context(), "shop", chain.AtTime(chain.Now()))
	requireCode(t, failure.NotBackedUp, err)
	require.NoError(t, f.Emulator.ClearFaults(t.Context()))
	f.syncTenant("shop")

	for index, state := range states[1:] {
		for offset, expected := range map[time.Duration]exportedState{0: state, -1: states[index]} {
			output, err := f.restore("shop", "--timestamp", state.Timestamp.Add(offset).Format(time.RFC3339Nano))
			require.Nil(t, err)
			require.Equal(t, expected.hash, output.hash)
		}
	}
	_, restoreErr := f.restore("shop", "--timestamp", time.Now().Add(time.Hour).Format(time.RFC3339))
	requireCode(t, failure.NotBackedUp, restoreErr)
	_, restoreErr = f.restore("shop", "--timestamp", time.Now().Add(-time.Hour).Format(time.RFC3339))
	requireCode(t, failure.PointExpired, restoreErr)
}

package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/emulator"
	"bilberry.dev/bilberry/internal/failure"
)

func TestFullLogRefusesTheHeaviestWriterUntilTheStoreReturns(t *testing.T) {
	f := startFixture(t, 1, map[string]string{"max_log_bytes": "16MiB"})
	ctx := t.Context()
	f.createTenant("heavy")
	f.createTenant("light")
	require.NoError(t, f.Emulator.SetFaults(ctx, 1, emulator.Rule{Fault: emulator.FaultUnavailable}))
	insertLargeRow := func() error {
		_, err := f.admin.ExecuteSQL(ctx, "heavy", "INSERT INTO items(payload) VALUES (randomblob(256 * 1024))")
		return err
	}
	var err error
	rowCount := int64(-1)
	for ; err == nil && rowCount < 100; rowCount++ {
		err = insertLargeRow()
	}
	requireCode(t, failure.BacklogFull, err)
	require.InDelta(t, 56, rowCount, 8, "the limit holds 64 rows")
	require.Equal(t, rowCount, f.execute("heavy", "SELECT count(*) FROM items").Rows[0][0])
	light := f.insertRow("light", 100)

	require.NoError(t, f.Emulator.ClearFaults(ctx))
	for range 100 {
		f.waitUntil(insertLargeRow)
	}
	f.syncTenant("heavy")
	f.requireExactRestore("heavy", f.export("heavy"))
	f.requireExactRestore("light", light)
}

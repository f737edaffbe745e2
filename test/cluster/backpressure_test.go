package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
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

func TestFullDiskRefusesWritesAndServesReadsAcrossARestart(t *testing.T) {
	f := startFixture(t, 1, map[string]string{"min_free_disk_bytes": "16MiB"})
	node := f.Nodes[0]
	f.mountSmallDisk(node)
	f.createTenant("shop")
	expected := f.insertRow("shop", 100_000)
	filler := filepath.Join(node.DataDir, "filler")
	require.NoError(t, node.Kill())
	require.ErrorIs(t, os.WriteFile(filler, make([]byte, 128<<20), 0o600), unix.ENOSPC)

	require.NoError(t, node.Restart(t.Context()))
	require.Equal(t, expected, f.export("shop"))
	insertRow := func() error {
		_, err := f.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items(payload) VALUES (1)")
		return err
	}
	requireCode(t, failure.BacklogFull, insertRow())
	require.NoError(t, os.Remove(filler))
	f.waitUntil(insertRow)
}

// mountSmallDisk restarts node on an empty file system of 128 MiB, whose free space no other process changes.
func (f *fixture) mountSmallDisk(node *devcluster.Process) {
	require.NoError(f.t, node.Stop())
	if err := unix.Mount("tmpfs", node.DataDir, "tmpfs", 0, "size=128m"); err != nil {
		f.t.Skipf("mounting a tmpfs needs root: %v", err)
	}
	f.t.Cleanup(func() { require.NoError(f.t, errors.Join(node.Kill(), unix.Unmount(node.DataDir, unix.MNT_DETACH))) })
	require.NoError(f.t, node.Restart(f.t.Context()))
}

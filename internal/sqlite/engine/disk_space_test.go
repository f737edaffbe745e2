package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func openOnDisk(t *testing.T, capacityBytes int64) (*enginetest.Fixture, *engine.Session, *resource.Pool) {
	disk := resource.NewPool(resource.Disk, capacityBytes)
	fixture := enginetest.Open(t, enginetest.Options{
		Disk: disk, TempDisk: disk, Limits: engine.Limits{QueryTimeout: time.Hour, TransactionTimeout: time.Hour},
	})
	session := fixture.OpenSession(t)
	executeAll(t, session, "CREATE TABLE items(id INTEGER PRIMARY KEY, value)")
	return fixture, session, disk
}

func requireDiskRefusal(t *testing.T, session *engine.Session, sql string) {
	t.Helper()
	_, err := session.Execute(t.Context(), &engine.Statement{SQL: sql}, nil)
	require.Equal(t, failure.BacklogFull, failure.CodeOf(err), "%s: %v", sql, err)
}

func TestRefusedWriterCanDeleteAndDrop(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "INSERT INTO items VALUES (1, 1), (2, 2), (3, 3)")
	fixture.SetHooks(enginetest.Hooks{
		AdmitsDeletions: true, AdmitWrite: func() error { return failure.Errorf(failure.BacklogFull, "full") },
	})
	executeAll(t, session, "WITH old(id) AS (VALUES (1)) DELETE FROM items WHERE id IN old")
	requireDiskRefusal(t, session, "WITH new(id) AS (VALUES (4)) INSERT INTO items(id) SELECT id FROM new")

	executeAll(t, session, "BEGIN IMMEDIATE", "/* comment */ delete FROM items WHERE id = 2", "COMMIT")

	executeAll(t, session, "BEGIN IMMEDIATE", "DELETE FROM items")
	requireDiskRefusal(t, session, "INSERT INTO items VALUES (4, 4)")
	requireErrorCode(t, session, "COMMIT", engine.CodeTransactionAborted)
	requireValue(t, session, "SELECT sum(id) FROM items", 3)
	executeAll(t, session, "DROP TABLE items")
	requireValue(t, session, "SELECT count(*) FROM sqlite_schema WHERE name = 'items'", 0)
}

func TestTriggerOfADeletionCannotFillTheDisk(t *testing.T) {
	_, session, _ := openOnDisk(t, 16<<20)
	executeAll(t, session, "INSERT INTO items VALUES (1, 1)", `CREATE TRIGGER grow AFTER DELETE ON items BEGIN
		INSERT INTO items(value) SELECT zeroblob(100000) FROM generate_series(1, 1000); END`)
	requireDiskRefusal(t, session, "DELETE FROM items")
	requireValue(t, session, "SELECT count(*) FROM items", 1)
}

func TestRefusalOfDiskSpaceAbortsItsTransaction(t *testing.T) {
	fixture, session, _ := openOnDisk(t, 16<<20)
	executeAll(t, session, "BEGIN", "INSERT INTO items VALUES (1, 1)")
	requireDiskRefusal(t, session, "INSERT INTO items(value) SELECT zeroblob(100000) FROM generate_series(1, 1000)")
	// In autocommit mode this would commit without the first row.
	requireErrorCode(t, session, "INSERT INTO items VALUES (2, 2)", engine.CodeTransactionAborted)
	requireValue(t, fixture.OpenSession(t), "SELECT count(*) FROM items", 0)
}

func TestUndoImagesAreReservedUntilTheirViewEnds(t *testing.T) {
	fixture, session, disk := openOnDisk(t, 1<<30)
	executeAll(t, session, "INSERT INTO items(value) SELECT zeroblob(100000) FROM generate_series(1, 100)")
	view, err := fixture.Store.CreateSnapshotView(t.Context(), "snapshot")
	require.NoError(t, err)
	executeAll(t, session, "UPDATE items SET value = randomblob(100000)")
	require.NoError(t, fixture.Store.Checkpoint(t.Context()))
	require.InDelta(t, 10e6, disk.GetUsage().Reserved, 1e6)

	require.NoError(t, view.Close())
	require.NoError(t, fixture.Store.RemoveSnapshotView("snapshot"))
	require.Zero(t, disk.GetUsage().Reserved)
}

func TestClosingReleasesAllDiskSpace(t *testing.T) {
	fixture, session, disk := openOnDisk(t, 1<<30)
	const rows = "SELECT zeroblob(100000) FROM generate_series(1, 120)"
	executeAll(t, session, "CREATE TEMP TABLE big AS "+rows, "INSERT INTO items(value) "+rows, "BEGIN", "INSERT INTO items(value) "+rows)
	require.Greater(t, disk.GetUsage().Reserved, int64(40e6))
	fixture.Database.Close()
	require.NoError(t, fixture.Store.Close())
	require.Zero(t, disk.GetUsage().Reserved)
}

func TestRefusalOfARunningStatementKeepsTheCounters(t *testing.T) {
	_, session, _ := openOnDisk(t, 16<<20)
	executeAll(t, session, "INSERT INTO items VALUES (7, 1)")
	requireDiskRefusal(t, session, "INSERT INTO items(value) SELECT zeroblob(100000) FROM generate_series(1, 1000)")
	requireValue(t, session, "SELECT concat_ws(' ', last_insert_rowid(), changes(), total_changes())", "7 1 1")
}

func TestEvictedReadTransactionIsAborted(t *testing.T) {
	fixture, writer, _ := openOnDisk(t, 1<<30)
	executeAll(t, writer, "INSERT INTO items(value) SELECT randomblob(100000) FROM generate_series(1, 100)")
	oldest, evicted := fixture.OpenSession(t), fixture.OpenSession(t)
	for _, reader := range []*engine.Session{oldest, evicted} {
		executeAll(t, reader, "BEGIN", "SELECT count(*) FROM sqlite_schema")
		executeAll(t, writer, "UPDATE items SET value = randomblob(length(value) + 1)")
		require.NoError(t, fixture.Store.Checkpoint(t.Context()))
	}
	require.Error(t, fixture.Store.ReserveForWriter(func() error { return resource.ErrExhausted }))
	require.NoError(t, fixture.Store.Checkpoint(t.Context()))

	const sql = "SELECT max(length(hex(value))) / 2 FROM items"
	requireDiskRefusal(t, evicted, sql)
	requireAborted(t, evicted) // In autocommit mode this would read another snapshot.
	requireValue(t, oldest, sql, 100000)
	requireValue(t, fixture.OpenSession(t), sql, 100002)
}

func TestSecondReadContinuesWhileEveryWriteFits(t *testing.T) {
	fixture, writer, disk := openOnDisk(t, 1<<30)
	executeAll(t, writer, "INSERT INTO items(value) SELECT randomblob(100000) FROM generate_series(1, 100)")
	oldest, second := fixture.OpenSession(t), fixture.OpenSession(t)
	for _, reader := range []*engine.Session{oldest, second} {
		executeAll(t, reader, "BEGIN", "SELECT count(*) FROM sqlite_schema")
		executeAll(t, writer, "INSERT INTO items(value) VALUES (1)")
	}
	require.NoError(t, fixture.Store.Checkpoint(t.Context()))
	disk.SetCapacity(28e6) // Each reader needs 10 MB, and each update 1 MB.
	for firstID := 1; firstID <= 100; firstID += 5 {
		executeAll(t, writer, fmt.Sprintf("UPDATE items SET value = randomblob(100000) WHERE id BETWEEN %d AND %d", firstID, firstID+4))
		require.NoError(t, fixture.Store.Checkpoint(t.Context()))
	}
	require.Zero(t, disk.GetUsage().RefusedCount)

	_, err := second.Execute(t.Context(), &engine.Statement{SQL: "SELECT max(length(hex(value))) FROM items"}, nil)
	require.NoError(t, err)
}

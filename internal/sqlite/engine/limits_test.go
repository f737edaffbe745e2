package engine_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestQueryTimeoutFailsOnlyThatStatement(t *testing.T) {
	t.Parallel()
	fixture, session := openWithTable(t, engine.Limits{QueryTimeout: 2 * time.Second, TransactionTimeout: time.Minute})
	requireErrorCode(t, session, "INSERT INTO items(value) "+infiniteQuery, engine.CodeInterrupt)
	executeAll(t, session, "BEGIN IMMEDIATE")
	requireErrorCode(t, fixture.OpenSession(t), "DELETE FROM items", engine.CodeBusy)
	require.EqualValues(t, 2, executeAll(t, session, "INSERT INTO items VALUES (1, 1)", "COMMIT").Txid)
}

func TestStatementStuckInOneFunctionIsAborted(t *testing.T) {
	t.Parallel()
	fixture, session := openWithTable(t, engine.Limits{})
	statementCount := fixture.Database.Stats().Statements
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := session.Query(ctx, "INSERT INTO items(value) VALUES (1), (instr(zeroblob(20000000), unhex(hex(zeroblob(2000000)) || '01')))")
	require.ErrorContains(t, err, "interrupted")
	require.Equal(t, statementCount+1, fixture.Database.Stats().Statements)
	requireValue(t, session, "INSERT INTO items(value) VALUES (1) RETURNING id", 1)
	require.EqualValues(t, 2, fixture.Database.Stats().ConnectionsOpened)
}

func TestAbandonedTransactionIsRolledBack(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{TransactionTimeout: 50 * time.Millisecond})
	executeAll(t, session, "BEGIN IMMEDIATE")
	executeAll(t, fixture.OpenSession(t), "INSERT INTO items VALUES (1, 1)")
	requireErrorCode(t, session, "INSERT INTO items VALUES (2, 2)", engine.CodeTransactionTimeout)
	require.Equal(t, 1, fixture.Database.SessionCount())
}

func TestMemoryLimitFailsOnlyThatSession(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{MemoryBytes: 8 << 20})
	const oversized = "INSERT INTO items(value) VALUES (randomblob(20000000))"
	requireErrorCode(t, session, oversized, engine.CodeNoMemory)
	executeAll(t, session, "BEGIN", "INSERT INTO items VALUES (1, 1)")
	requireErrorCode(t, session, oversized, engine.CodeNoMemory)
	requireErrorCode(t, session, "INSERT INTO items VALUES (2, 2)", engine.CodeNoMemory)
	requireValue(t, fixture.OpenSession(t), "INSERT INTO items(value) VALUES (1) RETURNING id", 1)
}

func TestConnectionWithLargeHeapIsNotPooled(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "SELECT length(zeroblob(20000000) || 'a')", "SELECT 1")
	require.EqualValues(t, 2, fixture.Database.Stats().ConnectionsOpened)
}

func TestDeepNestingFailsOnlyThatStatement(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	var chainedTables strings.Builder
	for index := range 5000 {
		fmt.Fprintf(&chainedTables, ", c%d AS (SELECT v FROM c%d)", index+1, index)
	}
	for _, expression := range []string{
		strings.Repeat("(SELECT ", 2000) + "1" + strings.Repeat(")", 2000),
		"1" + strings.Repeat(" + abs(1)", 5000),
		"(WITH c0(v) AS (SELECT 1)" + chainedTables.String() + " SELECT v FROM c5000)",
		"json('" + strings.Repeat("[", 5000) + "')",
	} {
		_, err := session.Query(t.Context(), "INSERT INTO items(value) SELECT "+expression)
		require.Error(t, err)
		requireValue(t, session, "SELECT count(*) FROM items", 0)
	}
}

func TestVacuumOfDatabaseLargerThanMemory(t *testing.T) {
	t.Parallel()
	fixture, session := openWithTable(t, engine.Limits{MemoryBytes: 8 << 20, MaxTempBytes: 1 << 20, QueryTimeout: time.Hour})
	executeAll(t, session, "INSERT INTO items SELECT value, zeroblob(100000) FROM generate_series(1, 200)", "DELETE FROM items WHERE id % 4 = 0")
	pageCount := fixture.Store.Position().PageCount
	executeAll(t, session, "VACUUM")
	require.Less(t, fixture.Store.Position().PageCount, pageCount)
	requireValue(t, session, "SELECT sum(length(value)) FROM items", 15_000_000)
	requireValue(t, session, "PRAGMA integrity_check", "ok")
	entries, err := os.ReadDir(fixture.TempDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestTemporaryFilesAreBounded(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{MaxTempBytes: 3 << 20})
	requireErrorCode(t, session, "CREATE TEMP TABLE big AS SELECT zeroblob(100000) FROM generate_series(1, 100)", engine.CodeFull)
	require.EqualValues(t, 2, executeAll(t, session, "INSERT INTO items VALUES (1, 1)").Txid)
}

func TestTemporaryFilesLeaveTheDiskReserve(t *testing.T) {
	session := enginetest.Open(t, enginetest.Options{TempDisk: resource.NewPool(resource.Disk, 0)}).OpenSession(t)
	executeAll(t, session, "CREATE TABLE items(id INTEGER PRIMARY KEY, value)")
	const rows = "SELECT zeroblob(100000) AS content FROM generate_series(1, 100)"
	requireErrorCode(t, session, "CREATE TEMP TABLE big AS "+rows, engine.CodeFull)
	requireErrorCode(t, session, "WITH big AS MATERIALIZED ("+rows+") SELECT sum(length(content)) FROM big", engine.CodeFull)
	require.EqualValues(t, 2, executeAll(t, session, "INSERT INTO items(value) "+rows).Txid)
	// This statement's rollback journal exceeds its memory buffer.
	requireErrorCode(t, session, "UPDATE items SET value = randomblob(100000)", engine.CodeFull)
	requireValue(t, session, "SELECT count(*) FROM items WHERE value = zeroblob(100000)", 100)
	requireValue(t, session, "PRAGMA integrity_check", "ok")
}

type rowCallback func() error

func (rowCallback) WriteColumns([]engine.Column) error { return nil }
func (c rowCallback) WriteRow([]engine.Value) error    { return c() }

func TestWriteThatStopsBetweenRowsIsRolledBack(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	insert := &engine.Statement{SQL: "INSERT INTO items VALUES (1, 1), (2, 2) RETURNING id"}
	for _, firstStatement := range []string{"SELECT 1", "BEGIN"} {
		ctx, cancel := context.WithCancel(t.Context())
		for _, output := range []rowCallback{func() error { return errors.New("too large") }, func() error { cancel(); return nil }} {
			executeAll(t, session, firstStatement)
			_, err := session.Execute(ctx, insert, output)
			require.Error(t, err)
			if firstStatement == "BEGIN" {
				requireAborted(t, session)
			}
			require.True(t, session.IsAutocommit())
			requireValue(t, session, "SELECT count(*) FROM items", 0)
		}
		cancel()
	}
}

func TestRefusedWriteLeavesReadsWorking(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	fixture.SetHooks(enginetest.Hooks{AdmitWrite: func() error { return failure.Errorf(failure.BacklogFull, "full") }})
	for _, sql := range []string{"DELETE FROM items", "BEGIN IMMEDIATE", "DROP TABLE items", "VACUUM"} {
		_, err := session.Query(t.Context(), sql)
		require.Equal(t, failure.BacklogFull, failure.CodeOf(err), sql)
	}
	requireValue(t, session, "SELECT count(*) FROM items", 0)
}

func TestCloseInterruptsRunningAndQueuedStatements(t *testing.T) {
	fixture, running := openWithTable(t, engine.Limits{QueryTimeout: time.Hour})
	queued := fixture.OpenSession(t)
	executeAll(t, running, "BEGIN", "INSERT INTO items VALUES (1, 1)")
	statementCount := fixture.Database.Stats().Statements
	results := make(chan error)
	go func() { results <- running.ExecuteScript(t.Context(), infiniteQuery) }()
	go func() { results <- queued.ExecuteScript(t.Context(), "INSERT INTO items VALUES (2, 2)") }()
	require.Eventually(t, func() bool { return fixture.Database.Stats().Statements > statementCount }, time.Minute, time.Millisecond)
	fixture.Database.Close()
	for range 2 {
		require.Equal(t, failure.Unavailable, failure.CodeOf(<-results))
	}
	_, err := fixture.Database.OpenSession(t.Context(), true)
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))
	require.EqualValues(t, 1, fixture.Store.Position().Txid)
}

func TestDatabaseGrowsAndShrinksAcrossTheLockBytePage(t *testing.T) {
	if os.Getenv("BILBERRY_SQL_LARGE") == "" {
		t.Skip("writes several GiB: run `make test-sql-long`")
	}
	fixture, session := openWithTable(t, engine.Limits{QueryTimeout: time.Hour})
	const lockBytePage = uint32(1<<30/4096 + 1)
	executeAll(t, session, "INSERT INTO items SELECT value, zeroblob(1000000) FROM generate_series(1, 1100)", "VACUUM")
	require.Greater(t, fixture.Store.Position().PageCount, lockBytePage)
	requireValue(t, session, "PRAGMA integrity_check", "ok")
	executeAll(t, session, "DELETE FROM items WHERE id <= 1000", "VACUUM")
	require.Less(t, fixture.Store.Position().PageCount, lockBytePage)
	requireValue(t, session, "SELECT sum(length(value)) FROM items", 100_000_000)
	require.NoError(t, fixture.Store.Verify(t.Context()))
}

package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// pinConnection is a statement that gives its session a connection, and so a page cache, of its own.
const pinConnection = "PRAGMA max_page_count=1000000"

func TestStatementsReportTheirTxid(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	for _, step := range []struct {
		sql      string
		expected chain.Txid
	}{
		{"SELECT 1", 1}, {"INSERT INTO items VALUES (1, 'a')", 2},
		{"BEGIN", 2}, {"INSERT INTO items VALUES (2, 'b')", 2}, {"SELECT * FROM items", 2}, {"COMMIT", 3},
		{"SAVEPOINT outer_one", 3}, {"DELETE FROM items WHERE id = 2", 3}, {"RELEASE outer_one", 4},
		{"BEGIN IMMEDIATE", 4}, {"DELETE FROM items", 4}, {"ROLLBACK", 4},
		{"UPDATE items SET value = value", 4}, {"PRAGMA user_version=0", 4}, {"BEGIN EXCLUSIVE", 4}, {"COMMIT", 4},
		{"CREATE TEMP TABLE scratch AS SELECT 1", 4}, {"PRAGMA user_version=1", 5},
	} {
		require.Equal(t, step.expected, executeAll(t, session, step.sql).Txid, step.sql)
		requireValue(t, session, "SELECT bilberry_txid()", step.expected)
	}
}

func TestReaderKeepsItsSnapshotAndCannotUpgradeWhenStale(t *testing.T) {
	fixture, writer := openWithTable(t, engine.Limits{})
	reader := fixture.OpenSession(t)
	executeAll(t, reader, "BEGIN", "SELECT * FROM items")
	executeAll(t, writer, "INSERT INTO items VALUES (1, 'a')", "VACUUM")
	require.NoError(t, fixture.Store.Checkpoint(t.Context()))
	requireValue(t, reader, "SELECT count(*) FROM items", 0)
	requireValue(t, reader, "SELECT bilberry_txid()", 1)
	requireErrorCode(t, reader, "INSERT INTO items VALUES (2, 'b')", engine.CodeBusySnapshot)
	executeAll(t, reader, "ROLLBACK")
	requireValue(t, reader, "SELECT count(*) FROM items", 1)
}

func TestTxidFunctionStartsTheTransactionSnapshot(t *testing.T) {
	fixture, writer := openWithTable(t, engine.Limits{})
	reader := fixture.OpenSession(t)
	executeAll(t, reader, "BEGIN")
	requireValue(t, reader, "SELECT bilberry_txid()", 1)
	executeAll(t, writer, "INSERT INTO items VALUES (1, 'a')")
	requireValue(t, reader, "SELECT count(*) FROM items", 0)
}

func TestPragmaDoesNotStartTheTransactionSnapshot(t *testing.T) {
	fixture, first := openWithTable(t, engine.Limits{})
	executeAll(t, first, "BEGIN", "PRAGMA defer_foreign_keys=ON")
	executeAll(t, fixture.OpenSession(t), "INSERT INTO items VALUES (1, 'a')")
	require.EqualValues(t, 3, executeAll(t, first, "INSERT INTO items VALUES (2, 'b')", "COMMIT").Txid)
}

func TestConcurrentWritersQueueDuringCheckpoints(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "INSERT INTO items VALUES (1, 2)")
	const increment, rounds = "UPDATE items SET value = value + 1", 100
	scripts := []string{increment, "BEGIN;" + increment + ";COMMIT", "BEGIN IMMEDIATE; SELECT * FROM items;" + increment + ";END",
		"WITH unused AS (SELECT 1) " + increment, "CREATE TABLE IF NOT EXISTS items(id);" + increment}
	var group errgroup.Group
	repeatAction := func(count int, action func() error) {
		group.Go(func() (err error) {
			for index := 0; index < count && err == nil; index++ {
				err = action()
			}
			return err
		})
	}
	for _, script := range scripts {
		writer, reader := fixture.OpenSession(t), fixture.OpenSession(t)
		repeatAction(rounds, func() error { return writer.ExecuteScript(t.Context(), script) })
		repeatAction(rounds, func() error {
			rows, err := reader.Query(t.Context(), "SELECT value FROM items")
			if err == nil && rows.Values[0][0] != int64(rows.Txid) {
				return fmt.Errorf("read %v at txid %d", rows.Values, rows.Txid)
			}
			return err
		})
	}
	repeatAction(5, func() error { return fixture.Store.Checkpoint(t.Context()) })
	require.NoError(t, group.Wait())
	requireValue(t, session, "SELECT value FROM items", 2+rounds*len(scripts))
	require.NoError(t, fixture.Store.Verify(t.Context()))
}

func TestFailedCommitLeavesNoTrace(t *testing.T) {
	for _, script := range []string{
		"INSERT INTO items VALUES (9, 'lost')", "INSERT INTO items VALUES (9, 'lost') RETURNING id", "VACUUM", "DROP TABLE items",
		"INSERT INTO search VALUES ('lost')", "CREATE TABLE other(lost)",
		"SAVEPOINT s; INSERT INTO items VALUES (9, 'lost'); RELEASE s",
		"BEGIN; INSERT INTO items SELECT value + 10, zeroblob(9000) FROM generate_series(1, 400); COMMIT",
	} {
		fixture, session := openWithTable(t, engine.Limits{})
		executeAll(t, session, pinConnection, "CREATE VIRTUAL TABLE search USING fts5(body)")
		before := fixture.ExportBytes(t)
		fixture.SetHooks(enginetest.Hooks{Append: func(chain.Record) error { return syscall.ENOSPC }})
		require.ErrorContains(t, session.ExecuteScript(t.Context(), script), "disk is full", script)
		if strings.HasPrefix(script, "SAVEPOINT") {
			requireAborted(t, session)
		}
		require.True(t, session.IsAutocommit())
		require.Equal(t, before, fixture.ExportBytes(t))

		fixture.SetHooks(enginetest.Hooks{})
		executeAll(t, fixture.OpenSession(t), "BEGIN", "INSERT INTO items VALUES (1, 'kept')", "CREATE TABLE other(kept)", "COMMIT")
		requireValue(t, session, "SELECT group_concat(value) FROM items", "kept")
		requireValue(t, session, "SELECT count(kept) FROM other", 0)
		requireValue(t, session, "SELECT count(*) FROM search('lost')", 0)
		requireValue(t, session, "PRAGMA integrity_check", "ok")
	}
}

func TestDiscardedCommitDoesNotLeaveStalePages(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, pinConnection, "INSERT INTO items VALUES (1, 'old')", "PRAGMA user_version=0")
	// This commit takes the change counter that the discarded one had.
	executeAll(t, fixture.OpenSession(t), "UPDATE items SET value = 'new'")
	requireValue(t, session, "SELECT value FROM items", "new")
}

func TestRollbackAfterSpillReachesNeitherLogNorStore(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	before := fixture.ExportBytes(t)
	fixture.SetHooks(enginetest.Hooks{Append: func(chain.Record) error { return errors.New("unexpected record") }})
	executeAll(t, session, "PRAGMA cache_size=5", "BEGIN", "INSERT INTO items VALUES (1, randomblob(400000))")
	require.Equal(t, before, fixture.ExportBytes(t))
	executeAll(t, session, "ROLLBACK", "BEGIN", "SAVEPOINT s", "INSERT INTO items VALUES (1, randomblob(400000))", "ROLLBACK TO s", "COMMIT")
	require.Equal(t, before, fixture.ExportBytes(t))
	requireValue(t, session, "SELECT count(*) FROM items", 0)
}

func TestReplaceWithEqualCountersDropsPagesAndSchema(t *testing.T) {
	createFile := func(column string) string {
		return createStockFile(t, fmt.Sprintf(`CREATE TABLE items(%s); INSERT INTO items VALUES ('%[1]s');
			CREATE VIRTUAL TABLE search USING fts5(%[1]s); INSERT INTO search VALUES ('%[1]s')`, column))
	}
	fixture := enginetest.Open(t, enginetest.Options{ImportPath: createFile("first")})
	pinned, pooled := fixture.OpenSession(t), fixture.OpenSession(t)
	requireColumn := func(session *engine.Session, expected string) {
		for _, sql := range []string{"SELECT * FROM items", "SELECT * FROM search('first OR other')"} {
			rows := executeAll(t, session, sql)
			require.Equal(t, expected, rows.Columns[0].Name)
			require.Equal(t, [][]any{{expected}}, rows.Values)
		}
	}
	executeAll(t, pinned, pinConnection, "BEGIN")
	requireColumn(pinned, "first")
	requireColumn(pooled, "first")
	other := enginetest.Open(t, enginetest.Options{ImportPath: createFile("other")})
	replacement, err := fixture.Store.BeginRead().PrepareReplacement(t.Context(), other.Store.BeginRead(), nil)
	require.NoError(t, err)
	_, err = replacement.Begin(t.Context())
	require.NoError(t, err)
	_, err = replacement.Commit(t.Context())
	require.NoError(t, err)
	requireColumn(pooled, "other")
	requireColumn(pinned, "first")
	executeAll(t, pinned, "COMMIT")
	requireColumn(pinned, "other")
}

func TestSchemaChangeReachesOtherConnections(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, pinConnection, "SELECT * FROM items")
	other := fixture.OpenSession(t)
	executeAll(t, other, "ALTER TABLE items ADD third")
	require.Len(t, executeAll(t, session, "SELECT * FROM items").Columns, 3)
	executeAll(t, other, "ALTER TABLE items ADD fourth")
	description, err := session.Describe(t.Context(), "SELECT * FROM items")
	require.NoError(t, err)
	require.Len(t, description.Columns, 4)
	executeAll(t, other, "ALTER TABLE items ADD fifth")
	executeAll(t, session, "INSERT INTO items VALUES (1, 2, 3, 4, 5)")
	executeAll(t, other, "DROP TABLE items")
	executeAll(t, session, "CREATE TABLE items(id)")
	executeAll(t, other, "CREATE INDEX by_id ON items(id)")
	require.Contains(t, executeAll(t, session, "EXPLAIN QUERY PLAN SELECT * FROM items WHERE id = 1").Values[0][3], "by_id")
}

func TestConfirmCoversEverythingSeen(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	var calls []string
	fixture.SetHooks(enginetest.Hooks{Confirm: func(txid chain.Txid, committed bool) error {
		calls = append(calls, fmt.Sprint(txid, committed))
		return failure.Errorf(failure.NotOwner, "fenced")
	}})
	for _, step := range []struct {
		sql      string
		expected failure.Code
	}{
		{"INSERT INTO items VALUES (1, 1)", failure.OutcomeUnknown},
		{"INSERT INTO items VALUES (1, 1)", failure.NotOwner},
		{"SELECT * FROM absent", failure.NotOwner},
		{"INSERT OR FAIL INTO items VALUES (2, 1), (1, 1)", failure.OutcomeUnknown},
	} {
		_, err := session.Query(t.Context(), step.sql)
		require.Equal(t, step.expected, failure.CodeOf(err), step.sql)
	}
	require.Equal(t, []string{"2 true", "2 false", "2 false", "3 true"}, calls)
}

func TestSessionStaysPortableIfItsDatabaseClosesAfterAFailedBegin(t *testing.T) {
	fixture, holder := openWithTable(t, engine.Limits{TransactionTimeout: time.Hour})
	waiter := fixture.OpenSession(t)
	executeAll(t, holder, "BEGIN IMMEDIATE")
	_, err := waiter.Execute(engine.WithQueryTimeout(t.Context(), time.Millisecond), &engine.Statement{SQL: "BEGIN IMMEDIATE"}, nil)
	require.Error(t, err)
	fixture.Database.Close()
	require.True(t, waiter.HasUnstartedTransaction())
	require.NoError(t, waiter.Confirm(t.Context()))
	_, isPortable := waiter.AppendState(nil)
	require.True(t, isPortable)
	_, isPortable = holder.AppendState(nil)
	require.False(t, isPortable)
}

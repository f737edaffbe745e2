package engine_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// openAnalyzedFork returns a sparse database with 200 items. While failureCount is
// positive, a read of its statistics fails and decrements it.
func openAnalyzedFork(t *testing.T) (_ *enginetest.Fixture, failureCount *atomic.Int64) {
	source, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "ALTER TABLE items ADD last", "CREATE INDEX by_last ON items(last)", "CREATE TABLE log(entry)",
		"INSERT INTO items SELECT value, zeroblob(500), value FROM generate_series(1, 200)", "ANALYZE")
	statisticsPage := executeAll(t, session, "SELECT rootpage FROM sqlite_schema WHERE name = 'sqlite_stat1'").Values[0][0].(int64)
	failureCount = new(atomic.Int64)
	base := &hookedBase{PageSource: source.Store.BeginRead(), onRead: func(_ context.Context, page uint32) error {
		if int64(page) == statisticsPage && failureCount.Add(-1) >= 0 {
			return errors.New("connection refused")
		}
		return nil
	}}
	return enginetest.Open(t, enginetest.Options{Base: base, Limits: engine.Limits{TransactionTimeout: time.Minute}}), failureCount
}

func requireUnavailable(t *testing.T, session *engine.Session, sql string) {
	t.Helper()
	_, err := session.Query(t.Context(), sql)
	require.Equal(t, failure.Unavailable, failure.CodeOf(err), "%s: %v", sql, err)
}

func TestRefusedInsertHasNoEffectAfterAFailedReadOfStatistics(t *testing.T) {
	fixture, failureCount := openAnalyzedFork(t)
	session := fixture.OpenSession(t)
	failureCount.Store(1)
	executeAll(t, session, "BEGIN")
	requireUnavailable(t, session, "INSERT INTO log VALUES (1)")
	requireAborted(t, session)
	executeAll(t, session, "BEGIN", "INSERT INTO log VALUES (1)", "COMMIT")
	requireValue(t, session, "SELECT count(*) FROM log", 1)
}

func TestRefusedBeginLeavesAutocommitMode(t *testing.T) {
	for _, begin := range []string{"BEGIN IMMEDIATE", "SAVEPOINT s"} {
		fixture, failureCount := openAnalyzedFork(t)
		session := fixture.OpenSession(t)
		failureCount.Store(1)
		requireUnavailable(t, session, begin)
		require.True(t, session.IsAutocommit(), begin)
		require.True(t, executeAll(t, session, "INSERT INTO log VALUES (1)").HasCommitted, begin)
	}
}

func TestRefusedTransactionEndLeavesAutocommitMode(t *testing.T) {
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		fixture, failureCount := openAnalyzedFork(t)
		session := fixture.OpenSession(t)
		failureCount.Store(1)
		executeAll(t, session, "BEGIN")
		requireUnavailable(t, session, end)
		require.True(t, executeAll(t, session, "INSERT INTO log VALUES (1)").HasCommitted, end)
	}
}

// Each statement in the list makes SQLite load its statistics again, in that statement or the next.
func TestFailedReloadOfStatisticsCommitsNothing(t *testing.T) {
	for _, statements := range [][]string{
		{"ALTER TABLE log ADD added", "BEGIN", "INSERT INTO log(entry) VALUES (1)", "ROLLBACK"},
		{"BEGIN", "INSERT INTO log VALUES (1)", "ALTER TABLE items DROP value", "INSERT INTO log VALUES (2)", "ROLLBACK"},
		{"ALTER TABLE items DROP value"},
	} {
		for failedReadCount := range int64(4) {
			fixture, failureCount := openAnalyzedFork(t)
			session := fixture.OpenSession(t)
			failureCount.Store(failedReadCount + 1)
			_, _ = session.Query(t.Context(), "SELECT 1")
			expectedTxid := fixture.Store.Position().Txid
			for _, sql := range statements {
				wasAutocommit := session.IsAutocommit() && sql != "INSERT INTO log(entry) VALUES (1)"
				if rows, err := session.Query(t.Context(), sql); err == nil && wasAutocommit && rows.HasCommitted {
					expectedTxid++
				}
			}
			failureCount.Store(0)
			session = fixture.OpenSession(t)
			require.Equal(t, expectedTxid, fixture.Store.Position().Txid, "%q after %d failures", statements, failedReadCount)
			requireValue(t, session, "SELECT sum(last) FROM items NOT INDEXED", 20_100)
			requireValue(t, session, "PRAGMA integrity_check", "ok")
		}
	}
}

func TestInterruptionBeforeAWriteStartsRollsItsTransactionBack(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, preparation := range []string{"BEGIN", "BEGIN; INSERT INTO items VALUES (1, 1); SAVEPOINT s"} {
		for _, sql := range []string{"DROP TABLE items", "INSERT INTO items VALUES (2, 2)", "ROLLBACK TO s"} {
			fixture, session := openWithTable(t, engine.Limits{})
			require.NoError(t, session.ExecuteScript(t.Context(), preparation))
			require.ErrorContains(t, session.ExecuteScript(cancelled, "SELECT 1"), "interrupted")
			require.False(t, session.IsAutocommit())
			require.ErrorContains(t, session.ExecuteScript(cancelled, sql), "interrupted")
			requireErrorCode(t, session, "INSERT INTO items VALUES (3, 3)", engine.CodeTransactionAborted)
			requireErrorCode(t, session, "COMMIT", engine.CodeTransactionAborted)
			require.EqualValues(t, 1, fixture.Store.Position().Txid, "%s after %s", sql, preparation)
		}
	}
}

func TestRefusedPragmaHasNoEffect(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	for _, statement := range []engine.Statement{
		{SQL: "PRAGMA foreign_keys=OFF", Arguments: []engine.Value{{}}},
		{SQL: "PRAGMA foreign_keys=OFF", NamedArguments: []engine.NamedValue{{Name: "absent"}}},
		{SQL: "PRAGMA foreign_keys=OFF surplus"}, {SQL: "PRAGMA foreign_keys=OFF; SELECT 1"},
		{SQL: "EXPLAIN PRAGMA foreign_keys=OFF; SELECT 1"},
	} {
		_, err := session.Execute(t.Context(), &statement, nil)
		require.Error(t, err, statement.SQL)
		requireValue(t, session, "PRAGMA foreign_keys", 1)
		require.False(t, session.HasSettings(), statement.SQL)
	}
}

func TestRefusedRollbackDoesNotEndAFailedTransaction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "BEGIN", "INSERT INTO items VALUES (1, 1)")
	requireErrorCode(t, session, "INSERT OR ROLLBACK INTO items VALUES (1, 1)", "SQLITE_CONSTRAINT")
	_, err := session.Query(t.Context(), "ROLLBACK", "surplus argument")
	require.Error(t, err)
	requireErrorCode(t, session, "INSERT INTO items VALUES (2, 2)", engine.CodeTransactionAborted)
}

type refusingWriter struct{ engine.RowWriter }

func (refusingWriter) WriteColumns([]engine.Column) error { return errors.New("too large") }

func TestWriteWhoseColumnsAreRefusedIsRolledBack(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE log(entry)", "INSERT INTO items VALUES (1, 1)",
		"CREATE TRIGGER record BEFORE INSERT ON items BEGIN INSERT INTO log VALUES (1); END", "BEGIN")
	insert := &engine.Statement{SQL: "INSERT OR IGNORE INTO items VALUES (1, 1) RETURNING id"}
	_, err := session.Execute(t.Context(), insert, refusingWriter{})
	require.ErrorContains(t, err, "too large")
	requireAborted(t, session)
	requireValue(t, session, "SELECT count(*) FROM log", 0)
}

func TestTimeoutDuringAReadIsAnOutageOnlyIfTheReadStalled(t *testing.T) {
	for readDuration, expected := range map[time.Duration]string{
		2300 * time.Millisecond: "exceeded the query timeout", time.Hour: "cannot be read from the backup",
	} {
		synctest.Test(t, func(t *testing.T) {
			base := createBase(t)
			base.onRead = func(ctx context.Context, page uint32) error {
				if page > 2 {
					select {
					case <-ctx.Done():
					case <-time.After(readDuration):
					}
				}
				return ctx.Err()
			}
			session := enginetest.Open(t, enginetest.Options{Base: base}).OpenSession(t)
			_, err := session.Query(t.Context(), "SELECT sum(id) FROM items")
			require.ErrorContains(t, err, expected)
			time.Sleep(time.Second) // for the monitor's last sample
		})
	}
}

func TestSavepointDoesNotHideTheRollbackOfItsTransaction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "BEGIN", "INSERT INTO items VALUES (1, 'outer')", "SAVEPOINT first")
	requireErrorCode(t, session, "INSERT OR ROLLBACK INTO items VALUES (1, 'duplicate')", "SQLITE_CONSTRAINT")
	requireErrorCode(t, session, "SAVEPOINT second", engine.CodeTransactionAborted)
	requireErrorCode(t, session, "COMMIT", engine.CodeTransactionAborted)
	executeAll(t, session, "SAVEPOINT third", "INSERT INTO items VALUES (2, 'later')", "RELEASE third")
	requireValue(t, session, "SELECT group_concat(value) FROM items", "later")
}

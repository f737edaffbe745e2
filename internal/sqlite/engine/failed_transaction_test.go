package engine_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// requireAborted checks that the transaction of session is aborted, and ends it.
func requireAborted(t testing.TB, session *engine.Session) {
	t.Helper()
	require.False(t, session.IsAutocommit())
	requireErrorCode(t, session, "SELECT 1", engine.CodeTransactionAborted)
	executeAll(t, session, "ROLLBACK")
	require.True(t, session.IsAutocommit())
}

func TestAbortedTransactionRunsOnlyItsEnd(t *testing.T) {
	for name, abort := range map[string]func(*engine.Session){
		"error": func(session *engine.Session) {
			requireErrorCode(t, session, "INSERT OR ROLLBACK INTO items VALUES (1, 1)", "SQLITE_CONSTRAINT")
		},
		"refusal": func(session *engine.Session) { session.AbortTransaction(t.Context(), errors.New("refused")) },
	} {
		for _, end := range []string{"ROLLBACK", "/**/ rollback transaction;", "ROLLBACK TRANSACTION name", "COMMIT", "END TRANSACTION"} {
			_, session := openWithTable(t, engine.Limits{})
			executeAll(t, session, "BEGIN", "SAVEPOINT s", "INSERT INTO items VALUES (1, 'aborted')")
			abort(session)
			for _, sql := range []string{
				"SELECT 1", "INSERT INTO items VALUES (2, 2)", "BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT other", "RELEASE s", "ROLLBACK TO s",
				"ROLLBACK TRANSACTION TO s", "PRAGMA foreign_keys=OFF", "COMMIT now", "ROLLBACK; SELECT 1",
			} {
				requireErrorCode(t, session, sql, engine.CodeTransactionAborted)
				require.False(t, session.IsAutocommit(), "%s after %s", sql, name)
			}
			if engine.ClassifyStatement(end) == engine.EffectCommit {
				requireErrorCode(t, session, end, engine.CodeTransactionAborted)
			} else {
				executeAll(t, session, end)
			}
			executeAll(t, session, "INSERT INTO items VALUES (3, 'later')")
			require.True(t, session.IsAutocommit())
			requireValue(t, session, "SELECT group_concat(value) FROM items", "later")
		}
	}
}

func TestScriptContinuesAfterItsRollbackOfAnAbortedTransaction(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "BEGIN", "INSERT INTO items VALUES (1, 'aborted')")
	session.AbortTransaction(t.Context(), errors.New("refused"))
	executeAll(t, fixture.OpenSession(t), "INSERT INTO items VALUES (2, 'other')")
	require.NoError(t, session.ExecuteScript(t.Context(), "ROLLBACK TRANSACTION; BEGIN; INSERT INTO items VALUES (3, 'next'); COMMIT"))
	requireValue(t, session, "SELECT group_concat(value) FROM items", "other,next")
}

package engine_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestOnlyTheRollbackDirectlyAfterAFailedCommitSucceeds(t *testing.T) {
	fixture, session := openWithCascade(t)
	executeAll(t, session, "BEGIN", "DROP TABLE parent")
	requireErrorCode(t, session, "COMMIT", "SQLITE_CONSTRAINT")
	state, isPortable := session.AppendState(nil)
	require.True(t, isPortable)
	executeAll(t, session, "ROLLBACK")
	requireErrorCode(t, session, "ROLLBACK", "SQLITE_ERROR")

	resumed := fixture.OpenSession(t)
	_, err := resumed.RestoreState(state)
	require.NoError(t, err)
	executeAll(t, resumed, "ROLLBACK")

	executeAll(t, session, "BEGIN", "DROP TABLE parent")
	requireErrorCode(t, session, "COMMIT", "SQLITE_CONSTRAINT")
	executeAll(t, session, "INSERT INTO items(value) VALUES ('after')")
	requireErrorCode(t, session, "ROLLBACK", "SQLITE_ERROR")
	requireValue(t, resumed, "SELECT group_concat(value) FROM items", "after")
}

func TestRollbackSucceedsAfterTheCommitOfAnAbortedTransaction(t *testing.T) {
	_, session := openWithCascade(t)
	require.True(t, session.BeginAbortedTransaction(errors.New("timeout")))
	require.Error(t, session.ExecuteScript(t.Context(), "COMMIT"))
	executeAll(t, session, "ROLLBACK")
}

func TestDeferredViolationAfterAnUndoneParentDropKeepsTheTransaction(t *testing.T) {
	_, session := openWithCascade(t)
	executeAll(t, session, "CREATE TABLE deferred_child(id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
		"BEGIN", "SAVEPOINT s", "DROP TABLE parent", "ROLLBACK TO s", "INSERT INTO deferred_child VALUES (99)")
	requireErrorCode(t, session, "COMMIT", "SQLITE_CONSTRAINT")
	var violation error
	if session.IsAutocommit() {
		violation = errors.New("COMMIT rolled the transaction back")
	}
	knownbug.ExpectFailure(t, "a703", "rolled the transaction back", violation)
}

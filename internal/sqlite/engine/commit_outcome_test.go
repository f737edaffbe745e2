package engine_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// SQLite polls for an interruption once per 1,000 instructions of a statement, over all its runs.
// The poll can follow the last instruction, which commits.
func TestInterruptionDuringCommitDoesNotFailTheStatement(t *testing.T) {
	const insert, runCount = "INSERT INTO items(value) VALUES (1)", 1100
	for sql, preparation := range map[string][]string{
		insert:                   nil,
		insert + " RETURNING id": nil,
		"COMMIT":                 {"BEGIN", insert},
		"RELEASE outermost":      {"SAVEPOINT outermost", insert},
		"VACUUM":                 {insert},
	} {
		t.Run(sql, func(t *testing.T) {
			fixture, session := openWithTable(t, engine.Limits{})
			for run := range runCount {
				executeAll(t, session, preparation...)
				expectedTxid := fixture.Store.Position().Txid + 1
				ctx, cancel := context.WithCancel(t.Context())
				fixture.SetHooks(enginetest.Hooks{Append: func(chain.Record) error { cancel(); return nil }})
				result, err := session.Execute(ctx, &engine.Statement{SQL: sql}, nil)
				require.Equal(t, expectedTxid, fixture.Store.Position().Txid)
				require.NoError(t, err, "run %d committed txid %d", run, expectedTxid)
				require.Equal(t, expectedTxid, result.Txid)
			}
			requireValue(t, session, "SELECT count(*) FROM items", runCount)
		})
	}
}

func TestInterruptedWriteLeavesNoRowInItsTransaction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	for run := range 300 {
		executeAll(t, session, "BEGIN IMMEDIATE")
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		_, err := session.Query(ctx, "INSERT INTO items(value) VALUES (length(hex(zeroblob(1500000))))")
		cancel()
		if err != nil {
			requireAborted(t, session)
		}
		rowCount := executeAll(t, session, "SELECT count(*) FROM items").Values[0][0]
		require.Equal(t, err == nil, rowCount == int64(1), "run %d left %d rows and returned %v", run, rowCount, err)
		if err == nil {
			executeAll(t, session, "ROLLBACK")
		}
	}
}

func TestPartialCommitIsNotReportedAsUnavailable(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	fixture.SetHooks(enginetest.Hooks{Append: func(chain.Record) error {
		go fixture.Database.Close()
		require.Eventually(t, func() bool {
			_, err := fixture.Database.OpenSession(t.Context(), true)
			return failure.CodeOf(err) == failure.Unavailable
		}, time.Minute, time.Millisecond)
		return nil
	}})
	requireErrorCode(t, session, "INSERT OR FAIL INTO items VALUES (1, 1), (1, 1)", "SQLITE_CONSTRAINT")
	require.EqualValues(t, 2, fixture.Store.Position().Txid)
}

// A query that committed would continue without a timeout.
func TestQueryCannotCommit(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE INDEX by_value ON items(value)", "INSERT INTO items VALUES (1, 1), (2, 2)")
	_, err := session.Query(t.Context(), "SELECT * FROM pragma_optimize(0x10002)")
	require.EqualValues(t, 3, fixture.Store.Position().Txid)
	require.ErrorContains(t, err, "use PRAGMA optimize")
	require.EqualValues(t, 4, executeAll(t, session, "PRAGMA optimize(0x10002)").Txid)
}

func TestCommitIsConfirmedAfterReadingALaterTxid(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), "INSERT INTO items VALUES (1, 1)"))
	executeAll(t, fixture.OpenSession(t), "INSERT INTO items VALUES (2, 2)")
	committedByTxid := map[chain.Txid]bool{}
	fixture.SetHooks(enginetest.Hooks{Confirm: func(txid chain.Txid, committed bool) error {
		committedByTxid[txid] = committed
		return nil
	}})
	requireValue(t, session, "SELECT count(*) FROM items", 2)
	require.Equal(t, map[chain.Txid]bool{2: true, 3: false}, committedByTxid)
}

func TestScriptIsRefusedOnlyBeforeItsFirstCommit(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	fixture.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		if fixture.Store.Position().Txid > 1 {
			return failure.Errorf(failure.BacklogFull, "the log is full")
		}
		return nil
	}})
	const script = "SELECT 1; INSERT INTO items(value) VALUES (1); SELECT 2; INSERT INTO items(value) VALUES (2)"
	require.Equal(t, failure.OutcomeUnknown, failure.CodeOf(session.ExecuteScript(t.Context(), script)))
	require.Equal(t, failure.BacklogFull, failure.CodeOf(session.ExecuteScript(t.Context(), script)))
	requireValue(t, session, "SELECT count(*) FROM items", 1)
}

// PRAGMA optimize asks for the write lock through the VFS, after it has started.
func TestInterruptedWaitForTheWriteLockHasACode(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE INDEX by_value ON items(value)", "INSERT INTO items VALUES (1, 1)")
	ctx, cancel := context.WithCancel(t.Context())
	fixture.SetHooks(enginetest.Hooks{AdmitWrite: func() error { cancel(); return nil }})
	var statementError *engine.Error
	require.ErrorAs(t, session.ExecuteScript(ctx, "PRAGMA optimize(0x10002)"), &statementError)
	require.Equal(t, engine.CodeInterrupt, statementError.Code)
}

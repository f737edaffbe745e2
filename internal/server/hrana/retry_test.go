package hrana

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const (
	codeOutcomeUnknown = string(failure.OutcomeUnknown)
	insertSQL          = "INSERT INTO items(value) VALUES (1)"
)

func buildSequence(sql string) string { return fmt.Sprintf(`{"type":"sequence","sql":%q}`, sql) }

func buildBatch(first, second string) string {
	return fmt.Sprintf(`{"type":"batch","batch":{"steps":[{"stmt":{"sql":%q}},{"stmt":{"sql":%q}}]}}`, first, second)
}

func TestRepeatedRequestIsNeverReportedAsRolledBack(t *testing.T) {
	for _, testCase := range []struct{ first, repeated, expected, expectedAfterRestart string }{
		{"BEGIN", buildExecute("COMMIT"), codeOutcomeUnknown, codeOutcomeUnknown},
		{"BEGIN", buildExecute("/**/ end"), codeOutcomeUnknown, codeOutcomeUnknown},
		{"BEGIN", buildExecute("ROLLBACK"), codeOutcomeUnknown, codeOutcomeUnknown},
		{"SAVEPOINT s", buildExecute("RELEASE s"), codeOutcomeUnknown, codeOutcomeUnknown},
		{"BEGIN", buildBatch(insertSQL, "COMMIT"), codeOutcomeUnknown, codeOutcomeUnknown},
		{"BEGIN", buildSequence("SELECT 1; COMMIT"), codeOutcomeUnknown, codeOutcomeUnknown},
		{"BEGIN", `{"type":"execute","stmt":{"sql_id":1}}`, codeOutcomeUnknown, codeOutcomeUnknown},
		{"BEGIN", buildExecute(insertSQL), codeOutcomeUnknown, codeStreamExpired},
		{"SELECT 1", buildExecute(insertSQL), codeOutcomeUnknown, codeOutcomeUnknown},
		{"SELECT 1", buildExecute("WITH a(b) AS (SELECT ')'), c AS (SELECT 1) " + insertSQL), codeOutcomeUnknown, codeOutcomeUnknown},
		{"SELECT 1", buildExecute("WITH a AS (SELECT 1) SELECT * FROM a"), codeStreamExpired, codeStreamExpired},
	} {
		s := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})
		baton := s.postPipeline("", `{"type":"store_sql","sql_id":1,"sql":"COMMIT"}`, buildExecute(testCase.first)).Baton
		s.postPipeline(baton, testCase.repeated).requireCodes(t, "")
		require.Equal(t, testCase.expected, s.postPipeline(baton, testCase.repeated).Code, testCase)
		s.server = NewServer(Options{})
		require.Equal(t, testCase.expectedAfterRestart, s.postPipeline(baton, testCase.repeated).Code, testCase)
	}
}

func TestCommitOnAnExpiredStreamIsReportedAsRolledBack(t *testing.T) {
	s := startServer(t, Options{StreamTimeout: time.Millisecond}, engine.Limits{})
	baton := s.postPipeline("", buildExecute("BEGIN"), buildExecute(insertSQL)).Baton
	s.waitUntilNoSessions()
	require.Equal(t, codeStreamExpired, s.postPipeline(baton, buildExecute("COMMIT")).Code)
}

func TestPartlyCommittedRequestHasNoRetryableError(t *testing.T) {
	for _, refusal := range []error{failure.Errorf(failure.BacklogFull, "full"), &engine.Error{Code: engine.CodeBusy}} {
		s, writeCount := startServer(t, Options{}, engine.Limits{}), 0
		s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
			if writeCount++; writeCount%2 == 0 {
				return refusal
			}
			return nil
		}})
		s.postPipeline("", buildSequence(insertSQL+";"+insertSQL)).requireCodes(t, codeOutcomeUnknown)
		require.Contains(t, s.postPipeline("", buildBatch(insertSQL, insertSQL)).getResult(0), `"code":"outcome_unknown"`)
	}
}

func TestBatchThatCommitsAfterARefusalHasNoRetryableFirstError(t *testing.T) {
	for _, refusal := range []error{failure.Errorf(failure.BacklogFull, "full"), &engine.Error{Code: engine.CodeBusy}} {
		s, writeCount := startServer(t, Options{}, engine.Limits{}), 0
		s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
			if writeCount++; writeCount%2 == 1 {
				return refusal
			}
			return nil
		}})
		result := s.postPipeline("", buildBatch(insertSQL, insertSQL)).getResult(0)
		require.Contains(t, result, `"code":"outcome_unknown"},null]`)

		body := fmt.Sprintf(`{"batch":{"steps":[{"stmt":{"sql":%q}},{"stmt":{"sql":%[1]q}}]}}`, insertSQL)
		entries := strings.Split(strings.TrimSpace(s.postBody(body, true).Body.String()), "\n")
		require.Len(t, entries, 4)
		require.Regexp(t, `^\{"type":"step_error","step":0,"error":\{.*"code":"outcome_unknown"\}\}$`, entries[1])
		require.Regexp(t, `^\{"type":"step_begin","step":1,`, entries[2])
		require.EqualValues(t, 3, s.Store.Position().Txid)
	}
}

func TestDeletionDoesNotCommitWithoutTheRefusedWriteOfItsTransaction(t *testing.T) {
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s"} {
		s := startServer(t, Options{}, engine.Limits{})
		baton := s.postPipeline("", buildExecute(insertSQL)).Baton
		s.SetHooks(enginetest.Hooks{
			AdmitsDeletions: true, AdmitWrite: func() error { return failure.Errorf(failure.BacklogFull, "full") },
		})
		response := s.postPipeline(baton,
			buildExecute(begin), buildExecute("DELETE FROM items"), buildExecute(insertSQL), buildExecute("COMMIT"))
		require.EqualValues(t, 2, s.Store.Position().Txid, begin)
		response.requireCodes(t, "", "", string(failure.BacklogFull), codeAborted)
	}
}

func TestWritesOfAFailedTransactionDoNotCommitOneByOne(t *testing.T) {
	s, writeCount := startServer(t, Options{}, engine.Limits{}), 0
	s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		if writeCount++; writeCount == 1 {
			return &engine.Error{Code: engine.CodeBusy}
		}
		return nil
	}})
	s.postPipeline("", buildExecute("BEGIN IMMEDIATE"), buildExecute(insertSQL), buildSequence(insertSQL), buildExecute("COMMIT"),
		buildExecute(insertSQL)).requireCodes(t, engine.CodeBusy, engine.CodeBusy, engine.CodeBusy, "SQLITE_ERROR", "")
	require.EqualValues(t, 2, s.Store.Position().Txid)
}

func TestTransactionDoesNotCommitWithoutItsRefusedWrite(t *testing.T) {
	s, writeCount := startServer(t, Options{}, engine.Limits{}), 0
	s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		if writeCount++; writeCount == 1 {
			return &engine.Error{Code: engine.CodeBusy}
		}
		return nil
	}})
	s.postPipeline("", buildExecute("BEGIN"), buildExecute(insertSQL), buildExecute(insertSQL), buildExecute("COMMIT")).
		requireCodes(t, "", engine.CodeBusy, codeAborted, codeAborted)
	require.EqualValues(t, 1, s.Store.Position().Txid)
}

func TestUnconfirmedCommitDoesNotLookUnsent(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	s.SetHooks(enginetest.Hooks{Confirm: func(chain.Txid, bool) error { return delivery.ErrNotSent }})
	session := s.OpenSession(t)
	require.NoError(t, session.ExecuteScript(t.Context(), insertSQL))
	err := session.Confirm(t.Context())
	require.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err))
	require.NotErrorIs(t, err, delivery.ErrNotSent)
}

func TestImplicitRollbackFailsLaterWrites(t *testing.T) {
	const infiniteInsert = "INSERT INTO items(value) " +
		"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"
	conditionalInsert := fmt.Sprintf(`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"SELECT 1"}},
		{"condition":{"type":"ok","step":0},"stmt":{"sql":%q}}]}}`, insertSQL)
	for _, testCase := range []struct{ failing, expectedCode, finish string }{
		{buildExecute(insertSQL + " RETURNING zeroblob(200000)"), codeResponseTooLarge, "COMMIT"},
		{buildExecute(infiniteInsert), engine.CodeInterrupt, "END"},
		{buildExecute("INSERT OR ROLLBACK INTO items VALUES (1, 1)"), "SQLITE_CONSTRAINT", "ROLLBACK"},
		{buildSequence("RELEASE s; INSERT OR ROLLBACK INTO items VALUES (1, 1)"), "SQLITE_CONSTRAINT", "ROLLBACK"},
	} {
		limits := engine.Limits{TransactionTimeout: time.Hour}
		if testCase.expectedCode == engine.CodeInterrupt {
			limits.QueryTimeout = time.Second
		}
		s := startServer(t, Options{MaxResponseBytes: 100_000}, limits)
		insert, code := buildExecute(insertSQL), testCase.expectedCode
		response := s.postPipeline("", buildExecute("BEGIN"), insert, buildExecute("SAVEPOINT s"), testCase.failing,
			insert)
		response.requireCodes(t, "", "", "", code, codeAborted)
		for _, request := range []string{
			buildExecute("ROLLBACK TRANSACTION TO s"), buildExecute("RELEASE s"), buildExecute("SAVEPOINT other"),
			buildExecute("RELEASE other"), buildSequence("SELECT 1;" + insertSQL), conditionalInsert,
		} {
			response = s.postPipeline(response.Baton, request, insert)
			require.Equal(t, codeAborted, response.Results[1].Error.Code, request)
		}
		require.EqualValues(t, 1, s.Store.Position().Txid)
		s.postPipeline(response.Baton, buildExecute("SELECT * FROM items"), buildExecute(testCase.finish), insert).
			requireCodes(t, codeAborted, map[bool]string{true: codeAborted}[testCase.finish != "ROLLBACK"], "")
	}
}

func TestMalformedCommitDoesNotEndAFailedTransaction(t *testing.T) {
	const code = "SQLITE_CONSTRAINT"
	s, insert := startServer(t, Options{}, engine.Limits{}), buildExecute(insertSQL)
	failing := buildExecute("INSERT OR ROLLBACK INTO items VALUES (1, 1)")
	for _, malformed := range []string{"COMMIT WORK", "ROLLBACK SAVEPOINT s", "END IF", "COMMIT; BEGIN"} {
		s.postPipeline("", buildExecute("BEGIN"), insert, failing, buildExecute(malformed), insert, closeRequest).
			requireCodes(t, "", "", code, codeAborted, codeAborted, "")
	}
	require.EqualValues(t, 1, s.Store.Position().Txid)
}

package hrana

import (
	"fmt"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	codeRateLimited = string(failure.RateLimited)
	codeUnavailable = string(failure.Unavailable)
)

// runRequest sends request, or an execute if it is SQL, and expects the error code. It returns the response.
func (s *testSocket) runRequest(request, expectedCode string) string {
	s.t.Helper()
	s.sendRequests(buildRequest(request))
	return s.requireCodes(expectedCode)
}

// buildRequest returns request, or an execute if it is SQL.
func buildRequest(request string) string {
	if request[0] != '{' {
		return buildExecute(request)
	}
	return request
}

func (s *testSocket) refuseRequest(request string) {
	s.t.Helper()
	s.refusalCount.Store(1)
	s.runRequest(request, codeRateLimited)
}

// requireValues checks the committed values of items, as a new stream sees them.
func (s *testServer) requireValues(expected string) {
	s.t.Helper()
	response := s.postPipeline("", buildExecute("SELECT '[' || coalesce(group_concat(value), '') || ']' FROM items"), closeRequest)
	require.Contains(s.t, response.getResult(0), `"[`+expected+`]"`)
}

// loseSessions ends the streams that the owner holds, as a move does.
func (s *testServer) loseSessions() {
	s.server.batons.close()
	s.server.batons = newBatonTable(time.Hour, nil)
}

func buildInsert(value string) string {
	return fmt.Sprintf("INSERT INTO items(value) VALUES ('%s')", value)
}

// openTransaction returns a socket whose stream has inserted "open" in a transaction.
func openTransaction(t *testing.T, begin string) *testSocket {
	s := openSocket(t, engine.Limits{TransactionTimeout: time.Hour})
	s.runRequest(begin, "")
	s.runRequest(buildInsert("open"), "")
	return s
}

func TestCommitThatFollowsAFailureLeavesNoTransactionForLaterWrites(t *testing.T) {
	s := openTransaction(t, "BEGIN")
	s.refusalCount.Store(1)
	s.sendRequests(buildExecute(buildInsert("refused")), buildExecute("COMMIT"))
	s.requireCodes(codeRateLimited, codeAborted)
	s.runRequest(buildInsert("later"), "")
	s.requireValues("later")
}

// delayPongs makes the client answer pings only through answerNext, one for each call.
func (s *testSocket) delayPongs() (answerNext func()) {
	var payloads []string
	s.SetPingHandler(func(payload string) error {
		payloads = append(payloads, payload)
		return nil
	})
	return func() {
		require.NoError(s.t, s.WriteMessage(websocket.PongMessage, []byte(payloads[0])))
		payloads = payloads[1:]
	}
}

func TestPongForAnEarlierFailureDoesNotAdmitTheRestOfATransaction(t *testing.T) {
	s := openSocket(t, engine.Limits{})
	answerNext := s.delayPongs()
	s.refuseRequest("SELECT 1")
	s.runRequest(buildSequence("BEGIN; SELECT 1"), codeUnavailable)
	s.runRequest(buildInsert("debit"), codeUnavailable)
	answerNext()
	s.runRequest(buildInsert("credit"), codeUnavailable)
	s.runRequest("COMMIT", codeUnavailable)
	// The next transaction is complete, although the client has not answered the later pings.
	for _, sql := range []string{"BEGIN", buildInsert("next"), "COMMIT"} {
		s.runRequest(sql, "")
	}
	s.requireValues("next")
}

func TestWritesAfterAnUnresolvedBeginFail(t *testing.T) {
	const unresolved = `{"type":"execute","stmt":{"sql_id":9}}`
	s := openSocket(t, engine.Limits{})
	s.sendRequests(unresolved, buildExecute(insertSQL), buildExecute("COMMIT"))
	s.requireCodes(codeSQLNotFound, codeUnavailable, codeUnavailable)
	s.postPipeline("", unresolved, buildExecute(insertSQL), closeRequest).requireCodes(t, codeSQLNotFound, codeSQLNotFound, "")
	s.requireValues("")
}

func TestWritesAfterABeginWithANulCharacterFail(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	for _, begin := range []string{`{"type":"execute","stmt":{"sql":"BEGIN\u0000"}}`, `{"type":"sequence","sql":"BEGIN; SELECT '\u0000'"}`} {
		s.postPipeline("", begin, buildExecute(insertSQL), closeRequest).requireCodes(t, engine.CodeInvalidSQL, engine.CodeInvalidSQL, "")
	}
	s.requireValues("")
}

func TestLostStreamRecoversWithItsLatestSettings(t *testing.T) {
	for _, rollback := range []string{"ROLLBACK", buildSequence("ROLLBACK;"), buildBatch("ROLLBACK", "ROLLBACK")} {
		s := openSocket(t, engine.Limits{TransactionTimeout: time.Hour})
		for _, sql := range []string{"PRAGMA foreign_keys=OFF", "BEGIN", "PRAGMA foreign_keys=ON"} {
			s.runRequest(sql, "")
		}
		s.loseSessions()
		s.runRequest(rollback, codeOutcomeUnknown)
		require.Contains(t, s.runRequest("PRAGMA foreign_keys", ""), `"value":"1"`)
	}
}

func TestStreamRecoversFromARollbackByErrorAndAMove(t *testing.T) {
	s := openTransaction(t, "BEGIN")
	s.runRequest("INSERT OR ROLLBACK INTO items VALUES (1, 1)", "SQLITE_CONSTRAINT")
	s.loseSessions()
	s.runRequest(buildInsert("rest"), codeStreamExpired)
	s.runRequest("ROLLBACK", codeOutcomeUnknown)
	s.runRequest(buildInsert("later"), "")
	s.requireValues("later")
}

func TestStreamRecoversAfterARefusedRollbackAndARestart(t *testing.T) {
	s := openTransaction(t, "BEGIN")
	s.refuseRequest("ROLLBACK")
	s.loseSessions()
	s.runRequest(buildInsert("later"), "")
	s.requireValues("later")
}

func TestPortableStreamSurvivesAChangeOfTheAccessLevel(t *testing.T) {
	s := openSocket(t, engine.Limits{})
	s.runRequest("PRAGMA recursive_triggers=ON", "")
	s.target.ReadOnly = true
	s.runRequest(buildInsert("refused"), engine.CodeReadOnly)
	s.target.ReadOnly = false
	s.runRequest(buildInsert("later"), "")
	require.Contains(t, s.runRequest("PRAGMA recursive_triggers", ""), `"value":"1"`)
	s.requireValues("later")
}

// buildGuardedBatch returns the batch with which the Go driver runs a script: a ROLLBACK follows a failure.
func buildGuardedBatch(first, second string) string {
	return fmt.Sprintf(`{"type":"batch","batch":{"steps":[{"stmt":{"sql":%q}},{"condition":{"type":"ok","step":0},"stmt":{"sql":%q}},`+
		`{"condition":{"type":"not","cond":{"type":"ok","step":1}},"stmt":{"sql":"ROLLBACK"}}]}}`, first, second)
}

func TestStreamRecoversAfterARefusedRollbackOfATransactionThatItReportedLost(t *testing.T) {
	s := openTransaction(t, "BEGIN")
	s.server.batons.mutex.Lock()
	for _, suspended := range s.server.batons.streams {
		suspended.session.Close()
	}
	s.server.batons.mutex.Unlock()
	s.runRequest(buildInsert("rest"), codeUnavailable)
	s.refuseRequest("ROLLBACK")
	s.runRequest(buildInsert("later"), "")
	s.requireValues("later")
}

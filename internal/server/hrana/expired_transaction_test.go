package hrana

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// startExpiredTransaction returns the baton of a stream that has run setup, and whose transaction has timed out.
func startExpiredTransaction(t *testing.T, setup string) (*testServer, string) {
	s := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Millisecond})
	response := s.postPipeline("", buildExecute(setup), buildExecute("BEGIN IMMEDIATE"))
	response.requireCodes(t, "", "")
	s.waitUntilNoSessions()
	response = s.postPipeline(response.Baton, buildExecute(buildInsert("rest")))
	response.requireCodes(t, engine.CodeTransactionTimeout)
	return s, response.Baton
}

func TestStreamOverHTTPContinuesOnceItsExpiredTransactionIsEnded(t *testing.T) {
	for _, steps := range [][][2]string{
		{{"ROLLBACK", ""}},
		{{buildSequence("ROLLBACK;"), ""}},
		{{"COMMIT", engine.CodeTransactionTimeout}},
		{{`{"type":"describe","sql":"ROLLBACK"}`, ""}, {"ROLLBACK", ""}},
	} {
		s, baton := startExpiredTransaction(t, "PRAGMA recursive_triggers=ON")
		for _, step := range append(steps, [2]string{buildInsert("later"), ""}) {
			response := s.postPipeline(baton, buildRequest(step[0]))
			response.requireCodes(t, step[1])
			baton = response.Baton
		}
		require.Contains(t, s.postPipeline(baton, buildExecute("PRAGMA recursive_triggers")).getResult(0), `"value":"1"`)
		s.requireValues("later")
	}
}

func TestStreamThatLostATemporaryTableDoesNotContinue(t *testing.T) {
	s, baton := startExpiredTransaction(t, "CREATE TEMP TABLE items(value)")
	s.postPipeline(baton, buildExecute("ROLLBACK")).requireCodes(t, engine.CodeTransactionTimeout)
}

func TestRollbackOverHTTPEndsATransactionThatAMoveHasLost(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})
	baton := s.postPipeline("", buildExecute("BEGIN IMMEDIATE")).Baton
	s.loseSessions()
	var violation error
	if code := s.postPipeline(baton, buildExecute("ROLLBACK")).getFirstCode(); code != "" {
		violation = errors.New("ROLLBACK failed with " + code)
	}
	knownbug.ExpectFailure(t, "v55", "failed with outcome_unknown", violation)
}

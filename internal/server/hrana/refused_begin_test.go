package hrana

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const autocommitRequest = `{"type":"get_autocommit"}`

func TestStatementsAfterARefusedBeginNeverCommit(t *testing.T) {
	for _, begin := range []string{"BEGIN", "begin immediate transaction;", buildSequence("BEGIN;")} {
		for end, expectedCode := range map[string]string{"COMMIT": codeAborted, "ROLLBACK": "", buildSequence("ROLLBACK;"): ""} {
			s := openSocket(t, engine.Limits{})
			s.refusalCount.Store(1)
			require.NotContains(t, s.runRequest(begin, ""), "replication_index")
			require.Contains(t, s.runRequest(autocommitRequest, ""), `"is_autocommit":false`)
			s.runRequest(buildInsert("debit"), codeRateLimited)
			s.runRequest(buildInsert("credit"), codeAborted)
			s.runRequest(end, expectedCode)
			s.runRequest(buildInsert("later"), "")
			s.requireValues("later")
		}
	}
}

func TestBeginThatIsRefusedAfterARefusedEndAbortsItsOwnTransaction(t *testing.T) {
	s := openTransaction(t, "BEGIN")
	s.refuseRequest("COMMIT")
	s.refusalCount.Store(1)
	s.runRequest("BEGIN", "")
	s.runRequest(buildInsert("debit"), codeRateLimited)
	s.runRequest("ROLLBACK", "")
	s.runRequest(buildInsert("later"), "")
	s.requireValues("later")
}

func TestRefusalOfAScriptOrOfInvalidSQLIsNotDeferred(t *testing.T) {
	s := openSocket(t, engine.Limits{})
	for _, request := range []string{buildSequence("BEGIN; " + buildInsert("script") + "; COMMIT"), "BEGIN WORK", "BEGIN; SELECT 1"} {
		s.refuseRequest(request)
	}
}

func TestBeginThatTheOwnerRefusesAbortsItsTransactionOverHTTP(t *testing.T) {
	s, refusals := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour}), make(chan error, 1)
	s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		select {
		case err := <-refusals:
			return err
		default:
			return nil
		}
	}})
	response := s.postPipeline("", buildExecute("SELECT 1"))
	refusals <- failure.Errorf(failure.BacklogFull, "refused")
	for _, step := range [][2]string{
		{"BEGIN IMMEDIATE", ""},
		{buildInsert("debit"), string(failure.BacklogFull)},
		{buildInsert("credit"), codeAborted},
		{"COMMIT", codeAborted},
		{buildInsert("later"), ""},
	} {
		response = s.postPipeline(response.Baton, buildExecute(step[0]))
		response.requireCodes(t, step[1])
	}
	s.requireValues("later")
}

func TestBeginThatAnAuditRefusesAbortsItsTransactionOverHTTP(t *testing.T) {
	for _, begin := range []string{"BEGIN", buildSequence("BEGIN")} {
		s := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})
		response := s.postPipeline("", buildExecute("SELECT 1"))
		s.target.AdmitStatements = func([]string) error { return failure.Errorf(failure.RateLimited, "refused") }
		for _, step := range [][2]string{{begin, ""}, {buildInsert("debit"), codeRateLimited}, {"ROLLBACK", ""}} {
			response = s.postPipeline(response.Baton, buildRequest(step[0]))
			response.requireCodes(t, step[1])
			s.target.AdmitStatements = nil
		}
		s.requireValues("")
	}
}

func TestBeginThatIsWaitingWhenItsDatabaseClosesLeavesNoPortableStream(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})
	baton, closed := s.postPipeline("", buildExecute("SELECT 1")).Baton, make(chan struct{})
	s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		go func() {
			defer close(closed)
			s.Database.Close()
		}()
		require.Eventually(t, func() bool {
			session, err := s.Database.OpenSession(t.Context(), true)
			if err == nil {
				session.Close()
			}
			return err != nil
		}, time.Minute, time.Millisecond)
		return failure.Errorf(failure.Unavailable, "the tenant is being moved")
	}})
	response := s.postPipeline(baton, buildExecute("BEGIN IMMEDIATE"))
	<-closed
	if kind, _ := inspectBaton(response.Baton); response.Code == "" {
		require.NotEqual(t, streamPortable, kind)
	}
}

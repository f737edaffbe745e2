package hrana

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestInvalidEndDoesNotClearARefusedRelease(t *testing.T) {
	s := openTransaction(t, "SAVEPOINT outermost")
	s.refuseRequest(buildSequence("SELECT 1; RELEASE outermost")) // After a single RELEASE, another end would not run.
	for _, sql := range []string{"ROLLBACK TO missing", "RELEASE missing", "COMMIT now"} {
		s.runRequest(sql, "SQLITE_ERROR")
		s.runRequest(buildInsert("ambiguous"), codeUnavailable)
	}
	s.runRequest("ROLLBACK TO outermost", "")
	s.runRequest(buildInsert("later"), "")
	s.runRequest("RELEASE outermost", "")
	s.requireValues("later")
}

func TestRefusedScriptWithASavepointCanBeRepeated(t *testing.T) {
	script := "SAVEPOINT s;" + buildInsert("nested") + ";RELEASE s"
	s := openTransaction(t, "BEGIN")
	for _, sql := range []string{script, script + ";COMMIT"} {
		s.refuseRequest(buildSequence(sql))
		s.refuseRequest(buildSequence(sql))
		s.runRequest(buildSequence(sql), "")
	}
	s.requireValues("open,nested,nested")

	s = openTransaction(t, "SAVEPOINT outermost")
	s.refuseRequest("RELEASE outermost")
	for range 2 {
		s.runRequest(buildSequence(script), codeUnavailable)
	}
}

func TestAutocommitIsReportedAfterARefusedRollback(t *testing.T) {
	s := openTransaction(t, "BEGIN")
	s.refuseRequest("ROLLBACK")
	require.Contains(t, s.runRequest(`{"type":"get_autocommit"}`, ""), `"is_autocommit":true`)
	s.runRequest(buildInsert("later"), "")
	s.requireValues("later")
}

func TestRefusalOfARollbackReportsAutocommit(t *testing.T) {
	s := openHTTPTransaction(t)
	for end, expectedCode := range map[string]string{"ROLLBACK": "", "COMMIT": codeRateLimited} {
		body := fmt.Sprintf(`{"baton":%q,"requests":[%s,{"type":"get_autocommit"}]}`, s.baton, buildSequence(end))
		recorder, refusal := httptest.NewRecorder(), failure.Errorf(failure.RateLimited, "refused")
		require.True(t, ReadFailedBody(strings.NewReader(body), Format{}).WriteRefusedEnd(recorder, refusal))
		var response pipelineResponse
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &response))
		response.requireCodes(t, codeRateLimited, expectedCode)
		require.Equal(t, end == "ROLLBACK", response.Results[1].Response.IsAutocommit)
	}
}

func TestWriteDoesNotRunBesideAnEndThatMayFail(t *testing.T) {
	insert := buildExecute(buildInsert("ambiguous"))
	for expectedCode, requests := range map[string][]string{
		"SQLITE_ERROR":  {buildExecute("ROLLBACK TO missing"), insert},
		codeUnavailable: {insert, buildExecute("RELEASE missing")},
	} {
		s := openHTTPTransaction(t)
		s.refusePipeline(buildExecute("RELEASE outermost"))
		s.postPipeline(s.baton, requests...).requireCodes(t, expectedCode, codeUnavailable)
	}

	socket := openTransaction(t, "SAVEPOINT outermost")
	socket.refuseRequest("RELEASE outermost")
	socket.runRequest("ROLLBACK TO missing; RELEASE missing", "SQL_MANY_STATEMENTS")
	socket.runRequest(insert, codeUnavailable)
}

func TestRefusedEndIsRecordedIfABeginFollowsIt(t *testing.T) {
	for script, expectedValues := range map[string]string{"COMMIT; BEGIN": "open,later", "ROLLBACK; SAVEPOINT next": "later"} {
		s := openHTTPTransaction(t)
		s.refusePipeline(buildSequence(script))
		s.runPipeline(codeUnavailable, buildExecute(buildInsert("ambiguous")))
		s.runPipeline("", buildSequence(script))
		s.runPipeline("", buildExecute(buildInsert("later")))
		s.runPipeline("", buildExecute("COMMIT"))
		s.requireValues(expectedValues)
	}
}

func TestRollbackToReportsTheRollbackOfARefusedCommit(t *testing.T) {
	s := openHTTPTransaction(t)
	s.runPipeline("", buildExecute("SAVEPOINT nested"))
	s.refusePipeline(buildExecute("COMMIT"))
	s.runPipeline(codeStreamExpired, buildExecute("ROLLBACK TO nested"))
}

func TestInvalidStatementDoesNotKeepASettledRefusal(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(buildExecute("COMMIT"))
	s.runPipeline("", buildExecute("COMMIT"), buildExecute("BEGIN"), buildExecute("SELECT missing"))
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.runPipeline("", buildExecute("COMMIT"))
	s.requireValues("open,later")
}

func TestCommitDoesNotFollowARefusedRollbackTo(t *testing.T) {
	for _, script := range []string{"ROLLBACK TO nested", "ROLLBACK TO nested; RELEASE nested", "ROLLBACK; BEGIN"} {
		s := openHTTPTransaction(t)
		s.runPipeline("", buildExecute("SAVEPOINT nested"), buildExecute(buildInsert("abandoned")))
		s.refusePipeline(buildSequence(script))
		s.refusePipeline(buildExecute("COMMIT"))
		s.runPipeline(codeStreamExpired, buildExecute("COMMIT"))
		s.runPipeline("", buildExecute(buildInsert("later")))
		s.requireValues("later")
	}

	socket := openTransaction(t, "SAVEPOINT outermost")
	socket.runRequest("SAVEPOINT nested", "")
	socket.runRequest(buildInsert("abandoned"), "")
	socket.refuseRequest("ROLLBACK TO nested")
	socket.runRequest("RELEASE outermost", codeUnavailable)
	socket.runRequest("ROLLBACK TO nested", "")
	socket.runRequest("RELEASE outermost", "")
	socket.requireValues("open")
}

func TestCommitFollowsARefusedRequestThatDiscardsOnlyItsOwnWrites(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(buildSequence("SAVEPOINT nested; ROLLBACK TO nested; RELEASE nested"))
	s.runPipeline("", buildExecute("COMMIT"))
	s.requireValues("open")
}

func TestSavepointWhoseReleaseWasRefusedDoesNotCommitWithItsParent(t *testing.T) {
	s := openHTTPTransaction(t)
	s.runPipeline("", buildExecute("SAVEPOINT parent"), buildExecute("SAVEPOINT nested"), buildExecute(buildInsert("abandoned")))
	s.refusePipeline(buildExecute("RELEASE nested"))
	s.runPipeline(codeUnavailable, buildExecute("RELEASE parent"))
	s.runPipeline(codeUnavailable, buildExecute("COMMIT"))
	s.requireValues("")

	socket := openTransaction(t, "BEGIN")
	socket.runRequest("SAVEPOINT nested", "")
	socket.refuseRequest("RELEASE nested")
	socket.runRequest("COMMIT", codeStreamExpired)
	socket.runRequest(buildInsert("later"), "")
	socket.requireValues("later")
}

func TestCommitDoesNotFollowTwoRefusalsOfStoredSQL(t *testing.T) {
	s := openHTTPTransaction(t)
	s.runPipeline("", `{"type":"store_sql","sql_id":11,"sql":"ROLLBACK TO nested"}`, `{"type":"store_sql","sql_id":12,"sql":"SAVEPOINT nested"}`,
		buildExecute("SAVEPOINT nested"), buildExecute(buildInsert("abandoned")))
	for id := 11; id <= 12; id++ {
		s.refusePipeline(fmt.Sprintf(`{"type":"execute","stmt":{"sql_id":%d}}`, id))
	}
	s.runPipeline(codeStreamExpired, buildExecute("COMMIT"))
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.requireValues("later")
}

func TestPreparedReleaseCanBeRepeatedAfterRefusalsOfBothItsRequests(t *testing.T) {
	describe, execute := `{"type":"describe","sql":"RELEASE nested"}`, buildExecute("RELEASE nested")
	for _, refused := range [][]string{{describe, execute}, {execute, describe}} {
		for end, expectedCode := range map[string]string{execute: "", buildExecute("COMMIT"): codeStreamExpired} {
			s, socket := openHTTPTransaction(t), openTransaction(t, "BEGIN")
			s.runPipeline("", buildExecute("SAVEPOINT nested"))
			socket.runRequest("SAVEPOINT nested", "")
			for _, request := range refused {
				s.refusePipeline(request)
				socket.refuseRequest(request)
			}
			s.runPipeline(expectedCode, end)
			socket.runRequest(end, expectedCode)
		}
	}
}

func TestRepeatedCommitDoesNotFollowARefusalOfStoredSQL(t *testing.T) {
	s := openHTTPTransaction(t)
	s.runPipeline("", `{"type":"store_sql","sql_id":11,"sql":"ROLLBACK TO nested"}`,
		buildExecute("SAVEPOINT nested"), buildExecute(buildInsert("abandoned")))
	s.refusePipeline(`{"type":"execute","stmt":{"sql_id":11}}`)
	s.refusePipeline(buildExecute("COMMIT"))
	s.runPipeline(codeStreamExpired, buildExecute("COMMIT"))
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.requireValues("later")
}

func TestInvalidRollbackToDoesNotClearARefusedSingleRelease(t *testing.T) {
	s := openTransaction(t, "SAVEPOINT outermost")
	s.refuseRequest("RELEASE outermost")
	s.runRequest("ROLLBACK TO missing", "SQLITE_ERROR")
	s.runRequest(buildInsert("ambiguous"), codeUnavailable)
	s.runRequest("COMMIT", codeStreamExpired)
	s.requireValues("")
}

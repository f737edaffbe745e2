package hrana

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidEndDoesNotClearARefusedRelease(t *testing.T) {
	s := openTransaction(t, "SAVEPOINT outermost")
	s.refuseRequest("RELEASE outermost")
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

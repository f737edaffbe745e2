package hrana

import "testing"

func TestRefusedReleaseAbortsATransactionThatASavepointBegan(t *testing.T) {
	for _, refused := range []string{"RELEASE outermost", buildSequence("SELECT 1; RELEASE outermost")} {
		s := openTransaction(t, "SAVEPOINT outermost")
		s.refuseRequest(refused)
		for _, sql := range []string{
			"ROLLBACK TO missing", "RELEASE missing", "COMMIT now", "ROLLBACK TO outermost", "RELEASE outermost",
		} {
			s.runRequest(sql, codeAborted)
			s.runRequest(buildInsert("ambiguous"), codeAborted)
		}
		s.runRequest("COMMIT", codeAborted)
		s.runRequest(buildInsert("later"), "")
		s.requireValues("later")
	}
}

func TestNoRequestOfAPipelineRunsInAnAbortedTransaction(t *testing.T) {
	insert := buildExecute(buildInsert("ambiguous"))
	for _, requests := range [][]string{
		{buildExecute("ROLLBACK TO missing"), insert}, {insert, buildExecute("RELEASE missing")},
	} {
		s := openHTTPTransaction(t)
		s.refusePipeline(buildExecute("RELEASE outermost"))
		s.postPipeline(s.baton, requests...).requireCodes(t, codeAborted, codeAborted)
		s.requireValues("")
	}
}

func TestRollbackToFailsAfterARefusedCommit(t *testing.T) {
	runOnBothTransports(t, "", func(_ *testing.T, s transactionStream) {
		s.refuseRequest("COMMIT")
		s.runRequest("ROLLBACK TO nested", "SQLITE_ERROR")
		s.requireValues("")
	})
}

func TestInvalidStatementDoesNotAbortTheTransactionAfterAnAbortedOne(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(buildExecute("SELECT 1"))
	s.runPipeline("", buildExecute("ROLLBACK"), buildExecute("BEGIN"), buildExecute("SELECT missing"))
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.runPipeline("", buildExecute("COMMIT"))
	s.requireValues("later")
}

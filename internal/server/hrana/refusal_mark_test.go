package hrana

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	codeAborted          = engine.CodeTransactionAborted
	getAutocommitRequest = `{"type":"get_autocommit"}`
)

// transactionStream is a stream of either transport that has inserted "open" in a transaction with the savepoint "nested".
type transactionStream interface {
	runRequest(request, expectedCode string) string
	refuseRequest(request string)
	requireValues(expected string)
}

func runOnBothTransports(t *testing.T, name string, check func(*testing.T, transactionStream)) {
	for transport, open := range map[string]func(*testing.T) transactionStream{
		"HTTP":      func(t *testing.T) transactionStream { return openHTTPTransaction(t) },
		"WebSocket": func(t *testing.T) transactionStream { return openTransaction(t, "BEGIN") },
	} {
		t.Run(transport+"/"+name, func(t *testing.T) {
			s := open(t)
			s.runRequest("SAVEPOINT nested", "")
			check(t, s)
		})
	}
}

func buildDescribe(sql string) string { return fmt.Sprintf(`{"type":"describe","sql":%q}`, sql) }

func requireAutocommit(t *testing.T, s transactionStream, expected bool) {
	t.Helper()
	require.Contains(t, s.runRequest(getAutocommitRequest, ""), fmt.Sprintf(`"is_autocommit":%t`, expected))
}

// abortingRequests are refused. None is only the end of a transaction.
var abortingRequests = map[string]string{
	"read": "SELECT 1", "write": buildInsert("refused"), "RELEASE": "RELEASE nested", "ROLLBACK TO": "ROLLBACK TO nested",
	"BEGIN": "BEGIN", "invalid end": "COMMIT now", "get_autocommit": getAutocommitRequest,
	"large":                "SELECT '" + strings.Repeat("x", maxDecodedRefusalBytes) + "'",
	"stored SQL":           `{"type":"execute","stmt":{"sql_id":2}}`,
	"described ROLLBACK":   buildDescribe("ROLLBACK"),
	"described COMMIT":     buildDescribe("COMMIT"),
	"write and COMMIT":     buildSequence(buildInsert("refused") + "; COMMIT"),
	"write and ROLLBACK":   buildBatch(buildInsert("refused"), "ROLLBACK"),
	"COMMIT and BEGIN":     buildSequence("COMMIT; BEGIN"),
	"ROLLBACK and BEGIN":   buildSequence("ROLLBACK; BEGIN"),
	"savepoint script":     buildSequence("SAVEPOINT s;" + buildInsert("refused") + "; RELEASE s"),
	"conditional ROLLBACK": buildGuardedBatch("SELECT 1", buildInsert("refused")),
	"conditional COMMIT":   buildGuardedBatch(buildInsert("refused"), "COMMIT"),
}

func TestRefusedRequestAbortsItsTransaction(t *testing.T) {
	for name, refused := range abortingRequests {
		for end, expectedCode := range map[string]string{"ROLLBACK": "", "COMMIT": codeAborted} {
			runOnBothTransports(t, name+"/"+end, func(t *testing.T, s transactionStream) {
				s.refuseRequest(refused)
				s.refuseRequest(refused)
				for _, request := range []string{
					buildInsert("ambiguous"), "SELECT 1", "BEGIN", "SAVEPOINT other", "ROLLBACK TO nested", "RELEASE nested",
					"COMMIT now", "ROLLBACK; SELECT 1", buildSequence(buildInsert("ambiguous") + "; COMMIT"),
				} {
					s.runRequest(request, codeAborted)
				}
				for _, last := range []string{buildInsert("ambiguous"), "COMMIT"} {
					require.Equal(t, 2, strings.Count(s.runRequest(buildGuardedBatch(buildInsert("ambiguous"), last), ""), codeAborted))
				}
				requireAutocommit(t, s, false)
				s.runRequest(buildDescribe(end), "")
				s.runRequest(end, expectedCode)
				requireAutocommit(t, s, true)
				s.runRequest(buildInsert("later"), "")
				s.requireValues("later")
			})
		}
	}
}

func TestFirstRequestAfterARefusalCannotCommit(t *testing.T) {
	for name, refused := range abortingRequests {
		runOnBothTransports(t, name, func(_ *testing.T, s transactionStream) {
			s.refuseRequest(refused)
			s.runRequest("COMMIT", codeAborted)
			s.runRequest(buildSequence("BEGIN;"+buildInsert("next")+"; COMMIT"), "")
			s.requireValues("next")
		})
	}
}

func TestRefusedEndRollsItsTransactionBack(t *testing.T) {
	for _, end := range []string{"ROLLBACK", "COMMIT", buildSequence("END;"), buildBatch("ROLLBACK", "ROLLBACK")} {
		for next, expectedCode := range map[string]string{"ROLLBACK": "", "COMMIT": codeAborted, "SELECT 1": "", getAutocommitRequest: ""} {
			runOnBothTransports(t, end+"/"+next, func(t *testing.T, s transactionStream) {
				s.refuseRequest("ROLLBACK TO nested")
				s.refuseRequest(end)
				s.refuseRequest(buildInsert("refused"))
				s.runRequest(next, expectedCode)
				requireAutocommit(t, s, true)
				s.runRequest(buildInsert("later"), "")
				s.requireValues("later")
			})
		}
	}
}

func TestErrorThatRollsBackAbortsItsTransaction(t *testing.T) {
	runOnBothTransports(t, "", func(t *testing.T, s transactionStream) {
		s.runRequest("INSERT OR ROLLBACK INTO items VALUES (1, 1)", "SQLITE_CONSTRAINT")
		requireAutocommit(t, s, false)
		s.runRequest(buildInsert("ambiguous"), codeAborted)
		s.runRequest("ROLLBACK", "")
		s.runRequest(buildInsert("later"), "")
		s.requireValues("later")
	})
}

func TestConditionalRollbackEndsTheAbortedTransactionOfItsOwnBatch(t *testing.T) {
	runOnBothTransports(t, "", func(t *testing.T, s transactionStream) {
		s.runRequest("COMMIT", "")
		response := s.runRequest(buildGuardedBatch("BEGIN", "INSERT OR ROLLBACK INTO items VALUES (1, 1)"), "")
		require.Contains(t, response, "SQLITE_CONSTRAINT")
		require.NotContains(t, response, codeAborted)
		s.runRequest(buildInsert("later"), "")
		s.requireValues("open,later")
	})
}

func TestMarkOfRelease04AbortsItsTransaction(t *testing.T) {
	for _, mark := range []string{".3.80000000000000ab", ".03.0", ".4.0", ".5.0", ".6.1f", ".7.0"} {
		s := openHTTPTransaction(t)
		s.baton += mark
		s.runRequest(buildInsert("ambiguous"), codeAborted)
		s.runRequest("COMMIT", codeAborted)
		s.requireValues("")
	}
}

func TestRollbackWithASurplusArgumentDoesNotEndAnAbortedTransaction(t *testing.T) {
	runOnBothTransports(t, "", func(_ *testing.T, s transactionStream) {
		s.refuseRequest("ROLLBACK TO nested")
		s.runRequest(`{"type":"execute","stmt":{"sql":"ROLLBACK","args":[{"type":"null"}]}}`, codeAborted)
		s.runRequest("COMMIT", codeAborted)
		s.requireValues("")
	})
}

func TestRefusalInTheSessionReportsTheAutocommitModeOfTheNextStatement(t *testing.T) {
	for sql, isEnd := range map[string]bool{"ROLLBACK": true, "COMMIT": true, "SELECT 1": false} {
		s := openHTTPTransaction(t)
		s.target.AdmitToSession = func() error { return failure.Errorf(failure.RateLimited, "refused") }
		response := s.postPipeline(s.baton, buildSequence(sql), getAutocommitRequest)
		response.requireCodes(t, codeRateLimited, "")
		require.Equal(t, isEnd, response.Results[1].Response.IsAutocommit, sql)
		s.baton, s.target.AdmitToSession = response.Baton, nil
		requireAutocommit(t, s, isEnd)
		s.requireValues("")
	}
}

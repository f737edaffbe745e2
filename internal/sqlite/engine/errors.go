package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

// The codes of errors that the engine raises itself. Errors from SQLite carry
// the name of their primary result code.
const (
	CodeAuth               = "SQLITE_AUTH"
	CodeBusy               = "SQLITE_BUSY"
	CodeBusySnapshot       = "SQLITE_BUSY_SNAPSHOT"
	CodeFull               = "SQLITE_FULL"
	CodeInternal           = "SQLITE_INTERNAL"
	CodeInterrupt          = "SQLITE_INTERRUPT"
	CodeNoMemory           = "SQLITE_NOMEM"
	CodeReadOnly           = "SQLITE_READONLY"
	CodeTooBig             = "SQLITE_TOOBIG"
	CodeInvalidArguments   = "ARGS_INVALID"
	CodeInvalidSQL         = "SQL_INPUT_ERROR"
	CodeNoStatement        = "SQL_NO_STATEMENT"
	CodeManyStatements     = "SQL_MANY_STATEMENTS"
	CodeTransactionTimeout = "TRANSACTION_TIMEOUT"
)

var resultCodeNames = map[sqlite3.ErrorCode]string{
	sqlite3.ERROR: "SQLITE_ERROR", sqlite3.PERM: "SQLITE_PERM", sqlite3.ABORT: "SQLITE_ABORT",
	sqlite3.BUSY: CodeBusy, sqlite3.LOCKED: "SQLITE_LOCKED", sqlite3.READONLY: CodeReadOnly,
	sqlite3.INTERRUPT: CodeInterrupt, sqlite3.IOERR: "SQLITE_IOERR", sqlite3.CORRUPT: "SQLITE_CORRUPT",
	sqlite3.FULL: CodeFull, sqlite3.CANTOPEN: "SQLITE_CANTOPEN", sqlite3.SCHEMA: "SQLITE_SCHEMA",
	sqlite3.TOOBIG: CodeTooBig, sqlite3.CONSTRAINT: "SQLITE_CONSTRAINT", sqlite3.MISMATCH: "SQLITE_MISMATCH",
	sqlite3.MISUSE: "SQLITE_MISUSE", sqlite3.AUTH: CodeAuth, sqlite3.RANGE: "SQLITE_RANGE", sqlite3.NOTADB: "SQLITE_NOTADB",
}

var (
	errDatabaseClosed = failure.Errorf(failure.Unavailable, "the database was closed on this node; an open transaction was rolled back")
	errSessionClosed  = failure.Errorf(failure.Unavailable, "the session is closed")
	errBusySnapshot   = newError(CodeBusySnapshot,
		"database is locked: another transaction committed after this one began reading; retry it, or use BEGIN IMMEDIATE")
	errReadOnly = newError(CodeReadOnly, "attempt to write in a read-only session or transaction")
)

// Error is the failure of one SQL statement.
type Error struct {
	Code    string
	Message string
}

func (e *Error) Error() string { return e.Message }

func newError(code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// stalledReadDuration is the time after which a read of an absent page indicates an outage of the store.
const stalledReadDuration = 5 * time.Second

// expiredReadError is a read of an absent page that had run for duration when its statement timed out.
type expiredReadError struct {
	error
	duration time.Duration
}

func (e *expiredReadError) Unwrap() error { return e.error }

// transientCodes are the codes of errors in a running statement that a later attempt may not have.
var transientCodes = []string{CodeFull, CodeInterrupt, CodeNoMemory, CodeTransactionTimeout, "SQLITE_IOERR", "SQLITE_LOCKED"}

// IsRefusal reports whether a statement failed with err because it got no connection or no write lock.
func IsRefusal(err error) bool {
	if statementError, ok := errors.AsType[*Error](err); ok {
		return statementError.Code == CodeBusy || statementError.Code == CodeBusySnapshot
	}
	code := failure.CodeOf(err)
	return code != failure.Internal && code != failure.OutcomeUnknown
}

// IsRetryable reports whether the code of err invites a client to repeat what failed.
func IsRetryable(err error) bool {
	statementError, ok := errors.AsType[*Error](err)
	return ok && slices.Contains(transientCodes, statementError.Code) || IsRefusal(err) && failure.CodeOf(err) != failure.QuotaExceeded
}

// NewPartialCommitError replaces err, which stopped a script or batch after earlier statements had committed.
// It does not wrap err, whose code would tell the client to repeat those statements too.
func NewPartialCommitError(err error) error {
	return failure.Errorf(failure.OutcomeUnknown, "earlier statements had committed when this one failed: %s", err.Error())
}

// explainCompileError adds advice to the error err for syntax that only libSQL has.
func explainCompileError(sql string, err error) error {
	if !errors.Is(err, sqlite3.ERROR) || !strings.HasSuffix(err.Error(), "syntax error") || !isAlterColumn(sql) {
		return err
	}
	return newError(resultCodeNames[sqlite3.ERROR], "%s: ALTER COLUMN can only SET or DROP NOT NULL; libSQL's "+
		`ALTER COLUMN ... TO is not supported. Rebuild the table instead: with Drizzle, set dialect: "sqlite"`,
		convertError(err).Error())
}

// isNameTooLong recognizes the binding's panic for a C string of more than 1,000,000 bytes.
func isNameTooLong(recovered any) bool {
	err, ok := recovered.(error)
	return ok && strings.Contains(err.Error(), "missing NUL terminator")
}

// convertError turns an error of the SQLite binding, or a full disk, into an
// *Error. It returns other errors unchanged.
func convertError(err error) error {
	if errors.Is(err, syscall.ENOSPC) && failure.CodeOf(err) == failure.Internal {
		return newError(CodeFull, "the node's disk is full")
	}
	var code sqlite3.ErrorCode
	if !errors.As(err, &code) {
		return err
	}
	// The binding formats "sqlite3: <description of code>[: <message>]".
	message := strings.TrimPrefix(err.Error(), "sqlite3: ")
	if _, detail, found := strings.Cut(message, ": "); found {
		message = detail
	}
	name, found := resultCodeNames[code]
	if !found {
		name = CodeInternal
	}
	return &Error{Code: name, Message: message}
}

// convertPanic describes a panic of the SQLite binding. The binding panics
// when a connection exhausts its heap or its stack.
func convertPanic(recovered any, limits Limits) error {
	if recovered == sqlite3.INTERRUPT { // from the watchdog
		return sqlite3.INTERRUPT
	}
	if refusal, ok := recovered.(error); ok && errors.Is(refusal, resource.ErrExhausted) {
		return refusal
	}
	if strings.Contains(fmt.Sprint(recovered), "out of memory") {
		return newError(CodeNoMemory, "the statement exceeds the memory limit of %d bytes", limits.MemoryBytes)
	}
	if isNameTooLong(recovered) {
		return newError(CodeTooBig, "a name, declared type or pragma value exceeds the limit of 1,000,000 bytes")
	}
	slog.Warn("discarding a SQLite connection after a panic", "panic", recovered)
	return newError(CodeInternal, "SQLite aborted the statement, which may be nested too deeply: %v", recovered)
}

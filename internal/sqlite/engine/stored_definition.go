package engine

import (
	"runtime"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

const errorPaddingBytes = 1 << 20

// RecoverCompileError is deferred. For an error in a stored definition SQLite reports an offset into
// that definition, and the binding panics if sql is shorter. Compiling a padded copy gives the error.
func RecoverCompileError(sqlite *sqlite3.Conn, sql string, err *error) {
	recovered := recover()
	if recovered == nil {
		return
	}
	if cause, ok := recovered.(runtime.Error); ok && strings.Contains(cause.Error(), "slice bounds") {
		var statement *sqlite3.Stmt
		if statement, _, *err = sqlite.Prepare(sql + strings.Repeat(" ", errorPaddingBytes)); *err != nil {
			return
		}
		_ = statement.Close()
	}
	panic(recovered)
}

package engine

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// RecoverCompileError is deferred. For an error in a stored definition SQLite reports an offset into
// that definition, and the binding panics if the statement is shorter. The connection still has the error.
func RecoverCompileError(sqlite *sqlite3.Conn, err *error) {
	recovered := recover()
	if recovered == nil {
		return
	}
	cause, ok := recovered.(runtime.Error)
	if !ok || !strings.Contains(cause.Error(), "slice bounds") {
		panic(recovered)
	}
	// A panic inside SQLite leaves the stack in use, and the connection unusable.
	module, moduleError := getModule(sqlite)
	handle := int32(getHandle(sqlite))
	if moduleError != nil || *module.X__stack_pointer() != *getStackTop(sqlite) || module.Xsqlite3_error_offset(handle) < 0 {
		panic(recovered)
	}
	message, _, _ := bytes.Cut((*module.Slice())[module.Xsqlite3_errmsg(handle):], []byte{0})
	*err = fmt.Errorf("%w: %s", sqlite3.ErrorCode(module.Xsqlite3_errcode(handle)), message)
}

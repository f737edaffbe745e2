package parallel

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// RecoverPanic is deferred. It logs a panic and stores it in err, so that it fails one call and not the process.
func RecoverPanic(err *error) {
	if recovered := recover(); recovered != nil {
		slog.Error("a goroutine panicked", "panic", recovered, "stack", string(debug.Stack()))
		*err = fmt.Errorf("panic: %v", recovered)
	}
}

package engine

import (
	"context"
	"runtime/debug"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// RunStandalone runs action, which uses a connection outside any Database, and makes it
// panic if it outlasts ctx by abortGracePeriod. The connection can then only be closed.
func RunStandalone(ctx context.Context, sqlite *sqlite3.Conn, action func() error) error {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	var w watchdog
	w.attachHeap(sqlite)
	if err := w.enlargeStack(sqlite); err != nil {
		return err
	}
	defer w.restoreHeap()
	running, finish := context.WithCancel(context.WithoutCancel(ctx))
	defer finish()
	defer context.AfterFunc(ctx, func() {
		contextutil.Sleep(running, abortGracePeriod)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if running.Err() == nil {
			w.revokeHeapLocked(sqlite3.INTERRUPT)
		}
	})()
	return action()
}

package engine

import (
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"
)

// abortGracePeriod is how long an interrupted statement has to stop by itself.
const abortGracePeriod = time.Second

// watchdog aborts a statement that ignores its interruption.
//
// SQLite checks for one only between instructions, and a single instruction
// can take hours: instr, replace, trim and LIKE are quadratic. The watchdog
// revokes access to the connection's heap, so that SQLite's next memory access
// panics and the connection is discarded.
type watchdog struct {
	heap    *[]byte // the growing byte slice that holds SQLite's memory
	mapping []byte  // the fixed address range reserved for heap

	hasMissedSample atomic.Bool

	mutex      sync.Mutex
	statement  *statementContext // nil while disarmed
	abortCause error             // not nil once the heap is revoked

	meter     heapMeter
	stack     sqliteStack
	yields    yieldMeter
	isWaiting bool // for a core, a page or the write lock
}

// attachHeap uses reflection because the binding has no accessor for its memory.
func (w *watchdog) attachHeap(sqlite *sqlite3.Conn) {
	w.heap = (*[]byte)(reflect.ValueOf(sqlite).Elem().FieldByName("wrp").Elem().FieldByName("Buf").Addr().UnsafePointer())
	w.mapping = (*w.heap)[:cap(*w.heap)]
}

// startWatch makes any use of the heap panic once statement has outlasted its context by abortGracePeriod, or its
// memory is refused. The goroutine must have debug.SetPanicOnFault, and call finishWatch even if it panics.
func (w *watchdog) startWatch(statement *statementContext) {
	if err := w.arm(statement); err != nil {
		panic(err) // Only discarding the connection frees its heap.
	}
}

// finishWatch panics with the cause of an abort, which replaces the fault or precedes it. It is idempotent.
func (w *watchdog) finishWatch() {
	if !w.disarm() {
		panic(w.abortCause)
	}
}

// arm charges the heap now, and with each sample of statement until disarm.
func (w *watchdog) arm(statement *statementContext) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.chargeHeapLocked(); err != nil {
		return err
	}
	w.statement = statement
	statement.watchdog.Store(w)
	return nil
}

// sampleStatement leaves a statement that is in the page store to lockHeap, so that a slow disk does not stop the monitor.
func (w *watchdog) sampleStatement(statement *statementContext, isOverdue bool) {
	if !w.mutex.TryLock() {
		w.hasMissedSample.Store(true)
		return
	}
	defer w.mutex.Unlock()
	switch {
	case w.statement != statement || w.abortCause != nil:
	case isOverdue:
		w.revokeHeapLocked(sqlite3.INTERRUPT)
	case w.checkHeapLocked() && !w.isWaiting:
		w.yields.recordSample()
	}
}

// checkHeapLocked aborts the statement, and returns false, if the growth of its heap is refused.
func (w *watchdog) checkHeapLocked() bool {
	w.stack.recordDepth()
	err := w.chargeHeapLocked()
	if err != nil {
		w.revokeHeapLocked(err)
	}
	return err == nil
}

// SetWaiting implements timeslice.Observer.
func (w *watchdog) SetWaiting(isWaiting bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.yields.recordYield()
	w.isWaiting = isWaiting
}

// disarm cancels the abort of the running statement. It returns false if that is too late.
func (w *watchdog) disarm() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.statement = nil
	w.yields.recordYield()
	return w.abortCause == nil
}

// lockHeap delays an abort while the page store, which must not panic, uses a
// buffer in the heap. It returns false, and holds no lock, after an abort.
func (w *watchdog) lockHeap() bool {
	if w.mutex.Lock(); w.statement != nil && w.abortCause == nil && w.hasMissedSample.Load() {
		w.hasMissedSample.Store(false)
		w.checkHeapLocked()
	}
	if w.abortCause != nil {
		w.mutex.Unlock()
		return false
	}
	return true
}

func (w *watchdog) unlockHeap() { w.mutex.Unlock() }

func (w *watchdog) revokeHeapLocked(cause error) {
	w.abortCause = cause
	if err := unix.Mprotect(w.mapping, unix.PROT_NONE); err != nil {
		slog.Error("aborting a SQL statement failed", "error", err)
	}
}

// restoreHeap undoes revokeHeap, so that the connection can be closed.
func (w *watchdog) restoreHeap() {
	if w.disarm() {
		return
	}
	if err := unix.Mprotect(w.mapping, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		slog.Error("restoring the memory of an aborted SQL statement failed", "error", err)
	}
}

package engine

import (
	"context"
	"log/slog"
	"reflect"
	"runtime/debug"
	"sync"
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

	mutex      sync.Mutex
	generation uint64 // a pending abort applies only to the generation that scheduled it
	abortCause error  // not nil once the heap is revoked

	meter       heapMeter
	yields      yieldMeter
	isSampling  bool
	isWaiting   bool        // for a core, so the heap cannot grow
	sampleTimer *time.Timer // not nil while a sample is scheduled
}

// attachHeap uses reflection because the binding has no accessor for its memory.
func (w *watchdog) attachHeap(sqlite *sqlite3.Conn) {
	w.heap = (*[]byte)(reflect.ValueOf(sqlite).Elem().FieldByName("wrp").Elem().FieldByName("Buf").Addr().UnsafePointer())
	w.mapping = (*w.heap)[:cap(*w.heap)]
}

// runWatched runs action, and makes it panic if it outlasts ctx by abortGracePeriod or its memory is refused.
func (w *watchdog) runWatched(ctx context.Context, action func() error) error {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	if err := w.startSampling(); err != nil {
		panic(err) // Only discarding the connection frees its heap.
	}
	generation := w.generation
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(abortGracePeriod, func() { w.revokeHeap(generation) })
	})()
	defer func() {
		if !w.disarm() {
			panic(w.abortCause) // replaces the fault, or precedes it if action has just returned
		}
	}()
	return action()
}

// disarm cancels the abort of the running statement. It returns false if that is too late.
func (w *watchdog) disarm() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.generation++
	w.isSampling = false
	w.yields.recordYield()
	return w.abortCause == nil
}

// lockHeap delays an abort while the page store, which must not panic, uses a
// buffer in the heap. It returns false, and holds no lock, after an abort.
func (w *watchdog) lockHeap() bool {
	if w.mutex.Lock(); w.abortCause != nil {
		w.mutex.Unlock()
		return false
	}
	return true
}

func (w *watchdog) unlockHeap() { w.mutex.Unlock() }

func (w *watchdog) revokeHeap(generation uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if generation == w.generation {
		w.revokeHeapLocked(sqlite3.INTERRUPT)
	}
}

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

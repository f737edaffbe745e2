package engine

import (
	"bytes"
	"fmt"
	"reflect"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"
)

// The binding gives SQLite a C stack of 64 KiB, which overflows well within SQLite's limits on compound
// terms and expression depth. It has no option for the size, so the engine moves the stack into the heap.

const (
	stackBytes = 512 << 10
	// stackGuardBytes exceeds any stack frame, and is a multiple of the kernel's page size.
	stackGuardBytes = 64 << 10
	// stackAllocationBytes includes the padding that aligns the guard.
	stackAllocationBytes = stackBytes + 2*stackGuardBytes
	// shallowStackBytes of the stack are covered by the charge for the binding's own, which stays unused.
	shallowStackBytes = 64 << 10
)

// ComputeHeapLimit returns the size of a heap that has memoryBytes besides the stack.
func ComputeHeapLimit(memoryBytes int64) int64 {
	return min(memoryBytes+stackAllocationBytes, maxMemoryBytes)
}

var untouchedProbe [1024]byte

// sqliteStack tracks whether a connection has made the deep part of its stack resident.
type sqliteStack struct {
	probe       []byte // lies just below the first shallowStackBytes
	unusedBytes int    // are not charged
}

// enlargeStack must follow attachHeap, outside any call of SQLite. An overflow
// then faults in the guard, so each later call needs debug.SetPanicOnFault.
func (w *watchdog) enlargeStack(sqlite *sqlite3.Conn) error {
	fields := reflect.ValueOf(sqlite).Elem()
	wrapper := fields.FieldByName("wrp")
	module, ok := reflect.NewAt(wrapper.Type().Elem(), wrapper.UnsafePointer()).Interface().(interface {
		X__stack_pointer() *int32
		Xsqlite3_malloc(byteCount int32) int32
	})
	if !ok {
		return fmt.Errorf("the SQLite binding's %s has no stack pointer or no allocator", wrapper.Type())
	}
	offset := int(module.Xsqlite3_malloc(stackAllocationBytes))
	if offset == 0 {
		return newError(CodeNoMemory, "the memory limit leaves no space for a stack of %d bytes", stackBytes)
	}
	guardOffset := (offset + stackGuardBytes - 1) / stackGuardBytes * stackGuardBytes
	if err := unix.Mprotect(w.mapping[guardOffset:][:stackGuardBytes], unix.PROT_NONE); err != nil {
		return fmt.Errorf("protect the guard of SQLite's stack: %w", err)
	}
	topOffset := guardOffset + stackGuardBytes + stackBytes
	*module.X__stack_pointer() = int32(topOffset)
	// The binding detects an abandoned call by a difference from this field.
	*(*int32)(fields.FieldByName("stack").Addr().UnsafePointer()) = int32(topOffset)
	probe := w.mapping[topOffset-shallowStackBytes-len(untouchedProbe):][:len(untouchedProbe)]
	clear(probe)
	w.stack = sqliteStack{probe: probe, unusedBytes: stackAllocationBytes}
	return nil
}

// recordStackUse follows a statement. Once one has used more than shallowStackBytes, the whole stack is charged.
func (w *watchdog) recordStackUse() {
	if !bytes.Equal(w.stack.probe, untouchedProbe[:]) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.stack.unusedBytes = 0
	}
}

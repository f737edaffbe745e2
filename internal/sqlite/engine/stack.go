package engine

import (
	"bytes"
	"fmt"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"
)

// The binding gives SQLite a C stack of 64 KiB, which overflows well within SQLite's limits on compound
// terms and expression depth. It has no option for the size, so the engine moves the stack into the heap.

const (
	stackBytes = 4 << 20
	// stackChargeFactor adds the goroutine's stack, on which SQLite's calls keep their local variables.
	stackChargeFactor = 4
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

// sqliteStack tracks how much of its stack a connection has made resident.
type sqliteStack struct {
	memory []byte
	// chargedBytes replaces allocatedBytes in the charge for the heap.
	allocatedBytes, chargedBytes int
}

// enlargeStack must follow attachHeap, outside any call of SQLite. An overflow
// then faults in the guard, so each later call needs debug.SetPanicOnFault.
func (w *watchdog) enlargeStack(sqlite *sqlite3.Conn) error {
	module, err := getModule(sqlite)
	if err != nil {
		return err
	}
	// Huge pages would make the unused stack resident. The call fails only on a kernel that has none.
	_ = unix.Madvise(w.mapping, unix.MADV_NOHUGEPAGE)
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
	*getStackTop(sqlite) = int32(topOffset)
	w.stack = sqliteStack{memory: w.mapping[topOffset-stackBytes : topOffset], allocatedBytes: stackAllocationBytes}
	return nil
}

// recordStackUse follows a statement.
func (w *watchdog) recordStackUse() {
	if w.stack.hasReached(shallowStackBytes) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.stack.recordDepth()
	}
}

// hasReached reports whether the stack has ever been deeper than depthBytes. SQLite may be writing to it.
func (s *sqliteStack) hasReached(depthBytes int) bool {
	return !bytes.HasSuffix(s.memory[:stackBytes-depthBytes], untouchedProbe[:])
}

// recordDepth charges the stack up to the power of two that follows its greatest depth. The heap must not be revoked.
func (s *sqliteStack) recordDepth() {
	for depthBytes := shallowStackBytes; depthBytes < len(s.memory) && s.hasReached(depthBytes); depthBytes *= 2 {
		s.chargedBytes = max(s.chargedBytes, 2*depthBytes*stackChargeFactor)
	}
}

package resource

import (
	"cmp"
	"context"
	"runtime/debug"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

const runtimeLimitInterval = 100 * time.Millisecond

// MemoryPlan divides a machine's memory. The rest remains for garbage, connections and the kernel.
type MemoryPlan struct {
	// RequestBytes is the capacity of Account.Memory: requests, responses, streams and the SQLite heaps in use.
	RequestBytes int64
	// The users of the other parts wait or evict at their limit, instead of refusing work.
	IdleHeapBytes, DirtyPageBytes, RestoreBytes, BlockCacheBytes int64
}

// PlanMemory returns the division of the machine's memory.
func (c Capacities) PlanMemory() MemoryPlan {
	eighth := cmp.Or(c.MemoryBytes, fallbackMemoryBytes) / 8
	return MemoryPlan{
		RequestBytes:  3 * eighth,
		IdleHeapBytes: eighth,
		// More dirty pages only lengthen the replay after a crash, and more restores only share the same bandwidth.
		DirtyPageBytes:  min(eighth, 512<<20),
		RestoreBytes:    min(eighth, 560<<20),
		BlockCacheBytes: min(eighth/2, 1<<30),
	}
}

// LimitRuntimeMemory adjusts the Go runtime's memory limit to memoryBytes until ctx ends. getExternalBytes returns
// the memory that the process has mapped outside the runtime. A lower limit from GOMEMLIMIT stays in force.
func LimitRuntimeMemory(ctx context.Context, memoryBytes int64, getExternalBytes func() int64) {
	initialLimit := debug.SetMemoryLimit(-1)
	for appliedLimit, isRunning := initialLimit, true; isRunning; isRunning = contextutil.Sleep(ctx, runtimeLimitInterval) {
		// Each change stops the world.
		if limit := min(initialLimit, computeRuntimeLimit(memoryBytes, getExternalBytes())); limit != appliedLimit {
			debug.SetMemoryLimit(limit)
			appliedLimit = limit
		}
	}
}

// computeRuntimeLimit works in steps of 1/32 of the memory, so that the result changes rarely.
func computeRuntimeLimit(memoryBytes, externalBytes int64) int64 {
	step := max(1, memoryBytes/32)
	return step * max(8, 24-externalBytes/step)
}

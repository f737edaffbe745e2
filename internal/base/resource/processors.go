package resource

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

const (
	processorCheckInterval = 100 * time.Millisecond
	maxAddedProcessors     = 256
)

// AdjustProcessors keeps GOMAXPROCS, through setProcessors, above cpuCount by the number of goroutines that
// compute without yielding, until ctx ends. With every processor busy, the runtime polls the network only
// every 10 ms, and then queues each reader behind all such goroutines. The kernel runs a woken thread sooner.
func AdjustProcessors(ctx context.Context, cpuCount int64, countNonPreemptible func() int64, setProcessors func(int) int) {
	for addedCount := int64(0); contextutil.Sleep(ctx, processorCheckInterval); {
		// A change stops the world, and ends the runtime's own updates from the cgroup.
		if count := min(countNonPreemptible(), maxAddedProcessors); count != addedCount {
			addedCount = count
			setProcessors(int(cpuCount + addedCount))
		}
	}
}

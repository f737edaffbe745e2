package restore

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// A restore is short if its database and its uncompressed log have at most shortRestoreBytes together.
	shortRestoreBytes = 256 << 20
	shortMemoryLimit  = 160 << 20
	longMemoryLimit   = 400 << 20
)

// Budget bounds the memory of the restores that share it. They start in FIFO
// order, except that a short one never waits for a long one.
type Budget struct {
	short, long *semaphore.Weighted
}

// NewBudget returns a Budget of 560 MiB.
func NewBudget() *Budget {
	return &Budget{short: semaphore.NewWeighted(shortMemoryLimit), long: semaphore.NewWeighted(longMemoryLimit)}
}

// reserveMemory waits until a restore of inputBytes may use memoryBytes. A nil Budget admits everything.
func (b *Budget) reserveMemory(ctx context.Context, inputBytes, memoryBytes int64) (release func(), err error) {
	if b == nil {
		return func() {}, nil
	}
	pool, weight := b.short, min(memoryBytes, shortMemoryLimit)
	if inputBytes > shortRestoreBytes {
		pool, weight = b.long, min(memoryBytes, longMemoryLimit)
	}
	if err := pool.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { pool.Release(weight) }, nil
}

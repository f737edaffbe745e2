package restore

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// A restore is short if its database and its uncompressed log have at most shortRestoreBytes together.
	shortRestoreBytes = 256 << 20
)

// Budget bounds the memory of the restores that share it. They start in FIFO
// order, except that a short one never waits for a long one.
type Budget struct {
	short, long                     *semaphore.Weighted
	shortLimitBytes, longLimitBytes int64
}

// NewBudget returns a Budget of limitBytes, of which 2/7 are for short restores.
func NewBudget(limitBytes int64) *Budget {
	shortBytes := limitBytes * 2 / 7
	longBytes := limitBytes - shortBytes
	return &Budget{
		short: semaphore.NewWeighted(shortBytes), long: semaphore.NewWeighted(longBytes),
		shortLimitBytes: shortBytes, longLimitBytes: longBytes,
	}
}

// reserveMemory waits until a restore of inputBytes may use memoryBytes. A nil Budget admits everything.
func (b *Budget) reserveMemory(ctx context.Context, inputBytes, memoryBytes int64) (release func(), err error) {
	if b == nil {
		return func() {}, nil
	}
	pool, weight := b.short, min(memoryBytes, b.shortLimitBytes)
	if inputBytes > shortRestoreBytes {
		pool, weight = b.long, min(memoryBytes, b.longLimitBytes)
	}
	if err := pool.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { pool.Release(weight) }, nil
}

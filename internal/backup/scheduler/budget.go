package scheduler

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Class selects the CPU slots that work uses. Classes never wait for each other's slots.
type Class int

const (
	// Background is the default: snapshots, merges, verification and collection.
	Background Class = iota
	// LogCompaction is level-1 compaction, which frees the node log.
	LogCompaction
	// Explicit is work for which a client waits. It has no bandwidth limit, and may use three
	// quarters of the cores: with all of them, each step of a commit would wait for a preemption.
	Explicit
	classCount
)

const bandwidthBurstBytes = 1 << 20

type classKey struct{}

// WithClass returns a context whose work belongs to class.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// GetClass returns the Class of ctx.
func GetClass(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}

// IsExplicit reports whether a client waits for the work of ctx.
func IsExplicit(ctx context.Context) bool { return GetClass(ctx) == Explicit }

// Budget holds a node's limits on background CPU and bandwidth.
type Budget struct {
	slots     [classCount]*semaphore.Weighted
	bandwidth *rate.Limiter
	// explicitShare makes Explicit work take turns with long SQL statements, so that together they leave cores free.
	explicitShare *timeslice.Group
}

// NewBudget gives Background workerCount cores and LogCompaction half as many.
// They share bytesPerSecond of store traffic; zero is unlimited. explicitShare may be nil.
func NewBudget(workerCount int, bytesPerSecond int64, explicitShare *timeslice.Group) *Budget {
	limit := rate.Inf
	if bytesPerSecond > 0 {
		limit = rate.Limit(bytesPerSecond)
	}
	return &Budget{
		bandwidth: rate.NewLimiter(limit, bandwidthBurstBytes), explicitShare: explicitShare,
		slots: [classCount]*semaphore.Weighted{
			Background:    semaphore.NewWeighted(int64(workerCount)),
			LogCompaction: semaphore.NewWeighted(int64(workerCount+1) / 2),
			Explicit:      semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)*3/4))),
		},
	}
}

// AcquireCPU waits, in FIFO order, for a slot of the class of ctx. It is a parallel.Throttle.
func (b *Budget) AcquireCPU(ctx context.Context, _ int) (release func(), err error) {
	slots := b.slots[GetClass(ctx)]
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if !IsExplicit(ctx) {
		return func() { slots.Release(1) }, nil
	}
	releaseShare, err := b.explicitShare.AcquireSlot(ctx)
	if err != nil {
		slots.Release(1)
		return nil, err
	}
	return func() {
		releaseShare()
		slots.Release(1)
	}, nil
}

// waitForBandwidth reserves one burst at a time, so concurrent transfers get equal shares.
func (b *Budget) waitForBandwidth(ctx context.Context, byteCount int) error {
	for ; byteCount > 0 && GetClass(ctx) != Explicit; byteCount -= bandwidthBurstBytes {
		if err := b.bandwidth.WaitN(ctx, min(byteCount, bandwidthBurstBytes)); err != nil {
			return err
		}
	}
	return nil
}

// LimitStore returns store with its transfers charged to the bandwidth limit.
func (b *Budget) LimitStore(store objectstore.Store) objectstore.Store {
	return objectstore.LimitTransfers(store, b.waitForBandwidth)
}

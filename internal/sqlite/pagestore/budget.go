package pagestore

import (
	"sync"
	"sync/atomic"
)

// budgetExemptBytes of dirty memory are allowed to every Store, so that busy
// stores cannot make a mostly idle one wait for a checkpoint after each commit.
const budgetExemptBytes = 128 << 10

// Budget bounds the dirty memory of all stores of a node. Above half of its
// limit, the store with the most dirty memory checkpoints early. From three quarters,
// a writer follows the pace of its own store's checkpoint, never another's. The total
// can exceed the limit by 128 KiB and one in-memory transaction per store.
type Budget struct {
	limitBytes int64
	usedBytes  atomic.Int64

	mutex       sync.Mutex // acquired after Store.mutex
	dirtyStores map[*Store]struct{}
}

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{limitBytes: limitBytes, dirtyStores: make(map[*Store]struct{})}
}

// UsedBytes returns the dirty memory of all stores that share b.
func (b *Budget) UsedBytes() int64 { return b.usedBytes.Load() }

func (b *Budget) isExceededBy(storeBytes int64) bool {
	return b != nil && storeBytes > budgetExemptBytes && b.UsedBytes() >= b.limitBytes/4*3
}

// addDirtyBytes records that the dirty memory of store changed by delta to storeBytes.
func (b *Budget) addDirtyBytes(store *Store, delta, storeBytes int64) {
	if b == nil {
		return
	}
	b.usedBytes.Add(delta)
	if storeBytes != 0 && storeBytes != delta {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if storeBytes == 0 {
		delete(b.dirtyStores, store)
	} else {
		b.dirtyStores[store] = struct{}{}
	}
}

// reclaimMemory starts an early checkpoint if one is needed. The caller holds no Store.mutex.
func (b *Budget) reclaimMemory() {
	if b == nil || b.UsedBytes() <= b.limitBytes/2 || !b.mutex.TryLock() {
		return
	}
	var largest *Store
	for store := range b.dirtyStores {
		if largest == nil || store.dirtyBytes.Load() > largest.dirtyBytes.Load() {
			largest = store
		}
	}
	b.mutex.Unlock()
	if largest != nil {
		largest.mutex.Lock()
		defer largest.mutex.Unlock()
		largest.requestCheckpointLocked()
	}
}

package engine

import (
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const (
	// connectionOverheadBytes is the charge for a connection's memory outside its heap.
	connectionOverheadBytes = 128 << 10
	// initialHeapBytes is reserved before a connection is opened.
	initialHeapBytes = 512 << 10
	// bulkHeapBytes exceeds a heap with a full page cache of the default size.
	bulkHeapBytes = 4 << 20
)

var mappedHeapBytes atomic.Int64

// GetMappedHeapBytes returns the size of all SQLite heaps of this process, which the Go runtime does not see.
func GetMappedHeapBytes() int64 { return mappedHeapBytes.Load() }

// HeapBudget bounds the heaps of all Databases of a node. A connection in use has a
// reservation. Idle connections have none, and are closed when their total is too large.
type HeapBudget struct {
	memory       *resource.Pool
	maxIdleBytes int64
	idleBytes    atomic.Int64
	monitor      monitor

	mappings      *resource.Pool
	minIdleCharge int64

	mutex sync.Mutex // acquired before pool.mutex
	pools map[*pool]struct{}
}

// NewHeapBudget returns a budget that reserves from memory, which may be nil.
func NewHeapBudget(memory *resource.Pool, maxIdleBytes int64) *HeapBudget {
	return &HeapBudget{memory: memory, maxIdleBytes: maxIdleBytes, pools: map[*pool]struct{}{}}
}

func (b *HeapBudget) addPool(added *pool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pools[added] = struct{}{}
}

func (b *HeapBudget) removePool(removed *pool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.pools, removed)
}

// evictIdle closes idle connections of random Databases while their total exceeds the limit.
// An order by last use would need a node-wide lock in every statement.
func (b *HeapBudget) evictIdle() {
	for b.idleBytes.Load() > b.maxIdleBytes {
		idle := b.takeAnyIdle()
		if idle == nil {
			return
		}
		idle.close()
	}
}

func (b *HeapBudget) takeAnyIdle() *connection {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for candidate := range b.pools {
		if idle := candidate.takeIdle(false); idle != nil {
			return idle
		}
		if parked := candidate.takeAnyParked(); parked != nil {
			return parked
		}
	}
	return nil
}

// heapMeter accounts for one connection's heap. It is guarded by watchdog.mutex.
type heapMeter struct {
	allowance resource.Allowance
	heapBytes int64
	// writtenBytes is what the page store may keep in memory for the connection's transaction.
	writtenBytes int64
	bufferBytes  int64 // of the temporary files that are in memory
}

func (m *heapMeter) addWrittenPage(pageSize int) {
	m.writtenBytes = min(m.writtenBytes+int64(pageSize), pagestore.MaxOverlayBytes)
}

// recordHeap notes that the heap has heapBytes, and returns the memory of the connection.
func (m *heapMeter) recordHeap(heapBytes int) int64 {
	if growth := int64(heapBytes) - m.heapBytes; growth != 0 {
		m.heapBytes += growth
		mappedHeapBytes.Add(growth)
	}
	return m.heapBytes + m.writtenBytes + m.bufferBytes + connectionOverheadBytes
}

// measureHeap reads a length that SQLite may be increasing. A stale value only delays the charge.
//
//go:norace
func (w *watchdog) measureHeap() int {
	return len(*w.heap) - w.stack.allocatedBytes + w.stack.chargedBytes
}

func (w *watchdog) chargeHeapLocked() error {
	return w.meter.allowance.Resize(w.meter.recordHeap(w.measureHeap()))
}

// startCharging charges the heap to allowance, which the watchdog now owns, until stopCharging.
func (w *watchdog) startCharging(allowance resource.Allowance) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.meter.allowance = allowance
}

// chargeHeap charges the growth since the last sample, for a connection that its session keeps.
func (w *watchdog) chargeHeap() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.chargeHeapLocked()
}

// chargeBuffer adds byteCount to the buffers of temporary files, unless their sum would exceed limit or is refused.
func (w *watchdog) chargeBuffer(byteCount, limit int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.meter.bufferBytes += byteCount; w.meter.bufferBytes > limit || w.chargeHeapLocked() != nil {
		w.meter.bufferBytes -= byteCount
		return false
	}
	return true
}

// releaseBuffer undoes chargeBuffer. The next charge reduces the reservation.
func (w *watchdog) releaseBuffer(byteCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.meter.bufferBytes -= byteCount
}

// stopCharging releases the reservation and records that the heap has heapBytes.
func (w *watchdog) stopCharging(heapBytes int) (connectionBytes int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.meter.allowance.Release()
	w.meter.writtenBytes = 0
	return w.meter.recordHeap(heapBytes)
}

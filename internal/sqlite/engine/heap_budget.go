package engine

import (
	"sync/atomic"
	"time"
)

const (
	// heapSampleInterval is how often a running statement's heap is measured.
	// The binding reports no growth, so a budget can be exceeded for that long.
	heapSampleInterval = 10 * time.Millisecond
	// The budgets of a Database and of a node, as multiples of Limits.MemoryBytes.
	databaseHeapFactor = 4
	nodeHeapFactor     = 8
)

// HeapBudget bounds the total by which connections' heaps exceed maxIdleHeapBytes.
type HeapBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewHeapBudget returns the budget for all Databases of a node that have limits.
func NewHeapBudget(limits Limits) *HeapBudget {
	return &HeapBudget{limitBytes: nodeHeapFactor * limits.applyDefaults().MemoryBytes}
}

// heapMeter charges one connection's heap to its budgets. It is guarded by watchdog.mutex.
type heapMeter struct {
	budgets      []*HeapBudget
	chargedBytes int64
}

// chargeHeap records that the heap has heapBytes. It returns an error if that is growth beyond a budget.
func (m *heapMeter) chargeHeap(heapBytes int) (err error) {
	growth := int64(max(0, heapBytes-maxIdleHeapBytes)) - m.chargedBytes
	if growth == 0 {
		return nil
	}
	m.chargedBytes += growth
	for _, budget := range m.budgets {
		if budget.usedBytes.Add(growth) > budget.limitBytes && growth > 0 {
			err = newError(CodeNoMemory, "concurrent connections exceed their shared memory limit of %d bytes", budget.limitBytes)
		}
	}
	return err
}

// measureHeap reads a length that SQLite may be increasing. A stale value only delays the charge.
//
//go:norace
func (w *watchdog) measureHeap() int { return len(*w.heap) }

// startSampling charges the heap now, and periodically until the watchdog is disarmed.
func (w *watchdog) startSampling() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.meter.chargeHeap(w.measureHeap()); err != nil {
		return err
	}
	if w.isSampling = true; w.sampleTimer == nil {
		w.sampleTimer = time.AfterFunc(heapSampleInterval, w.sampleHeap)
	}
	return nil
}

func (w *watchdog) sampleHeap() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isSampling {
		w.sampleTimer = nil
	} else if err := w.meter.chargeHeap(w.measureHeap()); err != nil {
		w.revokeHeapLocked(err)
	} else {
		w.sampleTimer.Reset(heapSampleInterval)
	}
}

func (w *watchdog) releaseBudget() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.meter.chargeHeap(0) // Only growth fails.
}

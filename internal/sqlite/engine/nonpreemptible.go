package engine

import "sync/atomic"

// nonPreemptibleSampleCount is the number of heap samples without a yield after which a statement counts as non-preemptible.
const nonPreemptibleSampleCount = 20

var nonPreemptibleCount atomic.Int64

// CountNonPreemptibleStatements returns how many statements of this process are in
// one long instruction, such as a quadratic LIKE, where no scheduler can suspend them.
func CountNonPreemptibleStatements() int64 { return nonPreemptibleCount.Load() }

// yieldMeter follows one connection's statement. It is guarded by watchdog.mutex.
type yieldMeter struct{ sampleCount int }

func (m *yieldMeter) recordSample() {
	if m.sampleCount++; m.sampleCount == nonPreemptibleSampleCount {
		nonPreemptibleCount.Add(1)
	}
}

func (m *yieldMeter) recordYield() {
	if m.sampleCount >= nonPreemptibleSampleCount {
		nonPreemptibleCount.Add(-1)
	}
	m.sampleCount = 0
}

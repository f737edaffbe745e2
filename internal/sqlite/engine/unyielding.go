package engine

import "sync/atomic"

// unyieldingSampleCount is the number of heap samples without a yield after which a statement counts as unyielding.
const unyieldingSampleCount = 20

var unyieldingCount atomic.Int64

// CountUnyieldingStatements returns how many statements of this process are in
// one long instruction, such as a quadratic LIKE, where no scheduler can suspend them.
func CountUnyieldingStatements() int64 { return unyieldingCount.Load() }

// yieldMeter follows one connection's statement. It is guarded by watchdog.mutex.
type yieldMeter struct{ sampleCount int }

func (m *yieldMeter) recordSample() {
	if m.sampleCount++; m.sampleCount == unyieldingSampleCount {
		unyieldingCount.Add(1)
	}
}

func (m *yieldMeter) recordYield() {
	if m.sampleCount >= unyieldingSampleCount {
		unyieldingCount.Add(-1)
	}
	m.sampleCount = 0
}

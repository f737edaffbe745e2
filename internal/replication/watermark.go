package replication

import "sync/atomic"

// watermark is an increasing value that is read and awaited without a mutex.
// One group commit wakes hundreds of requests, and an append must not queue behind them.
type watermark struct {
	atomic.Pointer[watermarkState]
}

type watermarkState struct {
	value uint64
	// exceeded is closed once the watermark is above value.
	exceeded chan struct{}
}

func newWatermark() *watermark {
	created := new(watermark)
	created.Store(&watermarkState{exceeded: make(chan struct{})})
	return created
}

// advanceTo must not be called concurrently with itself.
func (w *watermark) advanceTo(value uint64) {
	if value > w.Load().value {
		close(w.Swap(&watermarkState{value: value, exceeded: make(chan struct{})}).exceeded)
	}
}

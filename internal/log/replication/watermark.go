package replication

import (
	"math/rand/v2"
	"sync/atomic"
)

// watermarkShardCount is the number of channels that share a watermark's waiters.
// A select locks each of its channels before it sleeps and after it wakes.
const watermarkShardCount = 32

// watermark is an increasing value that is read and awaited without a mutex.
// One group commit wakes hundreds of requests, and an append must not queue behind them.
type watermark struct {
	atomic.Pointer[watermarkState]
}

type watermarkState struct {
	value uint64
	// replaced are closed once this state is no longer current.
	replaced [watermarkShardCount]chan struct{}
}

func newWatermarkState(value uint64) *watermarkState {
	state := &watermarkState{value: value}
	for index := range state.replaced {
		state.replaced[index] = make(chan struct{})
	}
	return state
}

// selectChannel returns a channel that is closed once s is no longer current.
func (s *watermarkState) selectChannel() <-chan struct{} {
	return s.replaced[rand.N(watermarkShardCount)]
}

func newWatermark() *watermark {
	created := new(watermark)
	created.Store(newWatermarkState(0))
	return created
}

// advanceTo must not be called concurrently with itself or wakeWaiters.
func (w *watermark) advanceTo(value uint64) {
	if value > w.Load().value {
		w.replaceState(value)
	}
}

// wakeWaiters wakes every waiter without changing the value.
func (w *watermark) wakeWaiters() { w.replaceState(w.Load().value) }

func (w *watermark) replaceState(value uint64) {
	for _, channel := range w.Swap(newWatermarkState(value)).replaced {
		close(channel)
	}
}

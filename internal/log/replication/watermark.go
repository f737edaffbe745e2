package replication

import (
	"math/rand/v2"
	"sync/atomic"
)

// waitersPerShard is the number of a watermark's waiters that share a channel, up to maxShardCount channels.
// A select locks each of its channels before it sleeps and after it wakes.
const (
	waitersPerShard = 8
	maxShardCount   = 32
)

// watermark is an increasing value that is read and awaited without a mutex.
// One group commit wakes hundreds of requests, and an append must not queue behind them.
type watermark struct {
	atomic.Pointer[watermarkState]
}

type watermarkState struct {
	value uint64
	// replaced are closed once this state is no longer current.
	replaced    []chan struct{}
	waiterCount atomic.Int64
}

func newWatermarkState(value uint64, expectedWaiterCount int64) *watermarkState {
	shardCount := min(1+expectedWaiterCount/waitersPerShard, maxShardCount)
	state := &watermarkState{value: value, replaced: make([]chan struct{}, shardCount)}
	for index := range state.replaced {
		state.replaced[index] = make(chan struct{})
	}
	return state
}

// selectChannel returns a channel that is closed once s is no longer current.
func (s *watermarkState) selectChannel() <-chan struct{} {
	s.waiterCount.Add(1)
	return s.replaced[rand.N(len(s.replaced))]
}

func newWatermark() *watermark {
	created := new(watermark)
	created.Store(newWatermarkState(0, 0))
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
	for _, channel := range w.Swap(newWatermarkState(value, w.Load().waiterCount.Load())).replaced {
		close(channel)
	}
}

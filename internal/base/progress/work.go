package progress

import (
	"context"
	"sync"
)

// maxTransferCount bounds the memory of a workTracker.
const maxTransferCount = 4096

type (
	workKey         struct{}
	subscriptionKey struct{}
)

// workTracker is the state of one WithWorkFunc.
type workTracker struct {
	callback func()
	parent   *workTracker

	mutex sync.Mutex
	// byteCounts has the largest byteCount that RecordTransfer has received for each transferID.
	byteCounts map[string]int64
}

func findWorkTracker(ctx context.Context) *workTracker {
	tracker, _ := ctx.Value(workKey{}).(*workTracker)
	return tracker
}

// advanceTransfer reports whether byteCount exceeds every earlier one of transferID.
func (t *workTracker) advanceTransfer(transferID string, byteCount int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if byteCount <= t.byteCounts[transferID] {
		return false
	}
	if t.byteCounts == nil || len(t.byteCounts) >= maxTransferCount {
		t.byteCounts = map[string]int64{}
	}
	t.byteCounts[transferID] = byteCount
	return true
}

// WithWorkFunc returns a context whose RecordWork calls go to callback, and to the callbacks of ctx. Calls may be concurrent.
func WithWorkFunc(ctx context.Context, callback func()) context.Context {
	return context.WithValue(ctx, workKey{}, &workTracker{callback: callback, parent: findWorkTracker(ctx)})
}

// RecordWork states that a part of the work under ctx is complete. Unlike RecordStep,
// it is not called for a request that may still fail and be repeated without limit.
func RecordWork(ctx context.Context) {
	for tracker := findWorkTracker(ctx); tracker != nil; tracker = tracker.parent {
		tracker.callback()
	}
}

// RecordTransfer states that an incomplete transfer has reached byteCount. That is work only if no
// earlier attempt with the same transferID got as far, so the repetitions of a failing transfer are none.
func RecordTransfer(ctx context.Context, transferID string, byteCount int64) {
	if tracker := findWorkTracker(ctx); tracker != nil && tracker.advanceTransfer(transferID, byteCount) {
		RecordWork(ctx)
	}
}

// WithSubscription returns a context that receives the progress of its calls to other nodes.
func WithSubscription(ctx context.Context) context.Context {
	return context.WithValue(ctx, subscriptionKey{}, true)
}

// IsSubscribed reports whether ctx needs the progress of its calls to other nodes.
func IsSubscribed(ctx context.Context) bool {
	return ctx.Value(subscriptionKey{}) != nil || HasStallTimeout(ctx)
}

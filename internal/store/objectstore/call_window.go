package objectstore

import "sync"

// maxWindowSize is the size above which a callWindow stops limiting calls.
const maxWindowSize = 256

// callWindow bounds the calls of one class that may start without a retry token. Callers repeat a call that has
// timed out, so each timeout halves the window. Successes widen it again, as in the slow start of TCP: the first
// answer of an overloaded store must not release every waiting call.
type callWindow struct {
	mutex sync.Mutex
	// size is zero if the window is unlimited.
	size      int
	callCount int
}

// tryEnter counts a call if the window has room or hasToken. The caller then calls leave.
func (w *callWindow) tryEnter(hasToken bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !hasToken && w.size > 0 && w.callCount >= w.size {
		return false
	}
	w.callCount++
	return true
}

func (w *callWindow) leave() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.callCount--
}

func (w *callWindow) isLimited() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.size > 0
}

// recordTimeout leaves room for one call, so that a store which has recovered is noticed without a token.
func (w *callWindow) recordTimeout() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.size == 0 {
		w.size = min(w.callCount, maxWindowSize)
	}
	w.size = max(1, w.size/2)
}

func (w *callWindow) recordSuccess(isPrompt bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	growth := 1
	if isPrompt {
		growth = retryTokensPerUsefulAttempt
	}
	if w.size > 0 {
		w.size += growth
	}
	if w.size > maxWindowSize {
		w.size = 0
	}
}

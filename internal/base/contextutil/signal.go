package contextutil

// Signal wakes one goroutine. Notifications that arrive before it receives are coalesced.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes a notification pending. It does not block.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Reset discards the pending notification, if any.
func (s Signal) Reset() {
	select {
	case <-s:
	default:
	}
}

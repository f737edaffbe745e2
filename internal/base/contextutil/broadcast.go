package contextutil

// Broadcast is a condition variable for use in select. The caller holds its own mutex during each call.
type Broadcast struct{ channel chan struct{} }

// GetChannel returns a channel that the next NotifyAll closes.
func (b *Broadcast) GetChannel() <-chan struct{} {
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// NotifyAll wakes every receiver of an earlier GetChannel.
func (b *Broadcast) NotifyAll() {
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

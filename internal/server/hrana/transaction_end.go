package hrana

import (
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// MaxEndBytes bounds the body of a request that counts as the end of a transaction.
const MaxEndBytes = 2 << 10

// IsTransactionEnd reports whether data, a body over HTTP, does nothing but end an open transaction.
func IsTransactionEnd(data []byte, format Format) bool {
	body, err := decodeBody(data, format, new(resource.Allowance), new(timeslice.Task))
	return err == nil && body.isTransactionEnd()
}

// IsForwardedTransactionEnd is IsTransactionEnd for a result of Message.Encode.
func IsForwardedTransactionEnd(data []byte) bool {
	message, err := decodeForwardedMessage(data, new(resource.Allowance), new(timeslice.Task))
	return err == nil && message.IsTransactionEnd()
}

// IsTransactionEnd reports whether m does nothing but end an open transaction.
func (m *Message) IsTransactionEnd() bool {
	return len(m.data) <= MaxEndBytes && m.toBody().isTransactionEnd()
}

// isTransactionEnd includes the closing of the stream, which rolls back.
func (b *requestBody) isTransactionEnd() bool {
	if !(envelope{baton: b.baton}).isInTransaction() {
		return false
	}
	return b.isOnlyEnd() || len(b.requests) == 1 && (b.requests[0].kind == "close" || b.requests[0].kind == "close_stream")
}

package hrana

import (
	"math"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	maxPooledBufferBytes = 2 * chunkBytes
	// pieceBytes is how much of a value is encoded between two checks of the limits. Escapes make text
	// up to six times as long. It is a multiple of 3, so that pieces of base64 can be concatenated.
	pieceBytes = 3 << 10
	// maxUncheckedColumnBytes bounds a column's name and type that are written without a check of the limits.
	maxUncheckedColumnBytes = 256
)

// noTxid stands for the txid of a result that has read no state. Such a result has no replication_index.
const noTxid = chain.Txid(math.MaxUint64)

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// encoder builds a response in memory, because nothing may be sent before the session is confirmed.
type encoder struct {
	responseBuffer
	maxBytes int
	isCursor bool
	// message is the WebSocket message that is answered, or nil.
	message *Message
	// deferredBytes is the size of the step errors that follow the results of the current batch.
	deferredBytes int

	// memory has a charge of chargedBytes for the buffer.
	memory       *resource.Allowance
	chargedBytes int

	// The current statement's batch step, whether its want_rows is false, and why its columns are incomplete.
	step         int
	discardRows  bool
	columnsError error

	// Protobuf needs to know whether the current request is a batch, and where the lengths of the open messages go.
	isBatch       bool
	lengthOffsets []int
}

// newEncoder returns an encoder for whose first prepaidBytes memory already has a charge.
func newEncoder(maxBytes int, isCursor bool, memory *resource.Allowance, prepaidBytes int) *encoder {
	e := encoderPool.Get().(*encoder)
	*e = encoder{
		responseBuffer: responseBuffer{tail: e.tail[:0]}, maxBytes: maxBytes, isCursor: isCursor,
		memory: memory, chargedBytes: prepaidBytes, lengthOffsets: e.lengthOffsets[:0],
	}
	return e
}

func (e *encoder) release() {
	if e.truncate(0); cap(e.tail) <= maxPooledBufferBytes {
		e.memory = nil
		encoderPool.Put(e)
	}
}

// checkSpace fails if byteCount more bytes would exceed the response limit, or if their memory is refused.
func (e *encoder) checkSpace(byteCount int) error {
	if e.getLength()+e.deferredBytes+byteCount > e.maxBytes {
		return newProtocolError(codeResponseTooLarge, "the response exceeds the limit of %d bytes; select fewer rows per request", e.maxBytes)
	}
	if growth := e.chunkCapacity + len(e.tail) + e.deferredBytes + byteCount - e.chargedBytes; growth > 0 {
		if err := e.memory.Charge(int64(growth)); err != nil {
			return err
		}
		e.chargedBytes += growth
	}
	e.rotateTail(byteCount)
	return nil
}

// truncate also forgets the messages that start after length bytes.
func (e *encoder) truncate(length int) {
	e.responseBuffer.truncate(length)
	for len(e.lengthOffsets) > 0 && e.lengthOffsets[len(e.lengthOffsets)-1] >= length {
		e.lengthOffsets = e.lengthOffsets[:len(e.lengthOffsets)-1]
	}
}

// wireEncoder writes the parts of a response to an encoder, in one Encoding.
type wireEncoder interface {
	// RowWriter and writeResult write a statement's result or, for a cursor, its entries.
	engine.RowWriter
	writeResult(result engine.Result, duration time.Duration)

	beginPipeline()
	// writeBaton completes an HTTP body. baton is "" for a closed stream.
	writeBaton(baton string)

	// Each request has either a response, with the writes for its kind in between, or a failure.
	beginResponse(kind string)
	endResponse()
	writeFailure(err error)

	// writeMissingResult stands for a batch step that failed or was skipped.
	writeMissingResult()
	// encodeStepError returns a cursor entry, or else an element for endBatch.
	encodeStepError(index int, err error) []byte
	endBatch(stepErrors [][]byte, txid chain.Txid)
	writeAutocommit(isAutocommit bool)
	writeDescription(description engine.Description)

	// writeHello writes a whole WebSocket message.
	writeHello(err error)
	// writeEntries answers fetch_cursor with the first of a cursor's entries.
	writeEntries(entries []byte, maxCount uint32) (rest []byte)
}

func (e *encoder) selectEncoding(encoding Encoding) wireEncoder {
	if encoding == Protobuf {
		return protobufEncoder{e}
	}
	return jsonEncoder{e}
}

package hrana

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// A refused request has no memory allowance, so these bound what its answer uses.
const (
	maxDecodedRefusalBytes = 64 << 10
	// Beyond maxRefusedResultCount the response lacks results, which makes a driver discard the stream.
	maxRefusedResultCount = 4096
)

var prefixBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// FailedBody is what a node has learned of a body over HTTP that failed as a whole.
type FailedBody struct {
	envelope
	format Format
	// isWhole is set if the body was read to its end, and isScanned if it is also well-formed and continues a transaction.
	isWhole, isScanned bool
	// end is the decoded body if that is only a COMMIT or ROLLBACK, and otherwise nil.
	end *requestBody
}

// endDetector records whether its source has ended without an error.
type endDetector struct {
	source   io.Reader
	hasEnded bool
}

func (d *endDetector) Read(buffer []byte) (int, error) {
	byteCount, err := d.source.Read(buffer)
	d.hasEnded = errors.Is(err, io.EOF)
	return byteCount, err
}

// ReadFailedBody reads no more than it needs. If the body is incomplete, reader must keep returning an error other than io.EOF.
func ReadFailedBody(reader io.Reader, format Format) FailedBody {
	source, body := &endDetector{source: reader}, FailedBody{format: format}
	buffer := prefixBuffers.Get().(*bytes.Buffer)
	defer prefixBuffers.Put(buffer)
	buffer.Reset()
	_, _ = buffer.ReadFrom(io.LimitReader(source, maxDecodedRefusalBytes+1)) // The scan meets the error again.
	prefix := buffer.Bytes()
	body.envelope, body.isScanned = scanEnvelope(io.MultiReader(bytes.NewReader(prefix), source), format)
	if body.isWhole = source.hasEnded; body.isScanned && len(prefix) <= maxDecodedRefusalBytes {
		decoded, err := decodeBody(bytes.Clone(prefix), format, new(resource.Allowance), new(timeslice.Task))
		if err == nil && decoded.isOnlyEnd() {
			body.end = &decoded
		}
	}
	return body
}

// GetFailure returns the entry for the FailureLog, or the zero Failure if b cannot belong to a transaction.
func (b FailedBody) GetFailure(delivery Delivery) Failure {
	switch baton, _ := cutRefusalMark(b.baton); {
	case b.hasBaton && b.isInTransaction():
		return NewFailure(FailureKey{Baton: xxh3.HashString(baton)})
	case b.hasBaton || b.isWhole:
		return Failure{}
	case b.hasStatements: // Drivers send the baton first, and some omit it for a new stream.
		return NewFailure(FailureKey{Connection: delivery.Connection, Client: delivery.Client})
	}
	return NewFailure(FailureKey{Client: delivery.Client})
}

// IsScanned reports whether b is whole, well-formed and continues a transaction. Otherwise its client may read no response.
func (b FailedBody) IsScanned() bool { return b.isScanned }

// WriteMarkedRefusal answers b, which failed with refusal, if it continues a transaction.
// Only a response with results can give the client a marked baton.
func (b FailedBody) WriteMarkedRefusal(writer http.ResponseWriter, refusal error) (isWritten bool) {
	baton, previous := cutRefusalMark(b.baton)
	// After markEnded, b may have a BEGIN. Only an HTTP error stops a driver from sending the statements that it has queued behind that.
	if !b.hasBaton || !b.isInTransaction() || previous == markEnded && b.end == nil {
		return false
	}
	output := newEncoder(0, b.format.IsCursor, nil, 0)
	defer output.release()
	wire := output.selectEncoding(b.format.Encoding)
	if b.format.IsCursor {
		output.tail = append(output.tail, wire.encodeStepError(0, refusal)...)
	} else {
		wire.beginPipeline()
		for index := range min(b.requestCount, maxRefusedResultCount) {
			if b.end == nil || index >= len(b.end.requests) || b.end.requests[index].kind != "get_autocommit" {
				wire.writeFailure(refusal)
				continue
			}
			// The next statement runs in autocommit mode. After a failure, a driver would keep its previous answer.
			wire.beginResponse("get_autocommit")
			wire.writeAutocommit(true)
			wire.endResponse()
		}
	}
	wire.writeBaton(baton + string(previous.addRefusal(b.end != nil)))
	writeResponse(writer, http.StatusOK, b.format.Encoding, &output.responseBuffer)
	return true
}

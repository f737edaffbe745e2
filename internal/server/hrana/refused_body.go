package hrana

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"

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

// endKeywords matches each JSON body that can contain the end of a transaction, whether or not it can be decoded.
var endKeywords = regexp.MustCompile(`(?i)commit|rollback|release|end\b|sql_id`)

// FailedBody is what a node has learned of a body over HTTP that failed as a whole.
type FailedBody struct {
	envelope
	format Format
	// isWhole is set if the body was read to its end, and isScanned if it is also well-formed and continues a transaction.
	isWhole, isScanned bool
	end                refusedEnd
	requests           []streamRequest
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
	prefix, _ := io.ReadAll(io.LimitReader(source, maxDecodedRefusalBytes+1)) // The scan meets the error again.
	body.envelope, body.isScanned = scanEnvelope(io.MultiReader(bytes.NewReader(prefix), source), format)
	if body.isWhole = source.hasEnded; body.isScanned {
		body.end, body.requests = classifyRefusedBody(prefix, format)
	}
	if body.end.refused == boundaryUnknown {
		body.end.digest = body.digest
	}
	return body
}

// GetFailure returns the entry for the FailureLog, or the zero Failure if b cannot have ended a transaction.
func (b FailedBody) GetFailure(delivery Delivery) Failure {
	baton, _ := cutRefusedEnd(b.baton)
	switch key := (FailureKey{Baton: xxh3.HashString(baton)}); {
	case b.isScanned:
		return b.end.toFailure(key)
	case b.hasBaton && b.isInTransaction():
		return NewUnreadFailure(key)
	case b.hasBaton || b.isWhole:
		return Failure{}
	case b.hasStatements: // Drivers send the baton first, and some omit it for a new stream.
		return NewUnreadFailure(FailureKey{Connection: delivery.Connection, Client: delivery.Client})
	}
	return NewUnreadFailure(FailureKey{Client: delivery.Client})
}

// WriteRefusedEnd answers b, which failed with refusal, if it may have ended an open transaction.
// Only a response with results can give the client a marked baton.
func (b FailedBody) WriteRefusedEnd(writer http.ResponseWriter, refusal error) (isWritten bool) {
	baton, previous := cutRefusedEnd(b.baton)
	marked, format := previous.merge(b.end), b.format
	if marked == previous {
		return false
	}
	output := newEncoder(0, format.IsCursor, nil, 0)
	defer output.release()
	wire := output.selectEncoding(format.Encoding)
	if format.IsCursor {
		output.tail = append(output.tail, wire.encodeStepError(0, refusal)...)
	} else {
		wire.beginPipeline()
		for index := range min(b.requestCount, maxRefusedResultCount) {
			if marked.refused != boundaryRollback || index >= len(b.requests) || b.requests[index].kind != "get_autocommit" {
				wire.writeFailure(refusal)
				continue
			}
			// The next statement runs in autocommit mode. After a failure, a driver would keep its previous answer.
			wire.beginResponse(b.requests[index].kind)
			wire.writeAutocommit(true)
			wire.endResponse()
		}
	}
	wire.writeBaton(marked.markBaton(baton))
	writeResponse(writer, http.StatusOK, format.Encoding, &output.responseBuffer)
	return true
}

// classifyRefusedBody returns the state after the refusal of the body that starts with prefix, and its requests if their effect is known.
func classifyRefusedBody(prefix []byte, format Format) (refusedEnd, []streamRequest) {
	if len(prefix) > maxDecodedRefusalBytes {
		return refusedEnd{refused: boundaryUnknown}, nil
	}
	body, err := decodeBody(prefix, format, new(resource.Allowance), new(timeslice.Task))
	if err != nil && format.Encoding == JSON && !endKeywords.Match(prefix) {
		return refusedEnd{}, nil
	} else if err != nil {
		return unreadEnd, nil
	}
	// The Rust driver sends a close with its COMMIT or ROLLBACK, and keeps its baton if that request is refused.
	isClosing := slices.ContainsFunc(body.requests, func(request streamRequest) bool { return request.kind == "close" })
	found := body.findBoundaries()
	if !found.last.isEnd() && (found.hasUnknownText || isClosing) {
		return refusedEnd{refused: boundaryUnknown}, nil
	}
	return found.getRepeatableEnd(), body.requests
}

package hrana

import (
	"bytes"
	"io"
	"net/http"
	"slices"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// A refused request has no memory allowance, so these bound what its answer uses.
const (
	maxDecodedRefusalBytes = 64 << 10
	// Beyond maxRefusedResultCount the response lacks results, which makes a driver discard the stream.
	maxRefusedResultCount = 4096
)

// WriteRefusedEnd answers the body in reader, which failed as a whole with refusal, if it may have ended an open
// transaction. Only a response with results can give the client a marked baton. It reads no more than it needs.
func WriteRefusedEnd(writer http.ResponseWriter, reader io.Reader, format Format, refusal error) (isWritten bool) {
	prefix, err := io.ReadAll(io.LimitReader(reader, maxDecodedRefusalBytes+1))
	if err != nil {
		return false
	}
	scanned, isValid := scanEnvelope(io.MultiReader(bytes.NewReader(prefix), reader), format)
	if !isValid {
		return false
	}
	baton, previous := cutRefusedEnd(scanned.baton)
	marked := previous
	if marked.recordFailure(classifyRefusedBody(prefix, format)); marked == previous {
		return false
	}
	if marked.refused == boundaryUnknown {
		marked.digest = scanned.digest
	}
	output := newEncoder(0, format.IsCursor, nil, 0)
	defer output.release()
	wire := output.selectEncoding(format.Encoding)
	if format.IsCursor {
		output.tail = append(output.tail, wire.encodeStepError(0, refusal)...)
	} else {
		wire.beginPipeline()
		for range min(scanned.requestCount, maxRefusedResultCount) {
			wire.writeFailure(refusal)
		}
	}
	wire.writeBaton(marked.markBaton(baton))
	writeResponse(writer, http.StatusOK, format.Encoding, &output.responseBuffer)
	return true
}

// classifyRefusedBody returns the last boundary of the body that starts with prefix.
func classifyRefusedBody(prefix []byte, format Format) boundary {
	if len(prefix) > maxDecodedRefusalBytes {
		return boundaryUnknown
	}
	body, err := decodeBody(prefix, format, new(resource.Allowance), new(timeslice.Task))
	if err != nil {
		return boundaryNone
	}
	// The Rust driver sends a close with its COMMIT or ROLLBACK, and keeps its baton if that request is refused.
	isClosing := slices.ContainsFunc(body.requests, func(request streamRequest) bool { return request.kind == "close" })
	found := body.findBoundaries()
	if !found.last.isEnd() && (found.hasUnknownText || isClosing) {
		return boundaryUnknown
	}
	return found.getRefusedBoundary()
}

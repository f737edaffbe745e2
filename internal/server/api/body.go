package api

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/hrana"
)

const (
	// smallBodyBytes is the limit of an admin call's JSON.
	smallBodyBytes = 64 << 10
	// manifestBodyBytes is that limit if the JSON may include a manifest, which stays near 1 MB.
	manifestBodyBytes = 8 << 20
	// initialBodyBytes bounds the first buffer of a SQL request's body.
	initialBodyBytes = 16 << 10
	// bodyPieceBytes is the size above which a SQL request is copied and decoded under the scheduler.
	bodyPieceBytes = 256 << 10
	// transferTimeout ends a request whose body or response makes no progress.
	transferTimeout = time.Minute
)

// bodyReader reads a request body of bounded size, with a timeout on each read.
// After its first error, io.EOF included, it no longer uses the request.
type bodyReader struct {
	call      *call
	limit     int64
	byteCount int64
	err       error
	// deadline, if not zero, replaces the timeout on each read.
	deadline time.Time
	// ended, if not nil, is closed at that first error.
	ended chan struct{}
}

// bodyError marks a fault of the client's body, as opposed to the connection to a peer.
type bodyError struct{ error }

func (e bodyError) Unwrap() error { return e.error }

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.call.isImport() {
		r.call.isBodyConsumed.Store(true)
	}
	controller := http.NewResponseController(r.call.writer.ResponseWriter)
	_ = controller.SetReadDeadline(cmp.Or(r.deadline, time.Now().Add(transferTimeout))) // Fails only without a connection.
	if r.call.isUploadInterrupted.Load() {
		r.call.interruptUpload() // The new deadline has replaced that of the interruption.
	}
	byteCount, err := r.call.request.Body.Read(buffer)
	_ = controller.SetReadDeadline(time.Time{})
	r.byteCount += int64(byteCount)
	switch {
	case r.byteCount > r.limit:
		err = bodyError{newTooLargeError(r.limit)}
	case err != nil && !errors.Is(err, io.EOF):
		err = bodyError{failure.Errorf(failure.InvalidRequest, "read the request body after %d bytes: %s", r.byteCount, err.Error())}
	}
	if r.err = err; err != nil && r.ended != nil {
		close(r.ended)
	}
	return byteCount, err
}

// interruptUpload fails the current read of the body, and the later ones.
func (c *call) interruptUpload() {
	c.isUploadInterrupted.Store(true)
	_ = http.NewResponseController(c.writer.ResponseWriter).SetReadDeadline(time.Now()) // Fails only without a connection.
}

func newTooLargeError(limit int64) error {
	return failure.Errorf(failure.TooLarge, "the request body exceeds this call's limit of %d bytes", limit)
}

// bufferBody reads the body into c.body, so that the request can be routed more than once.
func (h *Handler) bufferBody(c *call) error {
	if c.request.ContentLength == 0 || c.isImport() {
		return nil
	}
	if c.identity.Admin || c.fromPeer {
		return h.readBody(c)
	}
	stopWatching := h.watchUpload(c)
	err := h.readBody(c)
	if refusal := stopWatching(); refusal != nil {
		c.writer.Header().Set("Connection", "close") // Otherwise the server would wait for the rest of the body.
		return refusal
	}
	return err
}

func (h *Handler) readBody(c *call) (err error) {
	if c.endpoint.body == hranaBody {
		return h.bufferSQLBody(c)
	}
	reader := &bodyReader{call: c, limit: smallBodyBytes}
	if c.endpoint.body == manifestBody {
		reader.limit = manifestBodyBytes
	}
	c.body, err = io.ReadAll(reader)
	if bytes.HasPrefix(c.body, []byte(chain.SQLiteMagic)) {
		return failure.Errorf(failure.InvalidRequest, "the body is a SQLite file; import it with PUT and Content-Type: %s", adminapi.SQLiteMediaType)
	}
	if c.endpoint.body != jsonBody && string(bytes.TrimSpace(c.body)) == "null" {
		c.body = nil // Some clients encode an absent body as null.
	}
	if err == nil && c.endpoint.body == noBody {
		return c.decodeBody(&struct{}{})
	}
	return err
}

func (h *Handler) bufferSQLBody(c *call) error {
	limit, length := h.options.Config.MaxRequestBytes, c.request.ContentLength
	if c.fromPeer && c.endpoint.sqlFormat == nil {
		limit += hrana.MaxForwardingBytes
	}
	if length > limit {
		return newTooLargeError(limit)
	}
	if length < 0 {
		length = limit
	}
	// One more byte lets a read report the end of the body, or that it is too long.
	reader, maxCapacity := &bodyReader{call: c, limit: limit}, int(length)+1
	for reader.err == nil && len(c.body) < bodyPieceBytes {
		if err := c.growBody(1, maxCapacity); err != nil {
			return err
		}
		byteCount, _ := reader.Read(c.body[len(c.body):cap(c.body)])
		c.body = c.body[:len(c.body)+byteCount]
	}
	if reader.err == nil {
		c.decoding.Start(c.getContext(), h.limits.getCPUShare(c.getScope()))
		c.decoding.MarkLong()
		if err := c.readLargeBody(reader, maxCapacity); err != nil {
			return err
		}
	}
	if c.hasWholeBody = errors.Is(reader.err, io.EOF); c.hasWholeBody {
		return nil
	}
	c.hasBodyFailed = true
	return reader.err
}

// readLargeBody reads the rest of the body. Touching new memory costs more than
// reading the socket, so each piece is received first and then copied in a CPU slot.
func (c *call) readLargeBody(reader *bodyReader, maxCapacity int) error {
	if err := c.memory.Charge(bodyPieceBytes); err != nil {
		return err
	}
	piece := make([]byte, bodyPieceBytes)
	for reader.err == nil {
		byteCount, _ := io.ReadFull(reader, piece[:min(len(piece), maxCapacity-len(c.body))]) // reader keeps its error.
		c.decoding.Poll()
		if err := c.growBody(byteCount, maxCapacity); err != nil {
			c.refusedPiece = piece[:byteCount]
			return err
		}
		c.body = append(c.body, piece[:byteCount]...)
		c.decoding.Release()
	}
	return nil
}

// growBody makes room for byteCount more bytes. The buffer follows what has arrived, so that a stalled upload holds little.
func (c *call) growBody(byteCount, maxCapacity int) error {
	if len(c.body)+byteCount <= cap(c.body) {
		return nil
	}
	capacity := min(max(2*cap(c.body), initialBodyBytes), maxCapacity)
	if capacity > maxCapacity/4*3 {
		capacity = maxCapacity // A body of exactly the limit would otherwise be copied for its last byte.
	}
	if err := c.memory.Charge(int64(capacity - cap(c.body))); err != nil {
		return err
	}
	grown := make([]byte, 0, capacity)
	for piece := range slices.Chunk(c.body, bodyPieceBytes) {
		c.decoding.Poll()
		grown = append(grown, piece...)
	}
	c.body = grown
	return nil
}

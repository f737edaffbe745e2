package gateway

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
	call      *Call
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
	if r.call.IsImport() {
		r.call.isBodyConsumed.Store(true)
	}
	controller := http.NewResponseController(r.call.Writer.ResponseWriter)
	_ = controller.SetReadDeadline(cmp.Or(r.deadline, time.Now().Add(transferTimeout))) // Fails only without a connection.
	if r.call.isUploadInterrupted.Load() {
		r.call.interruptUpload() // The new deadline has replaced that of the interruption.
	}
	byteCount, err := r.call.Request.Body.Read(buffer)
	_ = controller.SetReadDeadline(time.Time{})
	r.byteCount += int64(byteCount)
	switch {
	case r.byteCount > r.limit:
		err = bodyError{NewTooLargeError(r.limit)}
	case err != nil && !errors.Is(err, io.EOF):
		err = bodyError{failure.Errorf(failure.InvalidRequest, "read the request body after %d bytes: %s", r.byteCount, err.Error())}
	}
	if r.err = err; err != nil && r.ended != nil {
		close(r.ended)
	}
	return byteCount, err
}

// interruptUpload fails the current read of the body, and the later ones.
func (c *Call) interruptUpload() {
	c.isUploadInterrupted.Store(true)
	_ = http.NewResponseController(c.Writer.ResponseWriter).SetReadDeadline(time.Now()) // Fails only without a connection.
}

// NewTooLargeError returns the refusal of a body of more than limit bytes.
func NewTooLargeError(limit int64) error {
	return failure.Errorf(failure.TooLarge, "the request body exceeds this call's limit of %d bytes", limit)
}

// bufferBody reads the body into c.Body, so that the request can be routed more than once.
func (g *Gateway) bufferBody(c *Call) error {
	if c.Request.ContentLength == 0 || c.IsImport() || c.bodyState == bodyRead {
		return nil
	}
	if c.Identity.Admin || c.Identity.IsAgent() || c.FromPeer {
		return g.readBody(c)
	}
	stopWatching := g.watchUpload(c)
	err := g.readBody(c)
	if refusal := stopWatching(); refusal != nil {
		c.Writer.Header().Set("Connection", "close") // Otherwise the server would wait for the rest of the body.
		return refusal
	}
	return err
}

func (g *Gateway) readBody(c *Call) (err error) {
	if c.Endpoint.isSQL() {
		return g.bufferSQLBody(c)
	} else if c.Endpoint.Body == SourceBody {
		return g.bufferSourceBody(c)
	}
	reader := &bodyReader{call: c, limit: smallBodyBytes}
	if c.Endpoint.Body == ManifestBody {
		reader.limit = manifestBodyBytes
	}
	c.Body, err = io.ReadAll(reader)
	if bytes.HasPrefix(c.Body, []byte(chain.SQLiteMagic)) {
		return failure.Errorf(failure.InvalidRequest, "the body is a SQLite file; import it with PUT and Content-Type: %s", adminapi.SQLiteMediaType)
	}
	if c.Endpoint.Body != JSONBody && string(bytes.TrimSpace(c.Body)) == "null" {
		c.Body = nil // Some clients encode an absent body as null.
	}
	if err == nil && c.Endpoint.Body == NoBody {
		return c.DecodeBody(&struct{}{})
	}
	return err
}

func (g *Gateway) bufferSQLBody(c *Call) error {
	limit, length := g.Config.MaxRequestBytes, c.Request.ContentLength
	if c.FromPeer && c.Endpoint.Body == SQLMessageBody {
		limit += hrana.MaxForwardingBytes
	}
	if length > limit {
		return NewTooLargeError(limit)
	}
	if length < 0 {
		length = limit
	}
	// One more byte lets a read report the end of the body, or that it is too long.
	reader, maxCapacity := &bodyReader{call: c, limit: limit}, int(length)+1
	for reader.err == nil && len(c.Body) < bodyPieceBytes {
		if err := c.growBody(1, maxCapacity); err != nil {
			return err
		}
		byteCount, _ := reader.Read(c.Body[len(c.Body):cap(c.Body)])
		c.Body = c.Body[:len(c.Body)+byteCount]
	}
	if reader.err == nil {
		c.Decoding.Start(c.GetContext(), g.Limits.getCPUShare(c.GetScope()))
		c.Decoding.MarkLong()
		if err := c.readLargeBody(reader, maxCapacity); err != nil {
			return err
		}
	}
	if errors.Is(reader.err, io.EOF) {
		c.bodyState = bodyRead
		return nil
	}
	c.bodyState = bodyFailed
	return reader.err
}

// readLargeBody reads the rest of the body. Touching new memory costs more than
// reading the socket, so each piece is received first and then copied in a CPU slot.
func (c *Call) readLargeBody(reader *bodyReader, maxCapacity int) error {
	if err := c.Memory.Charge(bodyPieceBytes); err != nil {
		return err
	}
	piece := make([]byte, bodyPieceBytes)
	for reader.err == nil {
		byteCount, _ := io.ReadFull(reader, piece[:min(len(piece), maxCapacity-len(c.Body))]) // reader keeps its error.
		c.Decoding.Poll()
		if err := c.growBody(byteCount, maxCapacity); err != nil {
			c.refusedPiece = piece[:byteCount]
			return err
		}
		c.Body = append(c.Body, piece[:byteCount]...)
		c.Decoding.Release()
	}
	return nil
}

// growBody makes room for byteCount more bytes. The buffer follows what has arrived, so that a stalled upload holds little.
func (c *Call) growBody(byteCount, maxCapacity int) error {
	if len(c.Body)+byteCount <= cap(c.Body) {
		return nil
	}
	capacity := min(max(2*cap(c.Body), initialBodyBytes), maxCapacity)
	if capacity > maxCapacity/4*3 {
		capacity = maxCapacity // A body of exactly the limit would otherwise be copied for its last byte.
	}
	if err := c.Memory.Charge(int64(capacity - cap(c.Body))); err != nil {
		return err
	}
	grown := make([]byte, 0, capacity)
	for piece := range slices.Chunk(c.Body, bodyPieceBytes) {
		c.Decoding.Poll()
		grown = append(grown, piece...)
	}
	c.Body = grown
	return nil
}

// OpenImport returns the body of an import, and a channel that is closed once reading it has ended.
func (g *Gateway) OpenImport(c *Call) (input io.Reader, ended <-chan struct{}) {
	reader := &bodyReader{call: c, limit: g.Config.MaxImportBytes, ended: make(chan struct{})}
	return reader, reader.ended
}

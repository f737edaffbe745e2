package gateway

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/timeslice"
)

// Any client can cause a refusal that is not temporary, so these bound the search for its baton.
const (
	MaxInspectedBodyBytes = 16 << 10
	bodyInspectionTimeout = time.Second
)

// TakeRefusedBody returns the whole body of a failed SQL request, and the part of it that c has not read.
// The call has released the memory of the buffered parts, so the caller reads them without waiting.
func (g *Gateway) TakeRefusedBody(c *Call, isTemporary bool) (whole, rest io.Reader) {
	rest = g.openRemainingBody(c, isTemporary)
	whole = io.MultiReader(bytes.NewReader(c.Body), bytes.NewReader(c.refusedPiece), rest)
	c.Body, c.refusedPiece = nil, nil
	return whole, rest
}

// openRemainingBody returns the part of the body that c has not read.
func (g *Gateway) openRemainingBody(c *Call, isTemporary bool) io.Reader {
	// The client may be waiting for permission to send the body.
	isWithheld := len(c.Body) == 0 && c.Request.Header.Get("Expect") != ""
	switch {
	case c.bodyState == bodyRead || c.bodyState == bodyDelivered:
		return http.NoBody
	case c.bodyState == bodyFailed || isWithheld:
		return &bodyReader{err: io.ErrUnexpectedEOF}
	case !isTemporary:
		return &bodyReader{call: c, limit: MaxInspectedBodyBytes, deadline: time.Now().Add(bodyInspectionTimeout)}
	}
	source := &bodyReader{call: c, limit: g.Config.MaxRequestBytes, byteCount: int64(len(c.Body) + len(c.refusedPiece))}
	return &pacedReader{source: source, share: g.Limits.getCPUShare(c.GetScope())}
}

// pacedReader waits for its tenant's turn after each piece of a refused body.
type pacedReader struct {
	source     *bodyReader
	share      *timeslice.Group
	pieceBytes int
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.pieceBytes >= bodyPieceBytes {
		r.pieceBytes = 0
		decoding := &r.source.call.Decoding
		decoding.Start(r.source.call.GetContext(), r.share)
		decoding.MarkLong()
		decoding.Poll()
		decoding.Finish()
	}
	byteCount, err := r.source.Read(buffer)
	r.pieceBytes += byteCount
	return byteCount, err
}

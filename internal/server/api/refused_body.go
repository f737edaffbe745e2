package api

import (
	"bytes"
	"io"
	"net/http"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// answerRefusedBody follows a call that failed with err. If that is a SQL request whose baton
// may have stayed valid, it reads the rest of the body, and hrana.WriteRefusedEnd may answer it.
func (h *Handler) answerRefusedBody(c *call, err error) (isAnswered bool) {
	code := failure.CodeOf(err)
	isUndelivered := !c.hasReachedSQLServer && (code == failure.Unavailable || code == failure.OutcomeUnknown)
	if c.endpoint.body != hranaBody || c.writer.statusCode != 0 || code != failure.RateLimited && !isUndelivered {
		return false
	}
	if !c.hasWholeBody && len(c.body) == 0 && c.request.Header.Get("Expect") != "" {
		return false // The client may be waiting for permission to send the body.
	}
	var rest io.Reader = http.NoBody
	if !c.hasWholeBody {
		source := &bodyReader{call: c, limit: h.options.Config.MaxRequestBytes, byteCount: int64(len(c.body) + len(c.refusedPiece))}
		rest = &pacedReader{source: source, share: h.limits.getCPUShare(c.getScope())}
	}
	// The call has released the memory of the buffered parts, so they are read without waiting, and dropped.
	whole := io.MultiReader(bytes.NewReader(c.body), bytes.NewReader(c.refusedPiece), rest)
	c.body, c.refusedPiece = nil, nil
	if c.endpoint.sqlFormat != nil && hrana.WriteRefusedEnd(&c.writer, whole, *c.endpoint.sqlFormat, err) {
		return true
	}
	// Closing the connection with unread data would reset it, and the client could not tell that the request had no effect.
	_, _ = io.Copy(io.Discard, rest) // The refusal is the answer, whatever else is wrong with the body.
	return false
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
		decoding := &r.source.call.decoding
		decoding.Start(r.source.call.getContext(), r.share)
		decoding.MarkLong()
		decoding.Poll()
		decoding.Finish()
	}
	byteCount, err := r.source.Read(buffer)
	r.pieceBytes += byteCount
	return byteCount, err
}

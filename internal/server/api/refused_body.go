package api

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// Any client can cause a refusal that is not temporary, so these bound the search for its baton.
const (
	maxInspectedBodyBytes = 16 << 10
	bodyInspectionTimeout = time.Second
)

// answerRefusedBody follows a call that failed with err. If that is a SQL request whose baton may have stayed valid,
// it logs the failure. After a temporary refusal it reads the rest of the body, and may answer with a marked baton.
// So it may after any refusal that it cannot report to the owner.
func (h *Handler) answerRefusedBody(c *call, err error) (isAnswered bool) {
	code := failure.CodeOf(err)
	if c.endpoint.body != hranaBody || code == failure.NotOwner {
		return false
	}
	isUndelivered := !c.hasReachedSQLServer && (code == failure.Unavailable || code == failure.OutcomeUnknown)
	isTemporary := c.writer.statusCode == 0 && (code == failure.RateLimited || isUndelivered)
	rest := h.openRemainingBody(c, isTemporary)
	// The call has released the memory of the buffered parts, so they are read without waiting, and dropped.
	whole := io.MultiReader(bytes.NewReader(c.body), bytes.NewReader(c.refusedPiece), rest)
	c.body, c.refusedPiece = nil, nil
	if c.endpoint.sqlFormat != nil {
		body := hrana.ReadFailedBody(whole, *c.endpoint.sqlFormat)
		delivery := h.beginDelivery(c)
		failed := body.GetFailure(delivery)
		// A peer has the whole body, and logs the failure itself if it could not send the baton.
		mayAbort := failed != hrana.Failure{} && (!c.fromPeer || failed.Key.Baton != 0)
		sender, isSigned := h.sqlServer.VerifySender(body, c.tenantName)
		if !isSigned {
			sender = delivery.Sender
		}
		if mayAbort {
			failed.Sender = sender
			h.sqlServer.Failures.Record(failed)
		}
		isAnswered = isTemporary && body.IsScanned() && c.getContext().Err() == nil && body.WriteMarkedRefusal(&c.writer, err)
		if mayAbort && !isAnswered && !c.fromPeer && !c.hasReachedSQLServer {
			if !isSigned {
				h.reportFailure(c, failed, err)
			} else if !h.reportSignedFailure(c.tenantName, failed) && c.writer.statusCode == 0 {
				isAnswered = body.WriteMarkedRefusal(&c.writer, c.hideUnknownName(err))
			}
		}
	}
	if isTemporary && !isAnswered {
		// Closing the connection with unread data would reset it, and the client could not tell that the request had no effect.
		_, _ = io.Copy(io.Discard, rest) // The refusal is the answer, whatever else is wrong with the body.
	}
	return isAnswered
}

// openRemainingBody returns the part of the body that c has not read.
func (h *Handler) openRemainingBody(c *call, isTemporary bool) io.Reader {
	// The client may be waiting for permission to send the body.
	isWithheld := len(c.body) == 0 && c.request.Header.Get("Expect") != ""
	switch {
	case c.hasWholeBody:
		return http.NoBody
	case c.hasBodyFailed || isWithheld:
		return &bodyReader{err: io.ErrUnexpectedEOF}
	case !isTemporary:
		return &bodyReader{call: c, limit: maxInspectedBodyBytes, deadline: time.Now().Add(bodyInspectionTimeout)}
	}
	source := &bodyReader{call: c, limit: h.options.Config.MaxRequestBytes, byteCount: int64(len(c.body) + len(c.refusedPiece))}
	return &pacedReader{source: source, share: h.limits.getCPUShare(c.getScope())}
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

package sqlapi

import (
	"io"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// answerRefusedBody follows a call that failed with err. If that is a SQL request whose baton may have stayed valid,
// it logs the failure. After a temporary refusal it reads the rest of the body, and may answer with a marked baton.
// So it may after any refusal that it cannot report to the owner. format is nil for the message of a WebSocket.
func (h *Handler) answerRefusedBody(c *gateway.Call, format *hrana.Format, err error) (isAnswered bool) {
	code := failure.CodeOf(err)
	if code == failure.NotOwner {
		return false
	}
	isUndelivered := !c.IsBodyDelivered() && (code == failure.Unavailable || code == failure.OutcomeUnknown)
	isTemporary := c.Writer.StatusCode == 0 && (code == failure.RateLimited || isUndelivered)
	whole, rest := h.gateway.TakeRefusedBody(c, isTemporary)
	if format != nil {
		body := hrana.ReadFailedBody(whole, *format)
		delivery := h.beginDelivery(c)
		failed := body.GetFailure(delivery)
		// A peer has the whole body, and logs the failure itself if it could not send the baton.
		mayAbort := failed != hrana.Failure{} && (!c.FromPeer || failed.Key.Baton != 0)
		sender, isSigned := h.sqlServer.VerifySender(body, c.TenantName)
		if !isSigned {
			sender = delivery.Sender
		}
		if mayAbort {
			failed.Sender = sender
			h.sqlServer.Failures.Record(failed)
		}
		isAnswered = isTemporary && body.IsScanned() && c.GetContext().Err() == nil && body.WriteMarkedRefusal(&c.Writer, err)
		if mayAbort && !isAnswered && !c.FromPeer && !c.IsBodyDelivered() {
			if !isSigned {
				h.reportFailure(c, failed, err)
			} else if !h.reportSignedFailure(c.TenantName, failed) && c.Writer.StatusCode == 0 {
				isAnswered = body.WriteMarkedRefusal(&c.Writer, c.HideUnknownName(err))
			}
		}
	}
	if isTemporary && !isAnswered {
		// Closing the connection with unread data would reset it, and the client could not tell that the request had no effect.
		_, _ = io.Copy(io.Discard, rest) // The refusal is the answer, whatever else is wrong with the body.
	}
	return isAnswered
}

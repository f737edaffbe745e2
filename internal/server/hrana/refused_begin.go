package hrana

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// After a failed BEGIN, the next write may belong to the transaction, as from a driver that queues statements and ignores
// their results, or to no transaction, as from a pool. Nothing tells them apart. So a BEGIN that the service refuses, as
// SQLite never would, is answered as a success: it begins an aborted transaction, whose first statement gets the refusal.
// Over HTTP, a refusal that is an HTTP error needs none of this, because it ends the stream.

// deferredCodes are the codes of the refusals that a BEGIN passes on to the next statement.
var deferredCodes = []failure.Code{
	failure.RateLimited, failure.Unavailable, failure.BacklogFull, failure.QuotaExceeded, failure.OutcomeUnknown,
}

// canDeferRefusal reports whether request is only a BEGIN, and the next statement can report its error err instead.
func (r *streamRequest) canDeferRefusal(err error) bool {
	return slices.Contains(deferredCodes, failure.Code(getErrorCode(err))) && engine.IsTransactionBegin(r.getPlainSQL())
}

// getPlainSQL returns the text of an execute without arguments or of a sequence, and otherwise "".
func (r *streamRequest) getPlainSQL() string {
	if r.kind != "execute" && r.kind != "sequence" || len(r.statement.Arguments)+len(r.statement.NamedArguments) > 0 {
		return ""
	}
	return r.statement.sql.text
}

// writeEmptyResult writes what follows beginResponse for an execute or sequence without any effect.
func (r *streamRequest) writeEmptyResult(wire wireEncoder) {
	if r.kind == "execute" {
		_ = wire.WriteColumns(nil) // Only a column can exceed a limit.
		wire.writeResult(engine.Result{Txid: noTxid}, 0)
	}
}

// deferRefusal follows a request of body that failed with err on the owner. If it returns true, it has written a result.
func (h *requestHandler) deferRefusal(body *requestBody, request *streamRequest, err error) (isDeferred bool) {
	// Without a baton the request fails as a whole. With further statements, those fail in the same response.
	if body.baton == "" || !request.canDeferRefusal(err) || body.countStatements() > 1 {
		return false
	}
	if isDeferred = h.stream.session.BeginAbortedTransaction(err); isDeferred {
		request.writeEmptyResult(h.wire)
	} else {
		kind, _ := inspectBaton(body.baton)
		h.hasLostBegin = kind == streamPortable
	}
	return isDeferred
}

func (b *requestBody) countStatements() (count int) {
	for range b.iterateStatements {
		count++
	}
	return count
}

// refusedBegin is a transaction of a socket's stream whose BEGIN has not reached a session. The zero value is none.
type refusedBegin struct {
	refusal    error
	isReported bool
}

// runRequest runs message, and returns the body of its response.
func (s *socketStream) runRequest(message *Message) ([]byte, error) {
	if s.refusedBegin.refusal != nil {
		return s.runAfterRefusedBegin(message)
	}
	body, err := s.runSQL(message)
	// After markEnded, the session may still have the former transaction.
	if err == nil || s.isInTransaction() && s.mark != markEnded || !message.request.canDeferRefusal(err) {
		return body, err
	}
	s.refusedBegin, s.minTransactionPongCount = refusedBegin{refusal: err}, 0
	return s.encodeEmptyResult(message), nil
}

// runAfterRefusedBegin answers message as a session with an aborted transaction would.
func (s *socketStream) runAfterRefusedBegin(message *Message) ([]byte, error) {
	begin, body, sql := s.refusedBegin, message.toBody(), message.request.getPlainSQL()
	switch {
	case message.request.kind == "describe":
		return s.runSQL(message)
	case message.request.kind == "get_autocommit":
		return s.encodeResponse(message, func(wire wireEncoder) { wire.writeAutocommit(false) }), nil
	case body.isOnlyEnd():
		if s.refusedBegin = (refusedBegin{}); engine.ClassifyStatement(sql) == engine.EffectRollback {
			return s.encodeEmptyResult(message), nil
		}
		return nil, engine.NewAbortedCommitError(begin.refusal)
	case begin.isReported:
		return nil, engine.NewAbortError(begin.refusal)
	}
	s.refusedBegin.isReported = true
	return nil, begin.refusal
}

func (s *socketStream) encodeEmptyResult(message *Message) []byte {
	return s.encodeResponse(message, message.request.writeEmptyResult)
}

func (s *socketStream) encodeResponse(message *Message, writeFields func(wireEncoder)) []byte {
	return s.socket.connection.encodeMessage(message, func(wire wireEncoder) {
		wire.beginResponse(message.request.kind)
		writeFields(wire)
		wire.endResponse()
	})
}

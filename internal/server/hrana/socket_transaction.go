package hrana

import (
	"net/http"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// A message can fail on the socket's node, on its way or on the owner, often without the session's knowledge.
// Every outcome passes through this file, which keeps two rules:
//
//   - A message that fails in a transaction aborts it: see refusalMark.
//   - Outside a transaction, a message that was sent without knowledge of a failure does not run, since that may have been its BEGIN.

var errFollowsFailure = failure.Errorf(failure.Unavailable,
	"the request was not run, because it was sent before an earlier request of its stream was known to have failed")

const rollbackMessage = `{"type":"request","request":{"type":"execute","stmt":{"sql":"ROLLBACK"}}}`

// socketTransaction is what the socket's node knows about the session of a stream.
type socketTransaction struct {
	baton string
	// fallbackBaton is the state without the open transaction. It is nil if that is not portable.
	fallbackBaton *string
	mark          refusalMark
	// A message is refused until its pongCount shows that the client has read the last failure, and also the
	// last errFollowsFailure that left a transaction incomplete. The end of that transaction clears the second
	// count, so that a client that never pauses is served again.
	minPongCount, minTransactionPongCount uint64
}

// isInTransaction includes a lost transaction, from which the stream recovers once its client has ended it.
func (t *socketTransaction) isInTransaction() bool {
	kind, _ := inspectBaton(t.baton)
	return kind == streamInTransaction || kind == streamFailed && t.fallbackBaton != nil
}

// recordResponse follows each message that the owner has run.
func (t *socketTransaction) recordResponse(header http.Header) streamKind {
	t.baton, t.mark = header.Get(batonHeader), markNone
	kind, _ := inspectBaton(t.baton)
	switch fallback := header.Get(fallbackHeader); {
	case kind == streamPortable:
		t.fallbackBaton = new(t.baton)
	case kind == streamAttached:
		t.fallbackBaton = nil
	case t.fallbackBaton != nil && fallback != "":
		t.fallbackBaton = &fallback
	}
	return kind
}

// runSQL returns the body of the owner's response.
func (s *socketStream) runSQL(message *Message) (body []byte, err error) {
	if s.socket.ctx.Err() != nil {
		return nil, errFollowsFailure
	}
	if message.pongCount < max(s.minPongCount, s.minTransactionPongCount) && (!s.isInTransaction() || s.mark == markEnded) {
		if last := message.toBody().findLastControl(); last.IsEnd() {
			s.minTransactionPongCount = 0
		} else if last != engine.EffectRead {
			s.minTransactionPongCount = s.socket.connection.sendPing()
		}
		return nil, errFollowsFailure
	}
	if s.mark == markEnded && !message.toBody().isOnlyEnd() {
		err = s.rollBackTransaction(message.caller)
	}
	hasFailed := true
	if err == nil {
		body, hasFailed, err = s.sendToSession(message)
	}
	if hasFailed {
		// The ping precedes the error, because some clients read only while they wait for a response.
		s.minPongCount = s.socket.connection.sendPing()
	}
	return body, err
}

// rollBackTransaction applies markEnded by a message of its own, so that the stream also recovers if its session is lost.
func (s *socketStream) rollBackTransaction(caller *SocketCaller) error {
	rollback := &Message{encoding: JSON, data: []byte(rollbackMessage), caller: caller}
	err := decodeMessage(rollback, &rollback.memory, new(timeslice.Task))
	if err == nil {
		_, _, err = s.sendToSession(rollback)
	}
	switch {
	case !s.isInTransaction():
		return nil
	case err != nil:
		return err
	}
	s.mark = markEnded
	return failure.Errorf(failure.Unavailable, "the request was not run, because the stream's former transaction could not be rolled back")
}

// sendToSession runs message on the owner. hasFailed is set for an error, and for a refusal among the results.
func (s *socketStream) sendToSession(message *Message) (body []byte, hasFailed bool, _ error) {
	mark := s.mark
	if sent := &message.request.statement; message.request.kind == "execute" && sent.sql.text == "ROLLBACK" &&
		len(sent.Arguments)+len(sent.NamedArguments) == 0 {
		mark = markNone // An owner of release 0.4 takes a marked message for one of a lost stream, and would keep its write lock.
	}
	response, err := s.routeMessage(s.socket.ctx, message, mark)
	isLost := err != nil && slices.Contains([]string{codeStreamExpired, string(failure.OutcomeUnknown)}, getErrorCode(err))
	if err == nil {
		isLost = s.recordResponse(response.header) == streamFailed
	}
	switch {
	// Drivers pool a stream whose transaction has failed, and never replace it.
	case isLost && s.fallbackBaton != nil && message.toBody().findLastControl().IsEnd():
		s.baton, s.mark = *s.fallbackBaton, markNone
	case err != nil && s.isInTransaction():
		s.mark = s.mark.addRefusal(message.toBody().isOnlyEnd())
	}
	return response.body, err != nil || response.header.Get(unstartedHeader) != "", err
}

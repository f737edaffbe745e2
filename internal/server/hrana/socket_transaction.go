package hrana

import (
	"cmp"
	"net/http"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// A message can fail on the socket's node, on its way or on the owner, often without the session's knowledge.
// Every outcome passes through this file, which keeps two rules:
//
//   - A message that was sent without knowledge of a failure does not run if it may be the rest of a transaction.
//   - A statement does not run in a transaction that its client may consider ended: see refusedEnd.

var errFollowsFailure = failure.Errorf(failure.Unavailable,
	"the request was not run, because it was sent before an earlier request of its stream was known to have failed")

const rollbackMessage = `{"type":"request","request":{"type":"execute","stmt":{"sql":"ROLLBACK"}}}`

// socketTransaction is what the socket's node knows about the session of a stream.
type socketTransaction struct {
	baton string
	// fallbackBaton is the state without the open transaction. It is nil if that is not portable.
	fallbackBaton *string
	refusedEnd    refusedEnd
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
	t.baton = header.Get(batonHeader)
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
func (s *socketStream) runSQL(message *Message) ([]byte, error) {
	if s.socket.ctx.Err() != nil {
		return nil, errFollowsFailure
	}
	if message.pongCount < max(s.minPongCount, s.minTransactionPongCount) && s.skipMessage(message.findBoundaries()) {
		return nil, errFollowsFailure
	}
	var body []byte
	hasFailed, err := true, s.resolveRefusedEnd(message)
	if err == nil {
		body, hasFailed, err = s.sendToSession(message)
	}
	if hasFailed {
		// The ping precedes the error, because some clients read only while they wait for a response.
		s.minPongCount = s.socket.connection.sendPing()
		s.recordRefusal(message.findBoundaries(), err == nil)
	}
	return body, err
}

// skipMessage reports whether a message that was sent without knowledge of a failure is refused, and records that.
func (s *socketStream) skipMessage(found boundaries) bool {
	switch {
	case found.last.isEnd():
		s.minTransactionPongCount = 0
	case found.last != boundaryNone || s.isInTransaction() && !s.refusedEnd.isPending():
		s.minTransactionPongCount = s.socket.connection.sendPing()
	}
	if !found.onlyRollsBack {
		s.recordRefusal(found, false)
	}
	return !found.onlyRollsBack
}

// recordRefusal follows a failed message with the boundaries found. hasRun is set if the failure is among its results.
func (t *socketTransaction) recordRefusal(found boundaries, hasRun bool) {
	end := found.getRepeatableEnd()
	if hasRun {
		end = found.getRefusedEnd()
	}
	if t.isInTransaction() {
		t.refusedEnd = t.refusedEnd.merge(end)
	}
}

// resolveRefusedEnd precedes next, and returns its refusal or nil.
func (s *socketStream) resolveRefusedEnd(next *Message) error {
	if !s.refusedEnd.isPending() {
		return nil
	}
	mustRollBack, refusal := s.refusedEnd.checkNextRequest(next.findBoundaries())
	if mustRollBack {
		return cmp.Or(s.rollBackTransaction(next.caller), refusal)
	}
	return refusal
}

// rollBackTransaction succeeds once the stream has no transaction.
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
	return failure.Errorf(failure.Unavailable, "the request was not run, because the stream's former transaction could not be rolled back")
}

// sendToSession runs message on the owner. hasFailed is set for an error, and for a refusal among the results.
func (s *socketStream) sendToSession(message *Message) (body []byte, hasFailed bool, _ error) {
	response, err := s.routeMessage(s.socket.ctx, message)
	hasFailed = err != nil || response.header.Get(unstartedHeader) != ""
	isLost := err != nil && slices.Contains([]string{codeStreamExpired, string(failure.OutcomeUnknown)}, getErrorCode(err))
	if err == nil {
		isLost = s.recordResponse(response.header) == streamFailed
	}
	// Drivers pool a stream whose transaction has failed, and never replace it.
	if isLost && s.fallbackBaton != nil && message.findBoundaries().last.isEnd() {
		s.baton = *s.fallbackBaton
	}
	hasCrossedBoundary := response.header.Get(noBoundaryHeader) == ""
	if s.refusedEnd.isPending() && (!s.isInTransaction() || !hasFailed && s.refusedEnd.isSettledBy(message.findBoundaries(), hasCrossedBoundary)) {
		s.refusedEnd = refusedEnd{}
	}
	return response.body, hasFailed, err
}

package hrana

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// After a refused COMMIT or ROLLBACK, one client repeats it, while a connection pool reuses the stream for writes
// that the open transaction would acknowledge and then lose. So the stream remembers the refusal, and its next
// statement decides. A WebSocket's node keeps that state. Over HTTP any node can refuse, so the baton carries it.

var (
	errFollowsRefusedRelease = failure.Errorf(failure.Unavailable,
		"the request was not run, because an earlier one that could have ended the transaction was refused; repeat that or send ROLLBACK")
	errFollowsRefusedEnd = newProtocolError(codeStreamExpired,
		"the request was not run, and the transaction whose end had been refused was rolled back; the stream is now in autocommit mode")
)

// refusedEnd is the boundary of a failed request that may have been meant to end the open transaction, or boundaryNone.
type refusedEnd struct{ refused boundary }

func (r refusedEnd) isPending() bool { return r.refused != boundaryNone }

// recordFailure follows a failed request whose last boundary is last. A refused ROLLBACK is never overridden.
func (r *refusedEnd) recordFailure(last boundary) {
	if last.mayEnd() && (!r.isPending() || last.isEnd() && r.refused != boundaryRollback) {
		r.refused = last
	}
}

// checkNextRequest returns whether the transaction must be rolled back before next, and the refusal of next, if any.
func (r refusedEnd) checkNextRequest(next boundaries) (mustRollBack bool, refusal error) {
	switch {
	case !r.isPending() || next.statementCount == 0 || next.onlyRollsBack:
		return false, nil
	case r.refused == boundaryCommit && next.first == boundaryCommit, r.refused == boundaryRelease && next.first.mayEnd():
		return false, nil
	case next.first == boundaryBegin:
		return true, nil
	case r.refused == boundaryRelease:
		return false, errFollowsRefusedRelease
	case r.refused == boundaryCommit || next.first.mayEnd():
		return true, errFollowsRefusedEnd // The client may mean to continue the transaction.
	}
	return true, nil
}

// markBaton appends a pending refusal to baton, after a character that its encoding does not have.
func (r refusedEnd) markBaton(baton string) string {
	if !r.isPending() {
		return baton
	}
	return baton + "." + strconv.Itoa(int(r.refused))
}

// cutRefusedEnd reverses markBaton.
func cutRefusedEnd(marked string) (string, refusedEnd) {
	baton, mark, _ := strings.Cut(marked, ".")
	if number, err := strconv.ParseUint(mark, 10, 8); err == nil && boundary(number).mayEnd() && baton != "" {
		return baton, refusedEnd{boundary(number)}
	}
	return marked, refusedEnd{}
}

// resolveRefusedEnd precedes a body over HTTP. It returns the error with which the body's statements fail, or nil.
func (s *stream) resolveRefusedEnd(ctx context.Context, body *requestBody) error {
	if !body.refusedEnd.isPending() {
		return nil
	}
	mustRollBack, refusal := body.refusedEnd.checkNextRequest(body.findBoundaries())
	if !mustRollBack {
		return refusal
	}
	body.refusedEnd = refusedEnd{}
	if _, err := s.session.Execute(ctx, &engine.Statement{SQL: "ROLLBACK"}, nil); err != nil && !s.session.IsAutocommit() {
		s.session.Close()
	}
	return refusal
}

// findRefusedEnd returns the state of a stream over HTTP that still has a transaction after body.
func (b *requestBody) findRefusedEnd(hasFailed bool) refusedEnd {
	switch next := b.refusedEnd; {
	case hasFailed:
		next.recordFailure(b.findBoundaries().last)
		return next
	case next.isPending() && b.findBoundaries().statementCount == 0:
		return next
	}
	return refusedEnd{}
}

// WriteRefusedEnd answers the body data, which failed as a whole with refusal, if it would have ended an open
// transaction and kept its stream. Only a response with results can give the client a marked baton.
func WriteRefusedEnd(writer http.ResponseWriter, data []byte, format Format, refusal error) (isWritten bool) {
	body, err := decodeBody(data, format, new(resource.Allowance), new(timeslice.Task))
	body.baton, body.refusedEnd = cutRefusedEnd(body.baton)
	kind, _ := inspectBaton(body.baton)
	isClosing := slices.ContainsFunc(body.requests, func(request streamRequest) bool { return request.kind == "close" })
	if err != nil || kind != streamInTransaction || isClosing {
		return false
	}
	marked := body.findRefusedEnd(true)
	if marked == body.refusedEnd {
		return false
	}
	output := newEncoder(0, format.IsCursor, nil, 0)
	defer output.release()
	wire := output.selectEncoding(format.Encoding)
	if format.IsCursor {
		output.tail = append(output.tail, wire.encodeStepError(0, refusal)...)
	} else {
		wire.beginPipeline()
	}
	for range body.requests {
		wire.writeFailure(refusal)
	}
	wire.writeBaton(marked.markBaton(body.baton))
	writeResponse(writer, http.StatusOK, format.Encoding, &output.responseBuffer)
	return true
}

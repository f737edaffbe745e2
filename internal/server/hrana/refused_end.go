package hrana

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// After a refused COMMIT or ROLLBACK, one client repeats it, while a connection pool reuses the stream for writes
// that the open transaction would acknowledge and then lose. So the stream remembers the refusal, and its next
// statement decides. A WebSocket's node keeps that state. Over HTTP any node can refuse, so the baton carries it.

var (
	errFollowsRefusedRelease = failure.Errorf(failure.Unavailable,
		"the request was not run, because an earlier one that could have ended the transaction was refused or may have been lost; "+
			"repeat that or send ROLLBACK")
	errFollowsRefusedEnd = newProtocolError(codeStreamExpired,
		"the request was not run, and the transaction whose end had been refused was rolled back; the stream is now in autocommit mode")
)

// refusedEnd is the boundary of a failed request that may have been meant to end the open transaction, or boundaryNone.
type refusedEnd struct {
	refused boundary
	// digest, unless zero, identifies the request that may be repeated: by its body for boundaryUnknown, else by its statements.
	digest uint64
	// needsRollback is set if the client may consider writes of the transaction discarded, which therefore must not commit.
	needsRollback bool
}

func (r refusedEnd) isPending() bool { return r.refused != boundaryNone }

// merge returns r after the further failure later. A refused ROLLBACK is never overridden.
func (r refusedEnd) merge(later refusedEnd) refusedEnd {
	merged := r.mergeBoundary(later)
	// An unknown request may have been a ROLLBACK TO, and a COMMIT could follow these boundaries.
	hasUnknown := r.refused == boundaryUnknown || later.refused == boundaryUnknown
	permitsCommit := merged.refused == boundaryRelease || merged.refused == boundaryCommit
	merged.needsRollback = r.needsRollback || later.needsRollback || hasUnknown && permitsCommit
	return merged
}

func (r refusedEnd) mergeBoundary(later refusedEnd) refusedEnd {
	switch {
	case !later.refused.mayEnd() || later == r || r.refused == boundaryRollback:
		return r
	case !r.isPending():
		return later
	case later.refused.isEnd():
		return refusedEnd{refused: later.refused}
	case r.refused == boundaryCommit || r.refused == boundaryUnread:
		return r
	case later.refused == boundaryUnread:
		return later
	case later.staysRepeatableBeside(r):
		return later
	case r.staysRepeatableBeside(later):
		return r
	}
	return refusedEnd{refused: boundaryRelease} // Either request may have been the end, so repeating one proves nothing.
}

// staysRepeatableBeside reports whether r keeps its digest although other was refused too. A driver describes a RELEASE before
// each attempt to run it. That refusal alone permits any end, whereas r permits no RELEASE but its own repetition.
func (r refusedEnd) staysRepeatableBeside(other refusedEnd) bool {
	return r.refused == boundaryRelease && r.needsRollback && other == refusedEnd{refused: boundaryRelease}
}

// isRepeatedBy reports whether the body data is the one that was refused with boundaryUnknown.
func (r refusedEnd) isRepeatedBy(data []byte, format Format) bool {
	if r.refused != boundaryUnknown {
		return false
	}
	scanned, isValid := scanEnvelope(bytes.NewReader(data), format)
	return isValid && scanned.digest == r.digest
}

// isSettledBy reports whether the request next, which was not refused, shows that its client knows the transaction's state.
func (r refusedEnd) isSettledBy(next boundaries, hasCrossedBoundary bool) bool {
	return next.statementCount > 0 && (hasCrossedBoundary || r.digest == next.digest)
}

// checkNextRequest returns whether the transaction must be rolled back before next, and the refusal of next, if any.
func (r refusedEnd) checkNextRequest(next boundaries) (mustRollBack bool, refusal error) {
	switch {
	case r.refused == boundaryRollback && next.statementCount == 0 && next.hasAutocommitQuery && next.described != boundaryRollback:
		return true, nil // The answer must hold for the next statement, which runs in autocommit mode.
	case !r.isPending() || next.statementCount == 0 || next.onlyRollsBack, r.refused == boundaryRelease && r.digest == next.digest:
		return false, nil
	case r.needsRollback && r.refused != boundaryRollback && next.first.mayEnd() && !next.discardsEarlierWrites():
		if next.first == boundaryCommit {
			return true, errFollowsRefusedEnd
		}
		return false, errFollowsRefusedRelease
	case r.refused == boundaryCommit && next.first == boundaryCommit, r.digest == next.digest:
		return false, nil
	case (r.refused == boundaryRelease || r.refused == boundaryUnread) && next.first.mayEnd() && !next.mayLeaveWrites():
		return false, nil
	case r.refused == boundaryUnread:
		return false, errFollowsRefusedRelease // The client may have seen no error, and expect a BEGIN to fail.
	case next.first == boundaryBegin:
		return true, nil
	case r.refused == boundaryRelease || r.refused == boundaryUnknown:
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
	if r.needsRollback {
		return fmt.Sprintf("%s.0%d.%x", baton, r.refused, r.digest) // An earlier release ignores the leading zero.
	}
	return fmt.Sprintf("%s.%d.%x", baton, r.refused, r.digest)
}

// cutRefusedEnd reverses markBaton.
func cutRefusedEnd(marked string) (string, refusedEnd) {
	baton, mark, _ := strings.Cut(marked, ".")
	boundaryText, digestText, isMarked := strings.Cut(mark, ".")
	if !isMarked || baton == "" {
		return marked, refusedEnd{}
	}
	number, numberError := strconv.ParseUint(boundaryText, 10, 8)
	digest, digestError := strconv.ParseUint(digestText, 16, 64)
	if numberError != nil || digestError != nil || !boundary(number).mayEnd() {
		return marked, refusedEnd{}
	}
	return baton, refusedEnd{refused: boundary(number), digest: digest, needsRollback: strings.HasPrefix(boundaryText, "0")}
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
func (b *requestBody) findRefusedEnd(hasFailed, hasCrossedBoundary bool) refusedEnd {
	next := b.refusedEnd
	if hasCrossedBoundary || next.isPending() && !hasFailed && next.isSettledBy(b.findBoundaries(), false) {
		next = refusedEnd{}
	}
	if !hasFailed {
		return next
	}
	found := b.findBoundaries()
	end := found.getRefusedEnd()
	if end.refused == boundaryRollback && found.hasAutocommitQuery {
		end.refused = boundaryCommit // The response reports an open transaction, so no write may commit alone.
	}
	return next.merge(end)
}

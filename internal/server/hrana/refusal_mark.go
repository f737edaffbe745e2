package hrana

import (
	"context"
	"errors"
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// A refused or possibly lost request aborts its transaction: see engine.Session.AbortTransaction. Any node can refuse
// a request, and may not reach the owner. So it marks the stream's baton, and the owner applies the mark before the next request.

var errRefusedRequest = errors.New("an earlier request was refused or may have been lost")

// refusalMark is the suffix of a baton. Its first character is not in the baton's encoding.
// Release 0.4 reads both values, to the same effect, during a rolling upgrade.
type refusalMark string

const (
	markNone    refusalMark = ""
	markAborted refusalMark = ".07.0"
	// markEnded follows a refused request with only a COMMIT or ROLLBACK. A connection pool sends no further one,
	// so it ends the transaction like one that arrives: by a rollback.
	markEnded refusalMark = ".5.1"
)

// addRefusal returns the mark after the refusal of a further request. isEnd is the result of requestBody.isOnlyEnd.
func (m refusalMark) addRefusal(isEnd bool) refusalMark {
	if isEnd || m == markEnded {
		return markEnded
	}
	return markAborted
}

// cutRefusalMark splits a marked baton. Every mark but markEnded aborts.
func cutRefusalMark(marked string) (baton string, _ refusalMark) {
	index := strings.IndexByte(marked, '.')
	switch {
	case index < 1:
		return marked, markNone
	case refusalMark(marked[index:]) == markEnded:
		return marked[:index], markEnded
	}
	return marked[:index], markAborted
}

// applyMark precedes body. After markEnded a repeated ROLLBACK still succeeds, and a repeated COMMIT names the cause of its failure.
func (s *stream) applyMark(ctx context.Context, mark refusalMark, body *requestBody) {
	if mark == markEnded && !body.isOnlyEnd() {
		s.session.RollBackTransaction(ctx)
	} else if mark != markNone {
		s.session.AbortTransaction(ctx, errRefusedRequest)
	}
}

// isOnlyEnd reports whether b starts with an unconditional COMMIT or ROLLBACK, and has no other kind of statement.
func (b *requestBody) isOnlyEnd() (hasEnd bool) {
	for found := range b.iterateStatements {
		if !engine.IsTransactionEnd(found.sql) || found.isConditional && !hasEnd {
			return false
		}
		hasEnd = true
	}
	return hasEnd
}

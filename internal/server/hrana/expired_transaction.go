package hrana

import (
	"context"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// replaceEndedSession lets body, or its mark, end a transaction whose timeout has closed the session. Drivers keep a stream
// after that, so it continues on a new session with the same settings, unless the former one had other state.
func (s *stream) replaceEndedSession(ctx context.Context, body *requestBody, target Target, mark refusalMark) {
	cause := s.session.FindTransactionTimeout()
	if cause == nil || mark != markEnded && !body.isOnlyEnd() && !body.describesEnd() {
		return
	}
	session, err := target.OpenSession(ctx)
	if err != nil {
		return // body gets cause.
	}
	if _, err := session.RestoreState(s.session.AppendStateAfterRollback(nil)); err != nil || !session.BeginAbortedTransaction(cause) {
		session.Close()
		return
	}
	s.session = session
}

// describesEnd reports whether b prepares a COMMIT or ROLLBACK, as the Rust driver does before it runs one.
func (b *requestBody) describesEnd() bool {
	return len(b.requests) > 0 && b.requests[0].kind == "describe" && engine.IsTransactionEnd(b.requests[0].statement.sql.text)
}

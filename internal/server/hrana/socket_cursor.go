package hrana

import (
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// maxFetchBytes ends a response to fetch_cursor before its max_count.
const maxFetchBytes = 32 << 10

// socketCursor holds the entries that have not been fetched, or why there are none. A nil one is closed.
type socketCursor struct {
	// hasEffect is set if the batch contains a write, or begins a transaction or savepoint.
	hasEffect bool
	// The owner has accepted authorizedCaller since authorizationTime, which covers the fetches that had arrived by then.
	authorizedCaller  *SocketCaller
	authorizationTime time.Time
	expiry            *time.Timer

	// mutex guards the rest against expiry.
	mutex   sync.Mutex
	entries []byte
	err     error
	memory  resource.Allowance
}

// discardEntries fails the later fetches with reason, unless no entry is left.
func (c *socketCursor) discardEntries(reason error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.entries) > 0 {
		c.err = reason
	}
	c.entries = nil
	c.memory.Release()
}

func (c *socketCursor) hasEntries() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.entries) > 0
}

// explainFetchError keeps a driver, which reports err as that of the whole batch, from repeating the batch's writes.
func (c *socketCursor) explainFetchError(err error) error {
	if !c.hasEffect {
		return err
	}
	return failure.Errorf(failure.OutcomeUnknown, "the batch has run, but its results are not available: %s", err.Error())
}

func (s *socketStream) closeCursor() {
	if s.cursor != nil {
		s.cursor.expiry.Stop()
		s.cursor.discardEntries(nil)
		s.cursor = nil
	}
}

// openCursor runs the whole batch, because no row may be sent before the session is confirmed.
func (s *socketStream) openCursor(message *Message) {
	body := message.toBody()
	cursor := &socketCursor{
		hasEffect:        body.mayHaveCommitted(false) || body.findLastControl() != engine.EffectRead,
		authorizedCaller: message.caller, authorizationTime: time.Now(),
	}
	if cursor.entries, cursor.err = s.runRequest(message); cursor.err != nil {
		cursor.entries = nil
	}
	cursor.memory, message.memory = message.memory, resource.Allowance{}
	s.closeCursor()
	s.socket.connection.sendOutcome(message, cursor.err)
	timeout := s.socket.StallTimeout
	cursor.expiry = time.AfterFunc(timeout, func() {
		cursor.discardEntries(cursor.explainFetchError(newProtocolError(codeStreamExpired, "the cursor was not fetched for %s", timeout)))
	})
	s.cursor = cursor
}

// authorizeFetch keeps the entries after a refusal, since another hello may replace an expired token.
func (s *socketStream) authorizeFetch(message *Message) error {
	cursor, startTime := s.cursor, time.Now()
	isCovered := message.caller == cursor.authorizedCaller && message.arrivalTime.Before(cursor.authorizationTime)
	if isCovered || message.caller.Authorize == nil || !cursor.hasEntries() {
		return nil
	}
	if err := message.caller.Authorize(s.socket.ctx); err != nil {
		return cursor.explainFetchError(err)
	}
	cursor.authorizedCaller, cursor.authorizationTime = message.caller, startTime
	return nil
}

func (s *socketStream) fetchCursor(message *Message) {
	cursor := s.cursor
	if cursor == nil {
		s.socket.connection.sendOutcome(message, newProtocolError(codeProtocolError, "cursor_id %d is not open", message.cursorID))
		return
	}
	if err := s.authorizeFetch(message); err != nil {
		s.socket.connection.sendOutcome(message, err)
		return
	}
	s.socket.connection.sendEncoded(message, func(wire wireEncoder) {
		cursor.mutex.Lock()
		defer cursor.mutex.Unlock()
		if cursor.err != nil {
			wire.writeFailure(cursor.err)
			return
		}
		wire.beginResponse(message.request.kind)
		cursor.entries = wire.writeEntries(cursor.entries, message.maxCount)
		wire.endResponse()
	})
	cursor.expiry.Reset(s.socket.StallTimeout)
}

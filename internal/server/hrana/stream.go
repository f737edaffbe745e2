package hrana

import (
	"context"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// The limits on one stream's stored SQL.
const (
	maxStoredSQLCount = 1024
	maxStoredSQLBytes = 1 << 20
)

// The memory of a stream with its session, and of an entry of its stored SQL without the text.
const (
	streamBytes    = 2 << 10
	storedSQLBytes = 64
)

// stream is an engine session and its stored SQL. One request uses it at a time.
type stream struct {
	session     *engine.Session
	scope       streamScope
	isClosed    bool
	storedSQL   map[int32]string
	storedBytes int
	memory      *resource.Reservation // nil until the stream outlives a request
	expiry      *time.Timer           // runs while the stream waits for its next request
}

// streamScope is the database and the access with which a stream was opened.
type streamScope struct {
	tenant     chain.TenantID
	isReadOnly bool
}

func (t Target) getScope() streamScope { return streamScope{t.Tenant, t.ReadOnly} }

func newStream(ctx context.Context, target Target) (*stream, error) {
	session, err := target.OpenSession(ctx)
	return &stream{session: session, scope: target.getScope()}, err
}

func (s *stream) close() {
	s.isClosed = true
	s.session.Close()
	s.memory.Release()
}

// recordMemory charges what the stream keeps after its request. It cannot refuse, because the request
// may have committed. The request's own charge has covered the growth.
func (s *stream) recordMemory(pool *resource.Pool, owner resource.Owner) {
	if s.memory == nil {
		s.memory = pool.NewReservation(owner)
	}
	s.memory.ForceResize(int64(streamBytes + s.storedBytes + len(s.storedSQL)*storedSQLBytes))
}

func (s *stream) storeSQL(sql sqlReference) error {
	if _, found := s.storedSQL[sql.id]; found {
		return newProtocolError(codeProtocolError, "sql_id %d is already in use", sql.id)
	}
	if len(sql.text) > maxStoredSQLBytes {
		return newProtocolError(codeSQLTooLarge, "the SQL text has %d bytes; a stream stores at most %d", len(sql.text), maxStoredSQLBytes)
	}
	if len(s.storedSQL) >= maxStoredSQLCount || s.storedBytes+len(sql.text) > maxStoredSQLBytes {
		return newProtocolError(codeSQLStoreFull, "a stream stores at most %d SQL texts of %d bytes in total", maxStoredSQLCount, maxStoredSQLBytes)
	}
	if s.storedSQL == nil {
		s.storedSQL = map[int32]string{}
	}
	s.storedSQL[sql.id] = strings.Clone(sql.text)
	s.storedBytes += len(sql.text)
	return nil
}

func (s *stream) removeSQL(id int32) {
	s.storedBytes -= len(s.storedSQL[id])
	delete(s.storedSQL, id)
}

func (s *stream) resolveSQL(sql sqlReference) (string, error) {
	if sql.hasText == sql.hasID {
		return "", newProtocolError(codeProtocolError, "exactly one of sql and sql_id must be given")
	}
	if sql.hasText {
		return sql.text, nil
	}
	text, found := s.storedSQL[sql.id]
	if !found {
		return "", newProtocolError(codeSQLNotFound, "no SQL text is stored under sql_id %d", sql.id)
	}
	return text, nil
}

package hrana

import "strings"

// The limits on a sqlStore.
const (
	maxStoredSQLCount = 1024
	maxStoredSQLBytes = 1 << 20
)

// sqlStore holds the stored SQL of a stream over HTTP, or of a WebSocket.
type sqlStore struct {
	storedSQL   map[int32]string
	storedBytes int
}

func (s *sqlStore) measureMemory() int64 {
	return int64(s.storedBytes + len(s.storedSQL)*storedSQLBytes)
}

func (s *sqlStore) storeSQL(sql sqlReference) error {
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

func (s *sqlStore) removeSQL(id int32) {
	s.storedBytes -= len(s.storedSQL[id])
	delete(s.storedSQL, id)
}

func (s *sqlStore) resolveSQL(sql sqlReference) (string, error) {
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

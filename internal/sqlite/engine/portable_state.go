package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"

	"bilberry.dev/bilberry/internal/base/chain"
)

// A session is portable while its only state is its counters, its settings and expectsRollback. That state is small and
// gives no access that SQL does not, so a client may keep it, and continue on a new session of any node.

// expectsRollbackSuffix ends the state of a session with expectsRollback. Earlier releases ignore it.
const expectsRollbackSuffix = 1

func (s *Session) isPortable() bool { return !s.holdsState() && s.failure.kind == failureNone }

// holdsState reports whether the session has state that is not portable and outlasts its next Confirm.
func (s *Session) holdsState() bool {
	return s.transaction.isOpen || s.connection != nil || s.failure.kind == failureAborted
}

// AppendState appends the state of the session to buffer, if the session is portable.
// It may be one that the closing of its Database ended.
func (s *Session) AppendState(buffer []byte) (_ []byte, isPortable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isPortable() || s.hasLostState || (s.closedError != nil && !errors.Is(s.closedError, errDatabaseClosed)) {
		return buffer, false
	}
	counters := &s.counters
	buffer = chain.AppendUvarints(buffer, uint64(s.confirmedTxid),
		uint64(counters.lastInsertRowID), uint64(counters.changes), uint64(counters.totalChanges), uint64(len(s.settings)))
	for name, value := range s.settings {
		for _, text := range []string{name, value} {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
		}
	}
	if s.expectsRollback {
		buffer = append(buffer, expectsRollbackSuffix)
	}
	return buffer, true
}

// AppendStateAfterRollback is AppendState for the counters and settings alone, which outlast a transaction.
func (s *Session) AppendStateAfterRollback(buffer []byte) []byte {
	s.mutex.Lock()
	portable := &Session{confirmedTxid: s.confirmedTxid, counters: s.counters, settings: maps.Clone(s.settings)}
	if s.transaction.hasDisabledForeignKeys {
		portable.restoreEnforcement()
	}
	s.mutex.Unlock()
	buffer, _ = portable.AppendState(buffer)
	return buffer
}

// RestoreState gives a new session a result of AppendState, which the client may have changed.
// It reports whether the database has no commit after the last one that the former session saw.
func (s *Session) RestoreState(state []byte) (isDatabaseUnchanged bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	decoder := chain.NewDecoder(state)
	s.confirmedTxid = chain.Txid(decoder.ReadUvarint())
	for _, counter := range []*int64{&s.counters.lastInsertRowID, &s.counters.changes, &s.counters.totalChanges} {
		*counter = int64(decoder.ReadUvarint())
	}
	for range decoder.ReadCount(2) {
		name := string(decoder.ReadBytes(decoder.ReadCount(1)))
		value := string(decoder.ReadBytes(decoder.ReadCount(1)))
		if pragmaPolicies[name] != pragmaSetting || value == "" || len(value) > maxSettingBytes || checkText(value) != nil {
			return false, fmt.Errorf("%w: %.40q=%.40q is not a setting of a session", chain.ErrMalformed, name, value)
		}
		s.recordSetting(name, value)
	}
	s.expectsRollback = decoder.Len() > 0 && decoder.ReadUvarint() == expectsRollbackSuffix
	return s.confirmedTxid == s.database.store.Position().Txid, decoder.Err()
}

// HasSettings reports whether a new session with the same state would need a new connection.
func (s *Session) HasSettings() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.settings) > 0
}

package nodelog

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// continuity says what damage may hide between a tenant's last scanned entry and its next one.
type continuity int

const (
	uninterrupted continuity = iota
	// mayLackRecords follows damage in the log of the last entry. Only a tenant's
	// first entry in an epoch makes records void, so the indexed ones stay valid.
	mayLackRecords
	// mayLackAttach follows damage in a later log, where it may hide that first entry.
	mayLackAttach
)

// scanState is what the scan of earlier logs last saw of one tenant.
type scanState struct {
	log *TenantLog
	// directory is the log of the last entry.
	directory  string
	continuity continuity
	last       chain.Position
	nextPart   uint32
}

// scanner indexes the records of earlier logs. It keeps those on both sides of
// missing txids only with evidence that they belong to one history.
type scanner struct {
	log    *Log
	states map[chain.TenantID]*scanState
}

func (l *Log) scanEarlierLogs() error {
	parent := filepath.Dir(l.directory)
	children, err := l.disk.ReadDir(parent)
	if err != nil {
		return err
	}
	s := scanner{log: l, states: map[chain.TenantID]*scanState{}}
	for _, directory := range sortLogDirectories(parent, children) {
		if directory == l.directory {
			continue
		}
		file, err := logfile.Open(l.disk, directory, 0)
		if err == nil {
			l.earlier = append(l.earlier, earlierLog{directory: directory, file: file})
			err = s.scanLog(directory, file)
		}
		if errors.Is(err, logfile.ErrCorruptFrame) {
			s.recordDamage(directory, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// scanLog continues after each damaged range.
func (s scanner) scanLog(directory string, file *logfile.Log) (err error) {
	for offset := file.Start(); err == nil && offset < file.End(); {
		if offset, err = s.scanEntries(directory, file, offset); errors.Is(err, logfile.ErrCorruptFrame) {
			s.recordDamage(directory, err)
			offset, err = file.FindNextFrame(offset)
		}
	}
	return err
}

// scanEntries applies the entries from offset on, and returns the offset that it reached.
func (s scanner) scanEntries(directory string, file *logfile.Log, offset uint64) (uint64, error) {
	for entry, err := range ReadEntries(file.ReadFrames, offset, file.End()) {
		if err != nil {
			return offset, err
		}
		if entry.Kind == KindTimeError {
			offset = entry.End
			continue
		}
		state := s.states[entry.Tenant]
		if state == nil {
			state = &scanState{log: s.log.OpenTenant(entry.Tenant)}
			s.states[entry.Tenant] = state
		}
		if entry.Kind == KindRecord {
			state.applyRecord(directory, file, &entry)
		} else if err := state.applyAttachment(directory, &entry); err != nil {
			return offset, err
		}
		offset = entry.End
	}
	return offset, nil
}

func (s scanner) recordDamage(directory string, cause error) {
	slog.Warn("a sealed epoch's local log is damaged; the damaged records are read from the store",
		"directory", directory, "error", cause)
	for _, state := range s.states {
		// The later parts of an unfinished transaction may be those of its repetition.
		state.nextPart, state.continuity = 0, max(state.continuity, mayLackRecords)
		if state.directory != directory {
			state.continuity = mayLackAttach
		}
	}
}

func (s *scanState) applyAttachment(directory string, entry *Entry) error {
	txid, isKnown, err := s.findRetainedTxid(directory, entry)
	if err != nil {
		return err
	}
	if isKnown {
		s.log.truncateLocked(min(s.log.head.Txid, txid) + 1)
		s.log.head = entry.Head
	} else {
		err = s.log.TruncateAt(entry.Head)
	}
	*s = scanState{log: s.log, directory: directory, last: entry.Head}
	return err
}

// findRetainedTxid returns the txid through which the indexed records precede entry, an attach or detach entry.
func (s *scanState) findRetainedTxid(directory string, entry *Entry) (txid chain.Txid, isKnown bool, err error) {
	switch {
	case s.directory == directory || entry.Head == s.last:
		return entry.Head.Txid, true, nil
	case entry.RetainedTime == 0:
		return 0, false, nil
	case entry.RetainedTime == s.last.Time:
		return s.last.Txid, true, nil
	}
	if txid, err = s.log.searchTime(entry.RetainedTime, s.log.head.Txid); err != nil {
		return 0, false, err
	}
	found, _, err := s.log.ReadLastPosition(txid)
	return found.Txid, found.Time == entry.RetainedTime || s.continuity == mayLackRecords, err
}

func (s *scanState) applyRecord(directory string, file *logfile.Log, entry *Entry) {
	record := &entry.Record
	// An epoch's attach entries are removed only after every record that they make void.
	skipsIntoLaterEpoch := record.Txid > s.last.Txid+1 && trimRelocation(directory) != trimRelocation(s.directory)
	switch {
	case record.Part != 0 && record.Part != s.nextPart:
		return // The earlier parts are trimmed or damaged.
	case record.Part != 0:
	case s.continuity == mayLackAttach || skipsIntoLaterEpoch:
		s.log.truncateLocked(0)
	default:
		s.log.head.Txid = min(s.log.head.Txid, record.Txid-1)
		s.log.truncateLocked(s.log.head.Txid + 1)
	}
	s.log.indexLocked(file, entry)
	s.directory, s.continuity = directory, uninterrupted
	if s.nextPart = record.Part + 1; record.Final {
		s.last, s.nextPart = record.Position, 0
	}
}

// trimRelocation returns the directory of the epoch that wrote directory.
func trimRelocation(directory string) string {
	epochDirectory, _, _ := strings.Cut(directory, relocatedInfix)
	return epochDirectory
}

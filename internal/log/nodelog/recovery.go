package nodelog

import (
	"errors"
	"log/slog"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// scanState is what the scan of earlier logs last saw of one tenant.
type scanState struct {
	log      *TenantLog
	last     chain.Position
	nextPart uint32
}

// scanEarlierLogs indexes each tenant's last unbroken run of records.
func (l *Log) scanEarlierLogs() error {
	parent := filepath.Dir(l.directory)
	children, err := l.disk.ReadDir(parent)
	if err != nil {
		return err
	}
	states := map[chain.TenantID]*scanState{}
	for _, directory := range sortLogDirectories(parent, children) {
		if directory == l.directory {
			continue
		}
		file, err := logfile.Open(l.disk, directory, 0)
		if err == nil {
			l.earlier = append(l.earlier, earlierLog{directory: directory, file: file})
			err = l.scanLog(file, states)
		}
		if errors.Is(err, logfile.ErrCorruptFrame) {
			slog.Warn("a sealed epoch's local log is damaged; its remainder is read from the store", "directory", directory, "error", err)
			// The remainder may have marked records as void, so no later record continues them unchecked.
			for _, state := range states {
				state.last, state.nextPart = chain.Position{}, 0
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) scanLog(file *logfile.Log, states map[chain.TenantID]*scanState) error {
	for entry, err := range ReadEntries(file.ReadFrames, file.Start(), file.End()) {
		if err != nil {
			return err
		}
		if states[entry.Tenant] == nil {
			states[entry.Tenant] = &scanState{log: l.OpenTenant(entry.Tenant)}
		}
		states[entry.Tenant].applyEntry(file, &entry)
	}
	return nil
}

func (s *scanState) applyEntry(file *logfile.Log, entry *Entry) {
	record := &entry.Record
	switch {
	case entry.Kind != KindRecord:
		// After an accepted loss the same database continues under a later txid, and a repair may need its records.
		if isRenumbered := entry.Head.Checksum == s.last.Checksum && entry.Head.Txid >= s.last.Txid+manifest.GapTxidCount; isRenumbered {
			s.log.head = entry.Head
		} else if entry.Head != s.last {
			s.log.TruncateAt(entry.Head)
		}
		s.last, s.nextPart = entry.Head, 0
		return
	case record.Part == 0 && record.Txid > s.last.Txid+1:
		s.log.truncateLocked(0)
	case record.Part == 0:
		s.log.truncateLocked(record.Txid)
		s.log.head.Txid = min(s.log.head.Txid, record.Txid-1)
	case record.Part != s.nextPart:
		return // The log was trimmed in the middle of this transaction.
	}
	s.log.indexLocked(file, entry)
	if s.nextPart = record.Part + 1; record.Final {
		s.last, s.nextPart = record.Position, 0
	}
}

// ReadLastPosition returns the position of the tenant's last retained
// transaction at or below maxTxid.
func (t *TenantLog) ReadLastPosition(maxTxid chain.Txid) (chain.Position, bool) {
	t.log.mutex.Lock()
	index := t.searchLocked(min(maxTxid, t.head.Txid)+1, 0)
	var last extent
	if index > 0 {
		last = t.extents[index-1]
	}
	t.log.mutex.Unlock()
	cursor := recordCursor{tenant: t, txid: last.txid, through: last.txid, part: last.part}
	if index == 0 || cursor.readNext() != nil {
		return chain.Position{}, false
	}
	return cursor.entry.Record.Position, cursor.entry.Record.Final
}

// TruncateAt keeps the records that lead to position, a point of the tenant's
// chain. A crashed node may have logged transactions that the seal of its
// stream does not include, so without that exact transaction no record stays.
func (t *TenantLog) TruncateAt(position chain.Position) {
	found, ok := t.ReadLastPosition(position.Txid)
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	t.head = position
	if ok && found == position {
		t.truncateLocked(position.Txid + 1)
	} else {
		t.truncateLocked(0)
	}
}

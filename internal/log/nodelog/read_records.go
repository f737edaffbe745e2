package nodelog

import (
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// maxReadGap is the largest run of other tenants' bytes that one read spans.
const maxReadGap = 32 << 10

// ReadRecords returns the tenant's transactions above after and up to through.
// ok is false if the log lacks any of them. A permanent read error drops the
// unreadable transaction, so that the next call reports it as absent.
func (t *TenantLog) ReadRecords(after, through chain.Txid) (records chain.Records, ok bool) {
	if !t.holdsRange(after, through) {
		return nil, false
	}
	return func(yield func(chain.Record, error) bool) {
		for entry, err := range t.readEntries(after, through) {
			if !yield(entry.Record, err) {
				return
			}
		}
	}, true
}

func (t *TenantLog) holdsRange(after, through chain.Txid) bool {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if after >= through || through > t.head.Txid {
		return after == through
	}
	count := chain.Txid(0)
	for _, candidate := range t.extents[t.searchLocked(after+1, 0):t.searchLocked(through+1, 0)] {
		if candidate.part == 0 {
			count++
		}
	}
	return count == through-after
}

func (t *TenantLog) readEntries(after, through chain.Txid) Entries {
	return func(yield func(Entry, error) bool) {
		cursor := recordCursor{tenant: t, txid: after + 1, through: through}
		for cursor.txid <= through {
			if err := cursor.readNext(); err != nil {
				yield(Entry{}, t.handleReadError(cursor.txid, err))
				return
			}
			if !yield(cursor.entry, nil) {
				return
			}
		}
	}
}

// recordCursor reads a tenant's records in order, several with each read.
type recordCursor struct {
	tenant        *TenantLog
	txid, through chain.Txid
	part          uint32
	entry         Entry

	extents     []extent
	frames      []byte
	framesStart uint64
}

func (c *recordCursor) readNext() error {
	if len(c.extents) == 0 || c.extents[0].end() > c.framesStart+uint64(len(c.frames)) {
		if err := c.readBatch(); err != nil {
			return err
		}
	}
	offset := c.extents[0].offset
	c.extents = c.extents[1:]
	if err := decodeFramedEntry(c.frames[offset-c.framesStart:], offset, &c.entry); err != nil {
		return err
	}
	record := &c.entry.Record
	if c.entry.Tenant != c.tenant.id || record.Txid != c.txid || record.Part != c.part {
		return fmt.Errorf("offset %d holds part %d of txid %d of tenant %s", offset, record.Part, record.Txid, c.entry.Tenant)
	}
	if c.part++; record.Final {
		c.txid, c.part = c.txid+1, 0
	}
	return nil
}

func (c *recordCursor) readBatch() (err error) {
	c.tenant.log.filesMutex.RLock()
	defer c.tenant.log.filesMutex.RUnlock()
	if c.extents = c.findBatch(); len(c.extents) == 0 {
		return fmt.Errorf("part %d has been released", c.part)
	}
	first, last := c.extents[0], c.extents[len(c.extents)-1]
	c.framesStart = first.offset
	c.frames, err = first.file.ReadFrames(first.offset, int(last.end()-first.offset))
	if errors.Is(err, logfile.ErrCorruptFrame) && len(c.extents) > 1 {
		// An unreadable sector anywhere in the batch fails the whole read.
		c.frames, err = first.file.ReadFrames(first.offset, int(first.size))
	}
	return err
}

// findBatch returns the next extents that lie close together in one log.
func (c *recordCursor) findBatch() []extent {
	c.tenant.log.mutex.Lock()
	defer c.tenant.log.mutex.Unlock()
	extents := c.tenant.extents[c.tenant.searchLocked(c.txid, c.part):]
	if len(extents) == 0 || extents[0].txid != c.txid {
		return nil
	}
	count := 1
	for ; count < len(extents); count++ {
		next := extents[count]
		if next.txid > c.through || next.file != extents[0].file ||
			next.offset-extents[count-1].end() > maxReadGap || next.end()-extents[0].offset > readBatchSize {
			break
		}
	}
	return slices.Clone(extents[:count])
}

package nodelog

import (
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ReadFinalParts is ReadRecords for the Final part of each transaction. It does not read the other parts.
// An error drops no record, since the backup may still need it.
func (t *TenantLog) ReadFinalParts(after, through chain.Txid) (records chain.Records, ok bool) {
	if !t.holdsRange(after, through) {
		return nil, false
	}
	return func(yield func(chain.Record, error) bool) {
		cursor := recordCursor{tenant: t, txid: after + 1, through: through}
		for cursor.txid <= through {
			if err := cursor.readNext(); err != nil {
				yield(chain.Record{}, fmt.Errorf("read txid %d of tenant %s from the local log: %w", cursor.txid, t.id, err))
				return
			}
			if !cursor.entry.Record.Final {
				cursor.skipToLastPart()
			} else if !yield(cursor.entry.Record, nil) {
				return
			}
		}
	}, true
}

// skipToLastPart does nothing if the transaction has been released, which the next read reports.
func (c *recordCursor) skipToLastPart() {
	c.tenant.log.mutex.Lock()
	defer c.tenant.log.mutex.Unlock()
	if index := c.tenant.searchLocked(c.txid+1, 0) - 1; index >= 0 && c.tenant.extents[index].txid == c.txid {
		c.part, c.extents = c.tenant.extents[index].part, nil
	}
}

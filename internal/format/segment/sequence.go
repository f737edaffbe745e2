package segment

import (
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// SequenceChecker checks that records form consecutive whole transactions.
// The zero value accepts any first txid.
type SequenceChecker struct {
	started  bool
	nextTxid chain.Txid
	nextPart uint32
	lastTime chain.Time
}

// NewSequenceChecker returns a SequenceChecker that expects firstTxid first.
func NewSequenceChecker(firstTxid chain.Txid) *SequenceChecker {
	return &SequenceChecker{started: true, nextTxid: firstTxid}
}

// GetNextRecord returns the txid and part that the next record must have.
func (c *SequenceChecker) GetNextRecord() (chain.Txid, uint32) { return c.nextTxid, c.nextPart }

// CheckRecord returns an error unless record is valid and follows the previous one.
func (c *SequenceChecker) CheckRecord(record chain.Record) error {
	if !c.started {
		c.started, c.nextTxid = true, record.Txid
	}
	if record.Txid != c.nextTxid || record.Part != c.nextPart {
		return fmt.Errorf("record is txid %d part %d, expected txid %d part %d", record.Txid, record.Part, c.nextTxid, c.nextPart)
	}
	previousPage := uint32(0)
	for _, patch := range record.Patches {
		if patch.Page <= previousPage || patch.Page > record.PageCount {
			return fmt.Errorf("txid %d patches page %d, expected a page from %d to %d", record.Txid, patch.Page, previousPage+1, record.PageCount)
		}
		previousPage = patch.Page
	}
	if !record.Final {
		c.nextPart++
		return nil
	}
	if record.Time < c.lastTime {
		return fmt.Errorf("txid %d has commit time %s, before the previous commit time %s", record.Txid, record.Time, c.lastTime)
	}
	c.nextTxid, c.nextPart, c.lastTime = record.Txid+1, 0, record.Time
	return nil
}

// CheckEnd returns an error unless the records so far are one or more whole transactions.
func (c *SequenceChecker) CheckEnd() error {
	if !c.started {
		return errors.New("segment has no transaction")
	}
	if c.nextPart != 0 {
		return fmt.Errorf("txid %d has no final part after %d parts", c.nextTxid, c.nextPart)
	}
	return nil
}

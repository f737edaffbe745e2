package nodelog

import (
	"fmt"
	"sort"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// ReadLastPosition returns the position of the tenant's last readable transaction at or below maxTxid.
func (t *TenantLog) ReadLastPosition(maxTxid chain.Txid) (chain.Position, bool) {
	position, ok, _ := t.findLastPosition(maxTxid)
	return position, ok
}

// findLastPosition is ReadLastPosition. It returns an error if the failure of a read is temporary.
func (t *TenantLog) findLastPosition(maxTxid chain.Txid) (position chain.Position, ok bool, err error) {
	for {
		t.log.mutex.Lock()
		index := t.searchLocked(min(maxTxid, t.head.Txid)+1, 0)
		var last extent
		if index > 0 {
			last = t.extents[index-1]
		}
		t.log.mutex.Unlock()
		if index == 0 {
			return chain.Position{}, false, nil
		}
		cursor := recordCursor{tenant: t, txid: last.txid, through: last.txid, part: last.part}
		if err = cursor.readNext(); err == nil {
			return cursor.entry.Record.Position, cursor.entry.Record.Final, nil
		} else if logfile.IsResourceShortage(err) {
			return chain.Position{}, false, err
		}
		t.dropUnreadable(last.txid, err)
	}
}

// LocateTransaction returns the directory of the log that holds txid, and the offset after its last record.
func (t *TenantLog) LocateTransaction(txid chain.Txid) (directory string, end uint64, ok bool) {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	index := t.searchLocked(txid+1, 0) - 1
	if index < 0 || t.extents[index].txid != txid {
		return "", 0, false
	}
	return t.extents[index].file.Directory(), t.extents[index].end(), true
}

// TruncateAt keeps the records that lead to position, a point of the tenant's
// chain. A crashed node may have logged transactions that the seal of its
// stream does not include, so without that exact transaction no record stays.
// After an error the records are unchanged.
func (t *TenantLog) TruncateAt(position chain.Position) error {
	found, ok, err := t.findLastPosition(position.Txid)
	if err != nil {
		return fmt.Errorf("read txid %d of tenant %s from the local log: %w", position.Txid, t.id, err)
	}
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	t.head = position
	if ok && found == position {
		t.truncateLocked(position.Txid + 1)
	} else {
		t.truncateLocked(0)
	}
	return nil
}

// ReadPositionsAround returns those of the last commit at or before point and
// its successor that the log holds, up to maxTxid. point has a txid or a time.
func (t *TenantLog) ReadPositionsAround(point chain.Point, maxTxid chain.Txid) (positions []chain.Position) {
	if point.Txid == nil {
		point = chain.AtTxid(t.searchTime(*point.Time, maxTxid))
	}
	for _, txid := range []chain.Txid{*point.Txid, *point.Txid + 1} {
		if position, ok := t.ReadLastPosition(min(txid, maxTxid)); ok && position.Txid == txid {
			positions = append(positions, position)
		}
	}
	return positions
}

// searchTime returns the txid before the first record whose commit time exceeds limit, or maxTxid.
func (t *TenantLog) searchTime(limit chain.Time, maxTxid chain.Txid) chain.Txid {
	return chain.Txid(sort.Search(int(maxTxid), func(txid int) bool {
		next, ok := t.ReadLastPosition(chain.Txid(txid + 1))
		return ok && next.Time > limit
	}))
}

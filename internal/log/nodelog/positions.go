package nodelog

import (
	"cmp"
	"errors"
	"sort"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ErrTemporary marks a read error after which the log still has the records.
var ErrTemporary = errors.New("temporary read error")

// ReadLastPosition returns the position of the tenant's last readable transaction at or below maxTxid.
// It skips damaged transactions. After any other read error it is unknown what the log holds.
func (t *TenantLog) ReadLastPosition(maxTxid chain.Txid) (position chain.Position, ok bool, err error) {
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
		} else if err = t.handleReadError(last.txid, err); errors.Is(err, ErrTemporary) {
			return chain.Position{}, false, err
		}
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
	found, ok, err := t.ReadLastPosition(position.Txid)
	if err != nil {
		return err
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
// The result is a hint that saves reads of the store, so it omits a position that cannot be read.
func (t *TenantLog) ReadPositionsAround(point chain.Point, maxTxid chain.Txid) (positions []chain.Position) {
	if point.Txid == nil {
		txid, err := t.searchTime(*point.Time, maxTxid)
		if err != nil {
			return nil
		}
		point = chain.AtTxid(txid)
	}
	for _, txid := range []chain.Txid{*point.Txid, *point.Txid + 1} {
		if position, ok, err := t.ReadLastPosition(min(txid, maxTxid)); err == nil && ok && position.Txid == txid {
			positions = append(positions, position)
		}
	}
	return positions
}

// searchTime returns the txid before the first record whose commit time exceeds limit, or maxTxid.
func (t *TenantLog) searchTime(limit chain.Time, maxTxid chain.Txid) (_ chain.Txid, err error) {
	found := sort.Search(int(maxTxid), func(txid int) bool {
		next, ok, readErr := t.ReadLastPosition(chain.Txid(txid + 1))
		err = cmp.Or(err, readErr)
		return ok && next.Time > limit
	})
	return chain.Txid(found), err
}

package nodelog

import "bilberry.dev/bilberry/internal/base/chain"

// FindLastTxid returns the highest txid up to maxTxid of which the log has a record, or 0. It does no I/O.
func (t *TenantLog) FindLastTxid(maxTxid chain.Txid) chain.Txid {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if index := t.searchLocked(min(maxTxid, t.head.Txid)+1, 0); index > 0 {
		return t.extents[index-1].txid
	}
	return 0
}

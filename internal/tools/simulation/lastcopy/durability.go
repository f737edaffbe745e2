package lastcopy

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// ListDurableLogCopies returns, in order, the nodes on which a log would hold the end of a transaction
// after any power loss.
func (o *Oracle) ListDurableLogCopies(tenant chain.TenantID, txid chain.Txid) (nodes []string) {
	for node, disk := range o.options.Disks() {
		durable := disk.CloneDurable()
		for _, filePath := range durable.ListFiles() {
			if !logFilePattern.MatchString(filePath) {
				continue
			}
			visitEntries(durable.NewProcess(nil), filePath, func(entry *nodelog.Entry) {
				if entry.Kind == nodelog.KindRecord && entry.Tenant == tenant && entry.Record.Txid == txid &&
					entry.Record.Final {
					nodes = append(nodes, node)
				}
			})
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// WasStored reports whether the store has ever held the transaction txid, or a generation that starts at it.
func (o *Oracle) WasStored(tenant chain.TenantID, txid chain.Txid) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	at := point{tenant, txid}
	if !o.known.wasStored(at) {
		o.observeStore()
	}
	return o.known.wasStored(at)
}

func (k *knowledge) wasStored(at point) bool {
	_, hasChecksum := k.checksums[at]
	return hasChecksum || k.published[at] || k.compacted[at]
}

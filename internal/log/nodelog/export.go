package nodelog

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ExportRecords replaces directory with a log that holds the tenant's whole transactions above after.
func (t *TenantLog) ExportRecords(ctx context.Context, directory string, after chain.Txid) error {
	t.log.mutex.Lock()
	end := t.searchLocked(t.head.Txid+1, 0)
	ranges := t.listRangesLocked(t.extents[min(t.searchLocked(after+1, 0), end):end])
	t.log.mutex.Unlock()
	_, err := copyRanges(ctx, t.log.disk, directory, ranges)
	return err
}

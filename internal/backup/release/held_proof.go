package release

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// ProveHeldTxid returns nil if txid, which has expired in the tenant of reader, restores from the objects
// that are held for its forks, or if nothing is held for it.
func ProveHeldTxid(ctx context.Context, reader *restore.Reader, txid chain.Txid, options restore.Options) error {
	_, err := reader.SelectHistoryOf(txid).Verify(ctx, chain.AtTxid(txid), options)
	if failure.CodeOf(err) == failure.PointExpired {
		return nil
	}
	return err
}

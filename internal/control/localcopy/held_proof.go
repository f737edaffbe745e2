package localcopy

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// provePinnedTxid returns nil unless expired is before the tenant's history, and is the last path to a txid that
// a fork pins. The first such txid is enough, since the files lead to the later ones only through it.
func (c *Copy) provePinnedTxid(ctx context.Context, expired state) error {
	// The state may have expired since any earlier read of the manifest.
	reader, err := restore.OpenVerified(ctx, c.options.Store, c.id)
	if err != nil {
		return err
	}
	txids := reader.Manifest().ListHeldTxids(expired.position.Txid)
	if len(txids) == 0 {
		return nil
	}
	held := collection{Copy: c, reader: reader.SelectHistoryOf(txids[0])}
	if expired.isSparse && held.provePresentPages(ctx, expired) == nil {
		return nil
	}
	proofErr := c.options.Backups.ProveHeldTxid(ctx, reader, txids[0])
	if !failure.IsDamage(proofErr) {
		return proofErr
	}
	// Files that lead to no pinned txid are no copy of one.
	if err := held.checkPath(ctx, expired.position.Txid, txids[0]); IsUnusable(err) {
		return nil
	} else if err != nil {
		return err
	}
	return proofErr
}

// provePinnedRecords reads the held segments of the expired txids that the log has and a fork pins.
func (c *collection) provePinnedRecords(ctx context.Context) error {
	current := c.reader.Manifest()
	txids := c.listLoggedHeldTxids(current)
	if len(txids) == 0 {
		return nil
	}
	return verify.CheckSegments(ctx, c.options.Store, current.ListHeldSegments(func(first, last chain.Txid) bool {
		return c.getLog().FindLastTxid(min(last, slices.Max(txids))) >= first
	})...)
}

// checkPath returns nil if the log and then the store have the transactions above after, up to through.
func (c *collection) checkPath(ctx context.Context, after, through chain.Txid) error {
	if last, ok, err := c.getLog().ReadLastPosition(through); err != nil {
		return err
	} else if ok && last.Txid > after {
		if _, ok := c.getLog().ReadRecords(after, last.Txid); ok {
			after = last.Txid
		}
	}
	if after == through {
		return nil
	}
	for _, err := range c.reader.ReadSurvivingRecords(ctx, after, through) {
		if err != nil {
			return err
		}
	}
	return nil
}

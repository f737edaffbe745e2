package tenant

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// A crashed owner may have logged transactions that the seal of its stream left out. Their txids
// are then used again, so a local record counts only if the store confirms it or a later one.

// confirmedRecords is the part of a tenant's log that is on its chain.
type confirmedRecords struct {
	log *nodelog.TenantLog
	// last is nil if no record is confirmed.
	last *chain.Position
	// damage is set if a damaged object left it unknown whether the records after last are on the chain.
	damage error
}

// ReadRecords is nodelog.TenantLog.ReadRecords without the records after last.
func (r confirmedRecords) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	if after < through && (r.last == nil || through > r.last.Txid) {
		return nil, false
	}
	return r.log.ReadRecords(after, through)
}

// findStart returns the lowest txid after which the log has every record through last, which is not nil.
func (r confirmedRecords) findStart() chain.Txid {
	return chain.Txid(sort.Search(int(r.last.Txid), func(after int) bool {
		_, ok := r.log.ReadRecords(chain.Txid(after), r.last.Txid)
		return ok
	}))
}

// confirmRecords compares the local log with the chain that ends at head. It reads
// the store only if the last record is none of the positions in the manifest.
func (c *localCopy) confirmRecords(
	ctx context.Context, reader *restore.Reader, head chain.Position,
) (_ confirmedRecords, err error) {
	confirmed := confirmedRecords{log: c.getLog()}
	last, hasRecords := confirmed.log.ReadLastPosition(head.Txid)
	if !hasRecords {
		return confirmed, nil
	}
	for _, recorded := range listRecordedPositions(reader.Manifest(), head) {
		if local, ok := confirmed.log.ReadLastPosition(recorded.Txid); ok && local == recorded {
			confirmed.last = &local
			break
		}
	}
	isBeyondChain := func(txid int) bool {
		local, ok := confirmed.log.ReadLastPosition(chain.Txid(txid))
		if !ok || confirmed.last != nil && local.Txid <= confirmed.last.Txid {
			return false
		}
		if _, isRetired := reader.Manifest().FindGap(local.Txid-1, local.Txid); isRetired {
			return true
		}
		switch stored, resolveErr := reader.Resolve(ctx, chain.AtTxid(local.Txid)); {
		case resolveErr == nil && stored == local:
			confirmed.last = &local
			return false
		case failure.CodeOf(resolveErr) == failure.PointExpired:
			return false
		case failure.IsDamage(resolveErr):
			isPublished, offsetErr := c.isPublished(ctx, local.Txid)
			if isPublished {
				confirmed.last = &local
				return false
			}
			confirmed.damage, err = resolveErr, cmp.Or(err, offsetErr)
		default:
			err = cmp.Or(err, resolveErr)
		}
		return true
	}
	if isBeyondChain(int(last.Txid)) {
		sort.Search(int(last.Txid), func(txid int) bool { return err != nil || isBeyondChain(txid) })
	}
	return confirmed, err
}

// isPublished confirms the local record of txid by its log offset, which needs no object that holds txid.
func (c *localCopy) isPublished(ctx context.Context, txid chain.Txid) (bool, error) {
	directory, end, ok := c.getLog().LocateTransaction(txid)
	if !ok {
		return false, nil
	}
	return c.host.Leader.IsPublished(ctx, directory, end)
}

// listRecordedPositions returns head and the positions in current that precede it, latest first.
func listRecordedPositions(current *manifest.Manifest, head chain.Position) []chain.Position {
	positions := []chain.Position{head, current.Owner.Start, current.Compacted}
	for _, owner := range current.FormerOwners {
		positions = append(positions, owner.Start)
	}
	for _, generation := range current.Generations {
		positions = append(positions, generation.Base, generation.End())
	}
	positions = slices.DeleteFunc(positions, func(position chain.Position) bool { return position.Txid > head.Txid })
	slices.SortFunc(positions, func(a, b chain.Position) int { return cmp.Compare(b.Txid, a.Txid) })
	return slices.Compact(positions)
}

// applyTo replays the records that follow the position of pages, if the log has them all, and checkpoints them.
func (r confirmedRecords) applyTo(ctx context.Context, pages *pagestore.Store) error {
	if r.last == nil || r.last.Txid <= pages.Position().Txid {
		return nil
	}
	records, ok := r.ReadRecords(pages.Position().Txid, r.last.Txid)
	if !ok {
		return nil
	}
	return errors.Join(pages.Replay(ctx, records), pages.Checkpoint(ctx))
}

// dropVoidRecords keeps only the local records that are on the chain that ends at head.
func (c *localCopy) dropVoidRecords(ctx context.Context, reader *restore.Reader, head chain.Position) error {
	confirmed, err := c.confirmRecords(ctx, reader, head)
	if err == nil {
		err = errors.Join(c.setAsideUnconfirmedRecords(ctx, confirmed, head),
			c.setAsideRetiredRecords(ctx, reader.Manifest(), head))
	}
	if err != nil {
		return err
	}
	return c.notify(ctx, lifecycle.Event{Kind: lifecycle.ChainEndVerified}, handlers{
		lifecycle.DropVoidRecords: reportOutcome(func(context.Context) error {
			return confirmed.log.TruncateAt(*cmp.Or(confirmed.last, &head))
		}),
	})
}

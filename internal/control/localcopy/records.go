package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sort"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// A crashed owner may have logged transactions that the seal of its stream left out. Their txids
// are then used again, so a local record counts only if the store confirms it or a later one.

// recordsExtension marks a retired directory of records that are not on the chain. Only an operator removes it.
const recordsExtension = ".records"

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
func (c *Copy) confirmRecords(
	ctx context.Context, reader *restore.Reader, head chain.Position,
) (_ confirmedRecords, err error) {
	confirmed := confirmedRecords{log: c.getLog()}
	last, hasRecords, err := confirmed.log.ReadLastPosition(head.Txid)
	if err != nil || !hasRecords {
		return confirmed, err
	}
	for _, recorded := range listRecordedPositions(reader.Manifest(), head) {
		if local, ok, err := confirmed.log.ReadLastPosition(recorded.Txid); err != nil {
			return confirmed, err
		} else if ok && local == recorded {
			confirmed.last = &local
			break
		}
	}
	isBeyondChain := func(txid int) bool {
		local, ok, readErr := confirmed.log.ReadLastPosition(chain.Txid(txid))
		if err = cmp.Or(err, readErr); !ok || confirmed.last != nil && local.Txid <= confirmed.last.Txid {
			return false
		}
		if _, isInGap := reader.Manifest().FindGap(local.Txid-1, local.Txid); isInGap {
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
func (c *Copy) isPublished(ctx context.Context, txid chain.Txid) (bool, error) {
	directory, end, ok := c.getLog().LocateTransaction(txid)
	if !ok {
		return false, nil
	}
	return c.options.Leader.IsPublished(ctx, directory, end)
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

// DropVoidRecords keeps only the local records that are on the chain that ends at head. The tenant must not be served.
// It retires the records that were acknowledged, or that damage kept from being confirmed and may be an only copy.
func (c *Copy) DropVoidRecords(ctx context.Context, reader *restore.Reader, head chain.Position) error {
	c.ReclaimLog()
	confirmed, err := c.confirmRecords(ctx, reader, head)
	if err != nil {
		return err
	}
	last, hasRecords, err := c.getLog().ReadLastPosition(head.Txid)
	if after := cmp.Or(confirmed.last, &chain.Position{}).Txid; confirmed.damage != nil && hasRecords && last.Txid > after {
		err = c.retireRecords(ctx, after, last)
	}
	if err = errors.Join(err, c.retireRecordsInGap(ctx, reader.Manifest(), head)); err != nil {
		return err
	}
	return confirmed.log.TruncateAt(*cmp.Or(confirmed.last, &head))
}

// retireRecordsInGap retires the records in a gap of current, whose chain ends at head. They were
// published in a pack that is lost, so they lie below the seal, where the quarantine does not look.
func (c *Copy) retireRecordsInGap(ctx context.Context, current *manifest.Manifest, head chain.Position) error {
	last, hasRecords, err := c.getLog().ReadLastPosition(head.Txid)
	gap, isInGap := current.FindGap(last.Txid-1, last.Txid)
	if err != nil || !hasRecords || !isInGap {
		return err
	}
	if last.Txid <= gap.Recovered.Txid {
		if err := c.proveRecovered(ctx, current, last); !isMissingFromStore(err) && failure.CodeOf(err) != failure.PointExpired {
			return err
		}
	}
	return c.retireRecords(ctx, gap.Parent.Txid, last)
}

// proveRecovered returns nil if intact segments of current hold the local records through last.
func (c *Copy) proveRecovered(ctx context.Context, current *manifest.Manifest, last chain.Position) error {
	stored, err := restore.NewReader(c.options.Store, current, nil).Resolve(ctx, chain.AtTxid(last.Txid))
	if err != nil {
		return err
	}
	if stored != last {
		return failure.Errorf(failure.Conflict, "txid %d of tenant %q differs between the store and the log", last.Txid, current.Name)
	}
	return c.options.Backups.ProveLogRedundant(ctx, c.id, c.getLog(), last.Txid)
}

// retireRecords copies the records above after to a directory that is named after last, unless that exists.
func (c *Copy) retireRecords(ctx context.Context, after chain.Txid, last chain.Position) error {
	files, parent := c.options.FS, filepath.Join(c.options.Config.DataDir, retiredDirectory)
	name := fmt.Sprintf("%s-%d-%d%s", c.id, last.Txid, int64(last.Time), recordsExtension)
	if _, err := files.Stat(filepath.Join(parent, name)); err == nil {
		return files.Sync(parent) // An earlier call may have failed after its rename.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporary := c.newTemporaryPath()
	if err := c.getLog().ExportRecords(ctx, temporary, after); err != nil {
		return errors.Join(fmt.Errorf("copy the records of tenant %s: %w", c.id, err), files.RemoveAll(temporary))
	}
	slog.Error("log records hold commits that the backup lacks, and are retired",
		"tenant_id", c.id, "last_txid", last.Txid, "path", filepath.Join(parent, name))
	return c.moveToRetired(temporary, name)
}

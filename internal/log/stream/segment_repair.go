package stream

import (
	"context"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// repairSegment is RepairPieces for a piece with objects of its own. It does not hold the transactions in memory.
func (s storage) repairSegment(ctx context.Context, piece TenantPiece, entries nodelog.Entries) error {
	var damaged []chain.ObjectRef
	for _, object := range piece.Segment.Objects {
		if _, err := objectstore.GetVerified(ctx, s.store, object); failure.IsDamage(err) {
			damaged = append(damaged, object)
		} else if err != nil {
			return err
		}
	}
	if len(damaged) == 0 {
		return nil
	}
	start, isReproduced, err := piece.findLogOffset(entries)
	if isReproduced {
		isReproduced, err = segmentstore.ReproduceObjects(ctx, s.store, piece.Tenant, *piece.Segment, piece.selectRecords(entries, start), damaged)
	}
	switch {
	case err != nil:
		return fmt.Errorf("write %s again: %w", damaged[0].Key, err)
	case isReproduced:
		slog.Error("damaged objects of a piece are written again from a log replica", "object_count", len(damaged), "key", damaged[0].Key)
	default:
		piece.logFailedRepair(damaged[0].Key)
	}
	return nil
}

// findLogOffset returns the offset of the piece's first record, if entries has the piece without a gap.
// Records of that txid before the offset belong to transactions that were rolled back.
func (p TenantPiece) findLogOffset(entries nodelog.Entries) (start uint64, isFound bool, _ error) {
	var previousEnd uint64
	for entry, err := range entries {
		if err != nil {
			return 0, false, err
		}
		isFound, previousEnd = isFound && entry.Offset == previousEnd, entry.End
		if entry.Tenant != p.Tenant || entry.Kind != nodelog.KindRecord {
			continue
		}
		if entry.Record.Txid == p.FirstTxid && entry.Record.Part == 0 {
			start, isFound = entry.Offset, true
		}
		if p.endsWith(&entry.Record) {
			return start, isFound, nil
		}
	}
	return 0, false, nil
}

func (p TenantPiece) endsWith(record *chain.Record) bool {
	return record.Final && record.Txid == p.LastTxid && record.Time == p.LastTime
}

// selectRecords yields the piece's records, of which the first is at the log offset start.
func (p TenantPiece) selectRecords(entries nodelog.Entries, start uint64) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for entry, err := range entries {
			if err == nil && (entry.Offset < start || entry.Tenant != p.Tenant || entry.Kind != nodelog.KindRecord) {
				continue
			}
			if !yield(entry.Record, err) || err != nil || p.endsWith(&entry.Record) {
				return
			}
		}
	}
}

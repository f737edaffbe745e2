package restore

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
)

// FindPendingLoss returns the loss of the owner's stream for which m needs a gap, or nil.
// streamTail is that of m.Owner. It also counts an attachment that is not published yet as lost.
func FindPendingLoss(m *manifest.Manifest, streamTail stream.Tail) *pack.Loss {
	if loss := streamTail.Loss; loss != nil && !m.IsWrittenAfter(loss.Slot.Epoch) {
		return loss
	}
	return nil
}

// findEvidentLoss is FindPendingLoss for a reader, which leaves out an ownership that began after the loss.
func findEvidentLoss(m *manifest.Manifest, streamTail stream.Tail) *pack.Loss {
	if loss := FindPendingLoss(m, streamTail); loss != nil && (streamTail.Found || m.Owner.ClosedTime <= loss.EndTime) {
		return loss
	}
	return nil
}

// describePendingLoss returns the error for the points after the head of loaded, whose loss is not nil.
func (v *view) describePendingLoss(loaded *tail) error {
	owner, first := v.manifest.Owner.Stream, loaded.head.Txid+1
	key := loaded.loss.Slot.Key(owner)
	return failure.Errorf(failure.ObjectMissing, "generation %s: txids from %d, and the times after %s, may be lost: "+
		"the loss of the log of node %s from pack %s on was accepted",
		v.findGenerationID(first), first, loaded.closedTime, owner.Node, key).WithKey(key)
}

// resolveAtGap decides the points in a gap, and the times between its parent and its start.
func resolveAtGap(m *manifest.Manifest, point chain.Point) (position chain.Position, isDecided bool, err error) {
	for _, gap := range m.Gaps {
		switch last := gap.GetLastRestorable(); {
		case point.Txid != nil && gap.ContainsTxid(*point.Txid) && *point.Txid > last.Txid,
			point.Time != nil && gap.FromTime <= *point.Time && *point.Time < gap.Base.Time:
			return chain.Position{}, true, gap.Err()
		case point.Time != nil && last.Time <= *point.Time && *point.Time < gap.FromTime:
			return last, true, nil
		}
	}
	return chain.Position{}, false, nil
}

// findUncertaintyInGap returns failure.TimestampUncertain if limit is in a gap but may really follow it,
// because a clock was ahead when the gap ended. Otherwise it returns nil.
func (v *view) findUncertaintyInGap(ctx context.Context, limit chain.Time) error {
	for _, gap := range v.manifest.Gaps {
		if limit < gap.FromTime || limit >= gap.Base.Time {
			continue
		}
		err := v.checkCertain(ctx, limit, gap.GetLastRestorable())
		if failure.CodeOf(err) != failure.TimestampUncertain {
			continue
		}
		if toTxid := failure.From(err).ToTxid; toTxid == nil || *toTxid >= gap.Base.Txid {
			return fmt.Errorf("%w; txids %d to %d are lost", err, gap.GetLastRestorable().Txid+1, gap.Base.Txid-1)
		}
	}
	return nil
}

// ReadSurvivingRecords is ReadRecords for a range that may span gaps, whose txids it leaves out.
func (r *Reader) ReadSurvivingRecords(ctx context.Context, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for from := after; from < through; {
			to, next := through, through
			if gap, ok := r.Manifest().FindCrossedGap(from, through); ok {
				to, next = gap.Parent.Txid, gap.Base.Txid
			}
			for record, err := range r.ReadRecords(ctx, from, to) {
				if !yield(record, err) || err != nil {
					return
				}
			}
			from = next
		}
	}
}

// FindLastReadable returns the last position up to head that the uncompacted transactions lead to.
// It reads those after the newest snapshot, and assumes that the chain up to them is intact.
func (r *Reader) FindLastReadable(ctx context.Context, head chain.Position) (chain.Position, error) {
	m := r.Manifest()
	last := m.Compacted
	for _, generation := range m.Generations {
		if (generation.Snapshot != nil || generation.Reason == manifest.ReasonAcceptedLoss) && generation.Base.Txid > last.Txid {
			last = generation.Base
		}
	}
	// ReadRecords may fail before it yields the records that precede a damaged object, so the range is bisected.
	for through := head.Txid; last.Txid < through; {
		limit, err := through, r.advanceThrough(ctx, &last, through)
		for failure.IsDamage(err) && limit > last.Txid+1 {
			through, limit = limit-1, last.Txid+(limit-last.Txid)/2
			err = r.advanceThrough(ctx, &last, limit)
		}
		if failure.IsDamage(err) {
			break
		} else if err != nil {
			return last, fmt.Errorf("find the last readable txid: %w", err)
		}
	}
	return last, nil
}

// advanceThrough moves last over the whole transactions that it can read, up to through.
func (r *Reader) advanceThrough(ctx context.Context, last *chain.Position, through chain.Txid) error {
	for record, err := range r.ReadRecords(ctx, last.Txid, through) {
		if err != nil {
			return err
		}
		if record.Final {
			*last = record.Position
		}
	}
	return nil
}

package repair

import (
	"cmp"
	"context"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// OfferedHistory is the transactions above After, up to Through, that another node holds of this chain.
type OfferedHistory struct {
	After, Through chain.Txid
	Read           func(after, through chain.Txid) chain.Records
}

// offeredLog is an OfferedHistory in addition to the local log.
type offeredLog struct {
	OfferedHistory
	local compaction.Log
}

func (l offeredLog) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	if records, ok := l.local.ReadRecords(after, through); ok || after < l.After || through > l.Through {
		return records, ok
	}
	return func(yield func(chain.Record, error) bool) { l.Read(after, through)(yield) }, true
}

// RepairHistory commits a segment for each transaction of offered that has no intact one. It is idempotent.
// It returns the damage that remains in that range. The caller excludes verifications.
func (r *Repairer) RepairHistory(ctx context.Context, offered OfferedHistory) error {
	compactor, repairer := *r.Compactor, *r
	compactor.Log, repairer.Compactor = offeredLog{offered, r.Compactor.Log}, &compactor
	return r.RewriteLock.Run(ctx, func() error {
		if err := repairer.fillSkippedRanges(ctx); err != nil {
			return err
		}
		remaining := verify.Findings{}
		if err := repairer.replaceSegmentsOf(ctx, offered, remaining); err != nil {
			return err
		}
		tailErr := compactor.CompactTail(ctx, min(offered.Through, r.Chain.GetHeadTxid()), compaction.ReturnDamage)
		if err := cmp.Or(remaining.AddDamage(tailErr), r.recordMarks(ctx, nil)); err != nil {
			return err
		}
		return remaining.GetFirstError()
	})
}

// replaceSegmentsOf reads the segments that overlap offered, and adds those that stay damaged to remaining.
func (r *Repairer) replaceSegmentsOf(ctx context.Context, offered OfferedHistory, remaining verify.Findings) error {
	generations, err := catalog.ReadGenerationsAround(ctx, r.Tenant.DataStore, r.Committer.Manifest(), offered.After, offered.Through)
	if err != nil {
		return err
	}
	for _, generation := range generations {
		for _, ref := range generation.Segments {
			if ref.Last.Txid <= offered.After || ref.FirstTxid > offered.Through {
				continue
			}
			checkErr := verify.CheckSegments(ctx, r.Tenant.DataStore, ref)
			if failure.IsDamage(checkErr) {
				if mark, err := r.replaceSegment(ctx, generation.ID, ref); mark == nil || err != nil {
					checkErr = err
				}
			}
			if err := remaining.AddDamage(checkErr); err != nil {
				return err
			}
		}
	}
	return nil
}

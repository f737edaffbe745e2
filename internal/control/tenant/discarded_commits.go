package tenant

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// describeRestore counts the commits that record discards. It may continue from known, an earlier result of readLineage.
// A failure leaves the count unknown, because the restore may be committed.
func (t *Tenant) describeRestore(ctx context.Context, record manifest.RestoreRecord, known *manifest.Lineage) adminapi.RestoreResult {
	result := adminapi.RestoreResult{UndoTxid: record.Txid - 1, Receipt: adminapi.NewReceipt(record.Target)}
	lineage, err := t.readLineage(ctx, result.UndoTxid, known)
	if count, isKnown := lineage.CountDiscardedCommits(result.UndoTxid, record.ParentTxid); isKnown {
		result.DiscardedCommitCount = &count
	} else if err != nil {
		result.UnknownCountReason = fmt.Sprintf("the commits after txid %d could not be read: %v", lineage.Through, err)
	} else {
		result.UnknownCountReason = fmt.Sprintf("the count depends on txids whose in-place restores are not recorded: "+
			"from before the upgrade, before the last %d restores, or in a lost range", manifest.MaxLinkCount)
	}
	return result
}

// readLineage extends the manifest's lineage, or known if that is longer, through a committed txid.
// With an error it returns the part that it has read.
func (t *Tenant) readLineage(ctx context.Context, through chain.Txid, known *manifest.Lineage) (*manifest.Lineage, error) {
	current := t.getBackup().Manifest()
	lineage := current.GetLineage()
	if lineage.AdvanceTo(current.Compacted.Txid, current.Gaps); known != nil && known.Through > lineage.Through {
		lineage = known
	}
	for lineage.Through < through {
		end, next := through, through
		if gap, isFound := current.FindGap(lineage.Through, through); isFound {
			end, next = gap.Parent.Txid, gap.Base.Txid
		} else if start := current.Owner.Start.Txid; lineage.Through < start && start < through {
			end, next = start, start
		}
		if err := t.extendLineage(ctx, lineage, end); err != nil {
			return lineage, err
		}
		lineage.AdvanceTo(next, current.Gaps)
	}
	return lineage, nil
}

// extendLineage prefers the node log, which has the uncompacted transactions of this owner.
func (t *Tenant) extendLineage(ctx context.Context, lineage *manifest.Lineage, through chain.Txid) error {
	if lineage.Through >= through {
		return nil
	}
	// A compaction may release the records while they are read.
	if records, isHeld := t.log.ReadFinalParts(lineage.Through, through); isHeld && addRecords(lineage, records) == nil {
		return nil
	}
	if err := t.waitUntilPublished(ctx, chain.AtTxid(through)); err != nil {
		return err
	}
	return addRecords(lineage, t.getBackup().NewReader().ReadRecords(ctx, lineage.Through, through))
}

func addRecords(lineage *manifest.Lineage, records chain.Records) error {
	for _, err := range lineage.Observe(records) {
		if err != nil {
			return err
		}
	}
	return nil
}

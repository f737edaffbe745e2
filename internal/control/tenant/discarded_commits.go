package tenant

import (
	"context"
	"fmt"
	"sync"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

var errLinksUnknown = fmt.Errorf("the count depends on txids whose in-place restores are not recorded: "+
	"from before the upgrade, before the last %d restores, or in a lost range", manifest.MaxLinkCount)

// knownLineages has what was read beside a restore. Each lineage may be nil or incomplete.
type knownLineages struct {
	own, source *manifest.Lineage
	// sourceReader, if not nil, has every txid of the source that the tenant has continued.
	sourceReader *restore.Reader
}

// readLineages reads what describeRestore is likely to need. That repeats a failed read.
func (r restoreTarget) readLineages(ctx context.Context) (known knownLineages) {
	var reads sync.WaitGroup
	if !r.isOwnPoint() {
		known.sourceReader = r.reader
	}
	if origin, _ := r.tenant.getBackup().Manifest().FindOrigin(); !r.isOwnPoint() && r.position.Txid != origin.Txid {
		reads.Go(func() { known.source, _ = readStoredLineage(ctx, r.reader, max(r.position.Txid, origin.Txid), nil) })
	}
	known.own, _ = r.tenant.readLineage(ctx, r.tenant.log.DurableTxid(), nil)
	reads.Wait()
	return known
}

// describeRestore counts the commits that record discards. A failure leaves the count unknown, because the restore may be committed.
func (t *Tenant) describeRestore(ctx context.Context, record manifest.RestoreRecord, known knownLineages) adminapi.RestoreResult {
	result := adminapi.RestoreResult{UndoTxid: record.Txid - 1, Receipt: adminapi.NewReceipt(record.Target)}
	lineage, err := t.readLineage(ctx, result.UndoTxid, known.own)
	restoreLink := manifest.Link{Txid: record.Txid, ParentTxid: record.ParentTxid}
	if t.isLinkToSource(record) {
		restoreLink.SourceTxid, restoreLink.HasSourceTxid = record.Target.Txid, true
	}
	step := discardStep{current: t.getBackup().Manifest(), lineage: lineage, readErr: err, head: result.UndoTxid, target: restoreLink}
	if count, err := step.countCommits(ctx, t.host.Store, known); err != nil {
		result.UnknownCountReason = err.Error()
	} else {
		result.DiscardedCommitCount = &count
	}
	return result
}

// isLinkToSource reports whether the tenant is a fork of whose own txids record keeps none. Its target is then a txid of the source.
func (t *Tenant) isLinkToSource(record manifest.RestoreRecord) bool {
	origin, isFork := t.getBackup().Manifest().FindOrigin()
	return isFork && record.ParentTxid == origin.Txid
}

// discardStep is the part of a restore's path that lies in one tenant: from head to the parent of target.
type discardStep struct {
	current *manifest.Manifest
	// lineage may end early if readErr is set.
	lineage *manifest.Lineage
	readErr error
	head    chain.Txid
	target  manifest.Link
}

// countCommits adds the discarded commits of a fork's source, if the two states continue different txids of that.
func (s discardStep) countCommits(ctx context.Context, store objectstore.Store, known knownLineages) (uint64, error) {
	count, isKnown := s.lineage.CountDiscardedCommits(s.head, s.target.ParentTxid)
	if !isKnown && s.readErr != nil {
		return 0, fmt.Errorf("the commits after txid %d could not be read: %w", s.lineage.Through, s.readErr)
	} else if !isKnown {
		return 0, errLinksUnknown
	}
	origin, isFork := s.current.FindOrigin()
	if !isFork {
		return count, nil
	}
	from, to := s.lineage.FindSourceLink(s.head, origin.Txid), s.target
	if !to.HasSourceTxid {
		to = s.lineage.FindSourceLink(to.ParentTxid, origin.Txid)
	}
	switch {
	case from == to:
		return count, nil
	case !from.HasSourceTxid || !to.HasSourceTxid:
		return 0, errLinksUnknown
	case from.SourceTxid == to.SourceTxid:
		return count, nil
	}
	source, err := readSourceStep(ctx, store, origin.Tenant, from.SourceTxid, to.SourceTxid, known)
	if err != nil {
		return 0, fmt.Errorf("the source %q could not be read: %w", origin.TenantName, err)
	}
	sourceCount, err := source.countCommits(ctx, store, knownLineages{})
	return count + sourceCount, err
}

// readSourceStep returns the step from head to target in the backup of source.
func readSourceStep(
	ctx context.Context, store objectstore.Store, source chain.TenantID, head, target chain.Txid, known knownLineages,
) (step discardStep, err error) {
	reader := known.sourceReader
	if reader == nil {
		if reader, err = restore.Open(ctx, store, source); err != nil {
			return step, err
		}
	}
	step = discardStep{current: reader.Manifest(), head: head, target: manifest.Link{ParentTxid: target}}
	step.lineage, step.readErr = readStoredLineage(ctx, reader, max(head, target), known.source)
	return step, nil
}

// readStoredLineage is readLineage for the backup of reader.
func readStoredLineage(ctx context.Context, reader *restore.Reader, through chain.Txid, known *manifest.Lineage) (*manifest.Lineage, error) {
	return buildLineage(reader.Manifest(), through, known, func(lineage *manifest.Lineage, end chain.Txid) error {
		return addRecords(lineage, reader.ReadRecords(ctx, lineage.Through, end))
	})
}

// readLineage extends the manifest's lineage, or known if that is longer, through a committed txid.
// With an error it returns the part that it has read.
func (t *Tenant) readLineage(ctx context.Context, through chain.Txid, known *manifest.Lineage) (*manifest.Lineage, error) {
	return buildLineage(t.getBackup().Manifest(), through, known, func(lineage *manifest.Lineage, end chain.Txid) error {
		return t.extendLineage(ctx, lineage, end)
	})
}

// buildLineage calls extend for each run of transactions that the lineage of current and known lack.
func buildLineage(
	current *manifest.Manifest, through chain.Txid, known *manifest.Lineage, extend func(*manifest.Lineage, chain.Txid) error,
) (*manifest.Lineage, error) {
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
		if lineage.Through < end {
			if err := extend(lineage, end); err != nil {
				return lineage, err
			}
		}
		lineage.AdvanceTo(next, current.Gaps)
	}
	return lineage, nil
}

// extendLineage prefers the node log, which has the uncompacted transactions of this owner.
func (t *Tenant) extendLineage(ctx context.Context, lineage *manifest.Lineage, through chain.Txid) error {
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

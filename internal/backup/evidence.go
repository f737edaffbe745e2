package backup

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/release"
	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// The operations in this file give the evidence that deleting or overwriting local data needs. Each
// reads the store when it is called: the absence of recorded damage is no evidence.

// CoverLog returns once segments that it has just read hold every record that the local log has at or below through.
// It waits until through is published. It repairs a damaged segment from the log.
func (t *Tenant) CoverLog(ctx context.Context, through chain.Txid) error {
	return t.proveOrRepair(ctx, through, func(ctx context.Context) error { return t.coverLog(ctx, through) })
}

func (t *Tenant) coverLog(ctx context.Context, through chain.Txid) error {
	if err := t.chain.WaitUntilStored(ctx, through); err != nil {
		return err
	}
	// Compaction reads back the segments that it writes.
	if err := t.releaser.CheckCoveringSegments(ctx, t.Manifest(), through); err != nil {
		return err
	}
	return t.compactor.CompactTail(ctx, through, compaction.ReturnDamage)
}

// ProveRestorable is CoverLog, and also restores position from the store alone. On damage it repairs the chain from the
// local database, and tries again once the repair has its snapshot. It returns the damage if position stays unrestorable.
func (t *Tenant) ProveRestorable(ctx context.Context, position chain.Position) error {
	if err := t.completeRepair(ctx); err != nil {
		return err
	}
	return t.proveOrRepair(ctx, position.Txid, func(ctx context.Context) error {
		if err := t.coverLog(ctx, position.Txid); err != nil {
			return err
		}
		return t.provePosition(ctx, position)
	})
}

func (t *Tenant) provePosition(ctx context.Context, position chain.Position) error {
	options, err := t.resources.BuildRestoreOptions(ctx)
	if err != nil {
		return err
	}
	reader, err := restore.Open(ctx, t.resources.Store, t.resources.ID)
	if err != nil {
		return err
	}
	bypassed, err := release.ProvePosition(ctx, reader, position, options)
	if len(bypassed) > 0 {
		t.ReportRestoreDamage(nil, bypassed...)
	}
	return err
}

// ProveUndoPoint is ProveRestorable for a published position, except that it leaves intact packs uncompacted.
func (t *Tenant) ProveUndoPoint(ctx context.Context, position chain.Position) error {
	isProved, err := t.tryProof(ctx, func(ctx context.Context) error { return t.provePosition(ctx, position) })
	if isProved || err != nil {
		return err
	}
	return t.ProveRestorable(ctx, position)
}

// ProveRecords reports whether the store alone has the published transactions after txid after, up to last.
// If it does not, the caller needs CoverLog.
func (t *Tenant) ProveRecords(ctx context.Context, after chain.Txid, last chain.Position) (isProved bool, _ error) {
	return t.tryProof(ctx, func(ctx context.Context) error {
		reader, err := restore.Open(ctx, t.resources.Store, t.resources.ID)
		if err != nil {
			return err
		}
		stored, err := verify.ReadToEnd(reader.ReadRecords(ctx, after, last.Txid))
		if err == nil && stored != last {
			err = failure.Errorf(failure.NotBackedUp, "the store has %+v, expected %+v", stored, last)
		}
		return err
	})
}

// tryProof returns false, and starts no repair, if prove meets damage or the backup is known to have some.
func (t *Tenant) tryProof(ctx context.Context, prove func(context.Context) error) (isProved bool, _ error) {
	if !t.GetStatus().Protected {
		return false, nil
	}
	err := t.runExplicit(ctx, nil, func(ctx context.Context) error {
		err := prove(ctx)
		if isProved = err == nil; failure.IsDamage(err) || failure.CodeOf(err) == failure.NotBackedUp {
			return nil // A lost pack at the end of the stream looks unpublished.
		}
		return err
	})
	return isProved, err
}

func (t *Tenant) proveOrRepair(ctx context.Context, txid chain.Txid, prove func(context.Context) error) error {
	remaining, err := t.repairUntilPassing(ctx, txid, prove)
	return cmp.Or(err, t.confirmDamage(ctx, remaining.GetFirstError()))
}

// RepairHistory takes the transactions above after, up to through, from a former owner that has proved them to be on
// this chain. It commits a segment for each that has no intact one, and returns the damage that remains among them.
func (t *Tenant) RepairHistory(
	ctx context.Context, after, through chain.Txid, read func(after, through chain.Txid) chain.Records,
) error {
	// The repair may have made the database restorable again.
	defer t.RetryRepair()
	return t.runExplicit(ctx, t.locks.verification, func(ctx context.Context) error {
		return t.repairer.RepairHistory(ctx, repair.OfferedHistory{After: after, Through: through, Read: read})
	})
}

// RecoverUndoPoints uploads the undo points whose views a failover left behind, from the copy that
// openSource reads. It skips a point that this copy does not provide, since another may.
func (t *Tenant) RecoverUndoPoints(ctx context.Context, openSource func(chain.Position) chain.PageSource) error {
	listMissing := func(ctx context.Context) ([]manifest.Generation, error) {
		generations, err := t.ListGenerations(ctx)
		return slices.DeleteFunc(slices.Clone(generations), func(generation manifest.Generation) bool {
			return !generation.StartsAtUndoPoint() || !generation.Superseded
		}), err
	}
	// Without a missing point, no rewrite is cancelled.
	if missing, err := listMissing(ctx); len(missing) == 0 {
		return err
	}
	return t.runExplicit(ctx, t.locks.rewrite, func(ctx context.Context) error {
		missing, err := listMissing(ctx)
		for _, generation := range missing {
			uploadErr := t.snapshotter.AddSnapshot(ctx, generation, openSource(generation.Base))
			err = cmp.Or(err, t.repairer.IgnoreUnusableCopy(ctx, generation.Base.Txid, uploadErr))
		}
		return err
	})
}

// RecoverLostPoints uploads snapshots from the copy that openSource reads, whose files are at txids, if the backup
// has lost those. The intact segments that follow then restore too. It skips a point that the copy does not provide.
func (t *Tenant) RecoverLostPoints(
	ctx context.Context, txids []chain.Txid, openSource func(chain.Position) chain.PageSource,
) error {
	for _, txid := range slices.Sorted(slices.Values(txids)) {
		// An expired state may lead to the oldest retained one.
		txid = max(txid, t.Manifest().Horizon.Txid, t.Manifest().OldestBase().Txid)
		if err := t.recordLossOf(ctx, txid); err != nil {
			return err
		}
		if _, isLost := t.Manifest().FindLostRange(txid); !isLost {
			continue
		}
		err := t.runExplicit(ctx, t.locks.verification, func(ctx context.Context) error {
			return t.repairer.RecoverLostPoint(ctx, txid, openSource)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RecoverCheckpoints follows RecoverLostPoints, and uploads those positions of the copy's files that are still lost.
func (t *Tenant) RecoverCheckpoints(
	ctx context.Context, checkpoints []chain.Position, openSource func(chain.Position) chain.PageSource,
) error {
	for _, checkpoint := range checkpoints {
		if _, isLost := t.Manifest().FindLostRange(checkpoint.Txid); !isLost {
			continue
		}
		err := t.runExplicit(ctx, t.locks.verification, func(ctx context.Context) error {
			return t.repairer.RecoverCheckpoint(ctx, checkpoint, openSource)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RecoverHeldPoints is RecoverLostPoints for the expired txids that forks pin. The tenant itself may have expired.
func (t *Tenant) RecoverHeldPoints(
	ctx context.Context, txids []chain.Txid, openSource func(chain.Position) chain.PageSource,
) error {
	acceptManifest := func(*manifest.Manifest) error { return nil }
	for _, txid := range slices.Sorted(slices.Values(txids)) {
		if len(t.Manifest().ListHeldTxids(txid)) == 0 {
			break
		}
		err := t.runExplicitAfter(ctx, acceptManifest, t.locks.rewrite, func(ctx context.Context) error {
			return t.repairer.RecoverHeldPoints(ctx, txid, openSource)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// recordLossOf runs a verification if txid does not restore and is not listed as lost yet.
func (t *Tenant) recordLossOf(ctx context.Context, txid chain.Txid) error {
	isListed := func() bool {
		_, isLost := t.Manifest().FindLostRange(txid)
		return isLost
	}
	if isListed() || txid > t.chain.GetHeadTxid() {
		return nil
	}
	options, err := t.resources.BuildRestoreOptions(ctx)
	if err != nil {
		return err
	}
	_, err = t.repairUntilPassing(ctx, txid, func(ctx context.Context) error {
		if isListed() {
			return nil
		}
		_, err := t.chain.NewReader().Verify(ctx, chain.AtTxid(txid), options)
		return err
	})
	return err
}

// ProveLogRedundant returns nil if the records of log up to through have expired or are in intact segments.
// The error is failure.NotBackedUp while the owner has not compacted them.
func (s *Service) ProveLogRedundant(ctx context.Context, tenant chain.TenantID, log Log, through chain.Txid) error {
	return release.ProveLogRedundant(ctx, s.resources.DataStore, tenant, log, through)
}

// ProveRedundant returns nil if position has expired or restores from the store. It needs no ownership,
// and writes nothing. The error is failure.Conflict if the store has other content at the txid.
func (s *Service) ProveRedundant(ctx context.Context, tenant chain.TenantID, position chain.Position) error {
	return release.ProveRedundant(ctx, s.resources.DataStore, tenant, position, s.buildProofOptions(ctx))
}

// ProveHeldTxid is release.ProveHeldTxid within the node's budget.
func (s *Service) ProveHeldTxid(ctx context.Context, reader *restore.Reader, txid chain.Txid) error {
	return release.ProveHeldTxid(ctx, reader, txid, s.buildProofOptions(ctx))
}

func (s *Service) buildProofOptions(ctx context.Context) restore.Options {
	return restore.Options{
		Concurrency: resources.GetChunkConcurrency(ctx), Throttle: s.resources.Budget.AcquireCPU,
		IgnoreRetention: true, FS: s.options.FS, TempDirectory: s.options.TempDirectory,
	}
}

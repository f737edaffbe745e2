package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// Verify is VerifyRange for every retained object.
func (t *Tenant) Verify(ctx context.Context) (Report, error) {
	return t.VerifyRange(ctx, repair.AllTxids.FromTxid, repair.AllTxids.ToTxid)
}

// VerifyRange checks the latest path, and the generations that restores of fromTxid to toTxid need. On damage it returns
// once a new generation has its snapshot. Calls that wait for the same running check share the next one, since that
// starts after each of them. Its findings stay in the manifest, for the next call that completes.
func (t *Tenant) VerifyRange(ctx context.Context, fromTxid, toTxid chain.Txid) (report Report, err error) {
	txids, initial := chain.Range{FromTxid: fromTxid, ToTxid: toTxid}, t.Manifest()
	if headTxid := t.chain.GetHeadTxid(); fromTxid > headTxid {
		return Report{}, failure.Errorf(failure.NotBackedUp, "from_txid is %d, but the backup of tenant %q ends at txid %d", fromTxid, initial.Name, headTxid)
	}
	if oldestTxid := max(initial.OldestBase().Txid, initial.Horizon.Txid); toTxid < oldestTxid {
		return Report{}, failure.Errorf(failure.PointExpired, "to_txid is %d, but the backup of tenant %q starts at txid %d", toTxid, initial.Name, oldestTxid)
	}
	head, _ := t.StoredHead()
	defer func() { t.recordVerifyCall(ctx, txids, head, report, err) }()
	var history *repair.HistoryRequest
	err = t.runExplicit(ctx, nil, func(context.Context) error {
		history = t.history.RequestCheck(txids)
		t.planner.Preempt(t.locks.history)
		return nil
	})
	if err != nil {
		return Report{}, err
	}
	check, err := t.checkLatestPath(ctx, history)
	if err != nil {
		return Report{}, err
	}
	err = t.runExplicit(ctx, nil, func(ctx context.Context) error { return t.history.CompleteCheck(ctx, history, txids, check) })
	if err == nil && len(check.Findings) > 0 {
		err = t.completeNewGeneration(ctx, initial)
	}
	if err == nil && txids == repair.AllTxids {
		err = t.verifyHeldObjects(ctx, check.Findings)
	}
	if err != nil {
		return Report{}, err
	}
	return t.reporter.CompleteReport(ctx, check.Findings)
}

// recordVerifyCall records the outcome of a request, which has checked txids, and the latest path at least up to head.
func (t *Tenant) recordVerifyCall(ctx context.Context, txids chain.Range, head chain.Position, report Report, err error) {
	check, remarks := adminapi.CheckVerifyCall, []string(nil)
	if txids != repair.AllTxids {
		check, remarks = adminapi.CheckVerifyRange, []string{fmt.Sprintf("only for txids %d to %d and the latest", txids.FromTxid, min(txids.ToTxid, max(head.Txid, txids.FromTxid)))}
	}
	for _, lost := range report.Lost {
		remarks = append(remarks, fmt.Sprintf("txids %d to %d are lost", lost.FromTxid, lost.ToTxid))
	}
	if err == nil && len(report.Damaged) > 0 {
		first := report.Damaged[0]
		err = failure.Errorf(first.Code, "the count of damaged objects is %d, and the first is: %s", len(report.Damaged), first.Message)
	} else if err == nil && !report.Protected {
		err = failure.Errorf(failure.ObjectMissing, "the chain is broken, and could not be repaired")
	}
	t.resources.RecordRestore(scheduler.WithClass(ctx, scheduler.Explicit), check, head.Txid, head, err, remarks...)
}

// RecoverFromManifest ends a loss as far as the segments of encodedCopy, a stored copy of the manifest, allow.
func (t *Tenant) RecoverFromManifest(ctx context.Context, encodedCopy []byte) error {
	offered, err := catalog.DecodeManifestCopy(t.resources.ID, encodedCopy)
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "manifest is not an intact copy of %s: %s", catalog.ManifestKey(t.resources.ID), err.Error())
	}
	// A gap is extended only once compaction has passed it.
	if m := t.Manifest(); len(m.Gaps) > 0 && m.Compacted.Txid < m.Gaps[len(m.Gaps)-1].Base.Txid {
		if err := t.CompactTail(ctx); err != nil {
			return err
		}
	}
	damage := verify.Findings{} // It may be in the objects of offered, which this tenant does not reference.
	err = t.runExplicit(ctx, t.locks.verification, func(ctx context.Context) error {
		return damage.AddDamage(t.repairer.RecoverFromManifest(ctx, offered.Manifest))
	})
	return cmp.Or(err, damage.GetFirstError())
}

// checkLatestPath returns once the latest path is intact, or its damage is repaired or listed. history may be nil.
func (t *Tenant) checkLatestPath(
	ctx context.Context, history *repair.HistoryRequest, suspectTxids ...chain.Txid,
) (check repair.Check, err error) {
	earlierCount := t.reporter.CountStartedChecks()
	// Without a scan, a check of more than half a client's timeout could make each retry time out in the queue.
	scanTimer := time.AfterFunc(repair.ScanDelay, func() {
		_ = t.runExplicit(context.WithoutCancel(ctx), nil, func(ctx context.Context) error {
			t.verifier.RunScan(ctx, earlierCount)
			return nil
		})
	})
	defer scanTimer.Stop()
	err = t.runExplicit(ctx, t.locks.verification, func(ctx context.Context) (err error) {
		scanTimer.Stop()
		check, err = t.reporter.ShareCheck(earlierCount, func(scan *repair.Scan) (repair.Check, error) {
			return t.verifier.CheckLatestPath(ctx, scan, history, suspectTxids...)
		})
		return err
	})
	if err == nil {
		err = t.completeRepair(ctx)
	}
	if err != nil {
		return check, err
	}
	return check, t.completeRepairedForkBase(ctx)
}

// completeNewGeneration starts a repair's generation unless one has followed initial, and uploads its snapshot.
func (t *Tenant) completeNewGeneration(ctx context.Context, initial *manifest.Manifest) error {
	findNewRepair := func() string {
		generations := t.Manifest().Generations
		index := slices.IndexFunc(generations, func(generation manifest.Generation) bool {
			return generation.Reason == manifest.ReasonRepair && (generation.IsPending() || initial.FindGeneration(generation.ID) == nil)
		})
		if index < 0 {
			return ""
		}
		return generations[index].ID
	}
	err := t.runExplicit(ctx, nil, func(ctx context.Context) error {
		return t.locks.verification.Run(ctx, func() error {
			if findNewRepair() != "" {
				return nil
			}
			return t.verifier.StartGeneration(ctx)
		})
	})
	if id := findNewRepair(); err == nil && t.Manifest().IsSnapshotPending(id) {
		err = t.runExplicit(ctx, t.locks.snapshot, func(ctx context.Context) error { return t.snapshotter.CompleteSnapshot(ctx, id) })
	}
	if err != nil {
		return err
	}
	return t.completeRepair(ctx)
}

// repairUntilPassing calls check, and repairs or marks the damage that it returns, until it passes or that cannot help.
// It reads the latest path and the generations of the damaged objects, and leaves the others to a background scrub.
// txid is restored with the latest path. The damage that remains is in remaining.
func (t *Tenant) repairUntilPassing(ctx context.Context, txid chain.Txid, check func(context.Context) error) (remaining verify.Findings, _ error) {
	var checkedKeys []string
	for isLatestChecked := false; ; {
		remaining = verify.Findings{}
		// Returning the damage would start a second, background verification.
		err := t.runExplicit(ctx, nil, func(ctx context.Context) error { return remaining.AddDamage(check(ctx)) })
		if err != nil || len(remaining) == 0 {
			return nil, err
		}
		key := slices.Collect(maps.Keys(remaining))[0]
		switch {
		case !isLatestChecked:
			isLatestChecked = true
			_, err = t.checkLatestPath(ctx, nil, txid)
			t.history.StartScrub()
		case verify.IsHistoryKey(t.Manifest(), key) && !slices.Contains(checkedKeys, key):
			checkedKeys = append(checkedKeys, key)
			err = t.runExplicit(ctx, nil, func(ctx context.Context) error {
				return t.history.CheckKeys(ctx, []string{key}, verify.Findings{})
			})
		default:
			return remaining, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// completeRepairedForkBase copies the pending base of a repaired fork, or lists its loss.
func (t *Tenant) completeRepairedForkBase(ctx context.Context) error {
	m := t.Manifest()
	if !m.IsBaseUnderRepair() {
		return nil
	}
	err := t.runExplicit(ctx, t.locks.snapshot, func(ctx context.Context) error {
		return t.snapshotter.CompleteSnapshot(ctx, m.Generations[0].ID)
	})
	if err != nil {
		return err
	}
	// The job that this request has preempted may have started another repair.
	return t.completeRepair(ctx)
}

// completeRepair uploads the snapshot that an unprotected tenant waits for, if there is one.
func (t *Tenant) completeRepair(ctx context.Context) error {
	if t.Manifest().Protection() == manifest.Protected {
		return nil
	}
	return t.runExplicit(ctx, t.locks.snapshot, func(ctx context.Context) error {
		if t.Manifest().Protection() == manifest.Protected {
			return nil
		}
		return t.snapshotter.CompleteNextSnapshot(ctx)
	})
}

package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/scrub"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// HistoryChecker scrubs the generations that the latest point does not need, one verify.Batch at a time, and replaces or
// marks their damaged objects. It holds no position and starts no generation. It reads without a lock, so a repair of
// the latest path waits at most for the repair of one batch.
type HistoryChecker struct {
	Verifier *Verifier
	// VerificationLock excludes the checks of Verifier.
	VerificationLock scheduler.Lock
	Tasks            *task.Group

	requests historyRequests
}

// FindStepTime is the due time of RunStep. The cursor waits for clients' requests, which should report what they find.
func (h *HistoryChecker) FindStepTime(*manifest.Manifest, chain.Time) chain.Time {
	_, isRunning := h.Verifier.Progress.getCursor()
	isDue := len(h.Verifier.Tracker.listHistoryKeys()) > 0 || (isRunning && h.requests.countRunning() == 0)
	return scheduler.ScheduleIf(isDue, scheduler.Immediately)
}

// RunStep resolves the pending damage of the history, or else checks the batch at the cursor.
func (h *HistoryChecker) RunStep(ctx context.Context) error {
	v := h.Verifier
	cursor, isRunning := v.Progress.getCursor()
	if keys := v.Tracker.listHistoryKeys(); len(keys) > 0 || !isRunning {
		return h.CheckKeys(ctx, keys, verify.Findings{})
	}
	next, err := h.checkBatch(ctx, cursor.HistoryPosition, 0, verify.Findings{})
	if err != nil {
		return err
	}
	v.Progress.advanceCursor(cursor.HistoryPosition, next, v.Committer.Manifest().FindHistoryEnd(), v.Tenant.Clock.Now())
	return v.recordVerification(ctx, 0)
}

// StartScrub has the whole history read in the background.
func (h *HistoryChecker) StartScrub() {
	v := h.Verifier
	v.Progress.startHistory(v.Committer.Manifest().FindHistoryEnd(), v.Tenant.Clock.Now())
	v.Tracker.WakePlanner()
}

// CheckKeys checks the generations that have an object at one of keys, and their successors, whose snapshots
// end a loss. It adds their damage to all.
func (h *HistoryChecker) CheckKeys(ctx context.Context, keys []string, all verify.Findings) error {
	if len(keys) == 0 {
		return nil
	}
	v := h.Verifier
	var ranges []chain.Range
	for object, err := range verify.ListObjectsAt(ctx, v.Tenant.DataStore, v.Committer.Manifest(), keys) {
		if err != nil {
			return err
		}
		ranges = append(ranges, chain.Range{FromTxid: object.BaseTxid, ToTxid: object.EndTxid})
	}
	for _, txids := range slices.Backward(mergeRanges(ranges)) {
		if err := h.checkRange(ctx, v.Committer.Manifest().FindHistoryEnd(), txids, all); err != nil {
			return err
		}
	}
	for _, key := range keys {
		// The loss of a snapshot has made the latest point depend on it.
		if !verify.IsHistoryKey(v.Committer.Manifest(), key) {
			v.Tracker.reportKey(v.Committer.Manifest(), key, nil)
		}
	}
	return v.Tracker.resolveHistoryKeys(ctx, keys)
}

func mergeRanges(ranges []chain.Range) (merged []chain.Range) {
	slices.SortFunc(ranges, func(a, b chain.Range) int { return cmp.Compare(a.FromTxid, b.FromTxid) })
	for _, txids := range ranges {
		if last := len(merged) - 1; last >= 0 && txids.FromTxid <= merged[last].ToTxid {
			merged[last].ToTxid = max(merged[last].ToTxid, txids.ToTxid)
		} else {
			merged = append(merged, txids)
		}
	}
	return merged
}

// checkRange checks the generations before end that a restore of txids needs, and adds their damage to all.
func (h *HistoryChecker) checkRange(ctx context.Context, end manifest.HistoryPosition, txids chain.Range, all verify.Findings) error {
	position := &end
	if txids.ToTxid < end.Txid {
		position = &manifest.HistoryPosition{Txid: txids.ToTxid}
	}
	for position != nil {
		next, err := h.checkBatch(ctx, *position, txids.FromTxid, all)
		if err != nil {
			return err
		}
		position = next
	}
	return nil
}

// checkRewindTargets follows checkRange for txids. It checks the target of each rewind in txids that has no usable
// snapshot, and so restores from generations that may precede txids.
func (h *HistoryChecker) checkRewindTargets(ctx context.Context, txids chain.Range, all verify.Findings) error {
	v := h.Verifier
	for _, rewind := range slices.Backward(v.Committer.Manifest().Rewinds) {
		if rewind.Base.Txid <= txids.FromTxid || rewind.Base.Txid > txids.ToTxid {
			continue
		}
		m := v.Committer.Manifest()
		start, err := verify.FindPathStart(ctx, v.Tenant.DataStore, m, rewind.Base.Txid)
		if failure.IsDamage(err) || err == nil && start.Base.Txid < txids.FromTxid {
			err = h.checkRange(ctx, m.FindHistoryEnd(), chain.Range{FromTxid: rewind.TargetTxid, ToTxid: rewind.TargetTxid}, all)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkBatch adds the damage of the batch at position to all, and returns the position at which to continue, or nil.
func (h *HistoryChecker) checkBatch(
	ctx context.Context, position manifest.HistoryPosition, fromTxid chain.Txid, all verify.Findings,
) (*manifest.HistoryPosition, error) {
	v, store := h.Verifier, h.Verifier.Tenant.DataStore
	batch, err := verify.ReadBatch(ctx, store, v.Committer.Manifest(), position, fromTxid)
	if err != nil {
		return nil, err
	}
	findings := verify.Findings{}
	if err := findings.ScrubObjects(ctx, store, batch.ListUnmarkedObjects(ctx, store), v.Tenant.Budget.AcquireCPU); err != nil {
		return nil, err
	}
	found, err := v.recordHistoryDamage(ctx, findings)
	if err != nil {
		return nil, err
	}
	maps.Copy(all, found.Findings)
	if len(found.Findings)+len(batch.ListMarkedKeys(v.Committer.Manifest())) > 0 {
		if err := h.VerificationLock.Run(ctx, func() error { return h.repairBatch(ctx, batch, found, all) }); err != nil {
			return nil, err
		}
	}
	m := v.Committer.Manifest()
	if batch.IsOutdated(m) {
		return &position, nil
	}
	return batch.FindNext(m), nil
}

// repairBatch replaces or marks the objects of found, and reviews the marks of batch. The caller holds VerificationLock.
func (h *HistoryChecker) repairBatch(ctx context.Context, batch *verify.Batch, found scrub.Result, all verify.Findings) error {
	v, initial := h.Verifier, h.Verifier.Committer.Manifest()
	known, err := v.Repairer.reviewMarks(ctx, batch.ListMarkedKeys(initial))
	if err != nil {
		return err
	}
	grown, err := v.recordHistoryDamage(ctx, known)
	if err != nil {
		return err
	}
	maps.Copy(all, grown.Findings)
	countDamage(ctx, v.Tenant, grown.Findings)
	// A concurrent check may have repaired some while this one waited for the lock.
	findings, m := maps.Clone(grown.Findings), v.Committer.Manifest()
	for _, object := range found.Objects {
		if !verify.IsMarked(m, object) && verify.IsHistoryKey(m, object.Key) {
			findings[object.Key] = found.Findings[object.Key]
		}
	}
	if err := v.Repairer.repairHistoryObjects(ctx, findings); err != nil {
		return err
	}
	resolvedKeys := slices.DeleteFunc(append(found.ListKeys(), grown.ListKeys()...), func(key string) bool {
		return !verify.IsHistoryKey(m, key)
	})
	if err := v.Tracker.resolveHistoryKeys(ctx, resolvedKeys); err != nil || slices.Equal(initial.Damaged, v.Committer.Manifest().Damaged) {
		return err
	}
	return v.Repairer.recoverLostRanges(ctx)
}

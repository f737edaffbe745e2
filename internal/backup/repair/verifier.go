package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/scrub"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// Audits start auditSpacingFactor times their duration apart. On a slow store they would
	// otherwise run back to back, and take its capacity from repairs and clients.
	auditSpacingFactor = 5
	// minAuditsPerSample bounds that spacing.
	minAuditsPerSample = 4
	storeProbeTimeout  = 3 * time.Second
)

// Schedule holds the periods of the three kinds of verification.
type Schedule struct {
	// Audit checks that objects exist, Sample restores two points, and Scrub reads every byte.
	Audit, Sample, Scrub time.Duration
}

// Verifier runs the checks of one tenant, and hands what they find to the Repairer. It leaves reading
// and repairing the history to the HistoryChecker, so no work that holds the position depends on its length.
// Except for RunAudit and RunScan, the caller runs one of them at a time.
type Verifier struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Schedule  *Schedule
	Healer    *RecordHealer
	Scrubber  *scrub.Scrubber
	Repairer  *Repairer
	Reporter  *Reporter
	Tracker   *Tracker
	Progress  *ScrubProgress
	// Lifetime ends when the tenant leaves this node.
	Lifetime context.Context
	// VerifyLocal hashes the live database and rebuilds it if it is damaged.
	VerifyLocal func(context.Context) error
	// AdvanceIdleHorizon is applied with the record of each verification.
	AdvanceIdleHorizon func(*manifest.Manifest)
	// RequestScrub runs RunScrub in the background, and RequestAudit runs RunAudit.
	RequestScrub, RequestAudit func()
	// CompactAncestors replaces the packs that a fork shares with segments from their owners' logs.
	CompactAncestors func(context.Context)

	// isChecking is set during checkData, whose own pending damage must not queue a second check.
	isChecking atomic.Bool
	// repairCount counts the repairs that have started.
	repairCount atomic.Uint64
	// auditedSuspensionCount counts the suspensions of the position that precede the last RunLossAudit.
	auditedSuspensionCount atomic.Uint64

	lastAuditDuration atomic.Int64
}

// FindAuditTime is the due time of RunAudit.
func (v *Verifier) FindAuditTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	spacing := min(auditSpacingFactor*time.Duration(v.lastAuditDuration.Load()), v.Schedule.Sample/minAuditsPerSample)
	return max(scheduler.FindNextRunOrRepeat(m.Tenant, v.Schedule.Audit, m.CreatedAt, v.Tenant.AdoptedAt, lastRun), lastRun.Add(spacing))
}

// RunAudit checks that every referenced object exists. It writes nothing unless one is damaged.
func (v *Verifier) RunAudit(ctx context.Context) error {
	defer func(startTime time.Time) { v.lastAuditDuration.Store(int64(time.Since(startTime))) }(time.Now())
	recordErr, err := v.auditRecords(ctx)
	if err == nil {
		_, err = v.auditObjects(ctx, v.Committer.Manifest())
	}
	return cmp.Or(err, v.reportRecordError(ctx, recordErr))
}

// auditRecords heals the tenant's records. recordErr does not end the audit.
func (v *Verifier) auditRecords(ctx context.Context) (recordErr, err error) {
	healed := verify.Findings{}
	recordErr = scrub.RunChecks(ctx, healed, v.Healer.healManifest, v.Healer.healName, v.Healer.auditTimeRecord)
	if err = v.checkOwnership(ctx); err == nil {
		countDamage(ctx, v.Tenant, healed)
	}
	return recordErr, err
}

// auditObjects requests a scrub if it finds damage among the objects of m.
func (v *Verifier) auditObjects(ctx context.Context, m *manifest.Manifest) (hasDamage bool, err error) {
	findings, err := v.Scrubber.AuditObjects(ctx, m)
	if len(findings) == 0 {
		return false, err
	}
	defer v.RequestScrub()
	_, recordErr := v.recordHistoryDamage(ctx, findings)
	return true, cmp.Or(err, recordErr)
}

// recordHistoryDamage stores and returns those of findings that are referenced and in the history. It reports the others.
func (v *Verifier) recordHistoryDamage(ctx context.Context, findings verify.Findings) (scrub.Result, error) {
	latest := scrub.Result{Findings: findings}
	history := latest.ExtractHistory(v.Committer.Manifest())
	if len(latest.Findings) > 0 {
		v.Tracker.reportFindings(latest.Findings)
		v.RequestScrub()
	}
	found, err := v.Scrubber.SelectReferenced(ctx, history.Findings)
	if err != nil {
		return found, err
	}
	return found, v.Tracker.recordHistoryDamage(ctx, found, v.selectUnreported(ctx, found))
}

// selectUnreported returns the findings that the next report must include.
func (v *Verifier) selectUnreported(ctx context.Context, found scrub.Result) verify.Findings {
	if scheduler.IsExplicit(ctx) || v.Reporter.hasRestoreDamage.Load() {
		return found.Findings
	}
	return nil
}

// checkOwnership returns the only errors of a record's check that also end the check of the data.
func (v *Verifier) checkOwnership(ctx context.Context) error {
	if !v.Committer.IsOwnerOf(v.Committer.Manifest()) {
		return v.Committer.NewNotOwnerError()
	}
	return ctx.Err()
}

// reportRecordError returns err to a client. A job only logs it, since its retry would read all data again.
func (v *Verifier) reportRecordError(ctx context.Context, err error) error {
	if err == nil || scheduler.IsExplicit(ctx) {
		return err
	}
	v.Tenant.NewLogger().Warn("a record could not be checked, and is checked again at the next audit", "error", err)
	v.Tenant.Counters.FailedJobs.Add(1)
	return nil
}

// FindLossAuditTime is the due time of RunLossAudit.
func (v *Verifier) FindLossAuditTime(*manifest.Manifest, chain.Time) chain.Time {
	suspensionCount, isSuspended := v.Repairer.Position.GetSuspension()
	return scheduler.ScheduleIf(isSuspended && suspensionCount > v.auditedSuspensionCount.Load(), scheduler.Immediately)
}

// RunLossAudit ends the suspension of the position, unless it finds damage on the latest path.
// The scrub that it requests then does. The audit of the history follows.
func (v *Verifier) RunLossAudit(ctx context.Context) error {
	suspensionCount, _ := v.Repairer.Position.GetSuspension()
	if err := v.Healer.reloadManifest(ctx); err != nil {
		return err
	}
	recordErr, err := v.auditRecords(ctx)
	if err != nil {
		return err
	}
	hasDamage, err := v.auditObjects(ctx, scrub.SelectLatestPath(v.Committer.Manifest()))
	if err = cmp.Or(err, v.reportRecordError(ctx, recordErr)); err != nil {
		return err
	}
	if !hasDamage {
		// Writing the tail from the log takes fewer requests than checking each of its packs.
		err := v.Repairer.Compactor.CompactTail(ctx, v.Repairer.Chain.GetHeadTxid(), compaction.ReturnDamage)
		if err != nil {
			return err
		}
		v.Repairer.Position.Resume(suspensionCount)
	}
	v.auditedSuspensionCount.Store(suspensionCount)
	v.RequestAudit()
	return nil
}

// FindSampleTime is the due time of RunSamples. It skips the runs that coincide with a scrub, which includes them.
func (v *Verifier) FindSampleTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := scheduler.FindNextRun(m.Tenant, v.Schedule.Sample, max(m.Verification.VerifiedAt, m.CreatedAt))
	return scheduler.ScheduleIf(m.Protection() == manifest.Protected && dueTime < v.FindScrubTime(m, lastRun), dueTime)
}

// RunSamples restores two points, and starts a scrub if that meets damage.
func (v *Verifier) RunSamples(ctx context.Context) error {
	findings := verify.Findings{}
	wrongTxids, err := v.Scrubber.RestoreSamplePoints(ctx, findings)
	v.Tracker.reportFindings(findings)
	// A published txid that the store does not show means that its pack is lost.
	if len(findings) > 0 || failure.CodeOf(err) == failure.NotBackedUp {
		_, err := v.CheckLatestPath(ctx, nil, nil, wrongTxids...)
		return err
	}
	if err != nil {
		return err
	}
	if err := v.verifyLiveDatabase(ctx); err != nil {
		return err
	}
	return v.recordVerification(ctx, v.Tenant.Clock.Now())
}

// FindScrubTime is the due time of RunScrub.
func (v *Verifier) FindScrubTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	if v.Tracker.needsVerification(m) && !v.isChecking.Load() {
		return scheduler.Immediately
	}
	// A commit after an unrepairable tenant's frozen position shows that it has a database again.
	if m.Protection() == manifest.Unrepairable && v.Repairer.Chain.FindHead(m).Position.Txid > m.Hold.Txid {
		return scheduler.Immediately
	}
	return scheduler.FindNextRun(m.Tenant, v.Schedule.Scrub, max(v.Progress.getLastActivity(), m.CreatedAt))
}

// RunScrub is CheckLatestPath as a job.
func (v *Verifier) RunScrub(ctx context.Context) error {
	_, err := v.CheckLatestPath(ctx, nil, nil)
	return err
}

// Check is the result of CheckLatestPath.
type Check struct {
	Findings verify.Findings
	// HistoryEnd is where the latest path started.
	HistoryEnd manifest.HistoryPosition
}

// CheckLatestPath finds all damage to the records and the latest path, and commits its repair, except for the repair's
// snapshot. In the background, it then starts the scrub of the history. It restores suspectTxids in addition to its
// own samples. If scan is not nil and clean, it is not repeated. history, if not nil, is the rest of a client's request.
func (v *Verifier) CheckLatestPath(
	ctx context.Context, scan *Scan, history *HistoryRequest, suspectTxids ...chain.Txid,
) (Check, error) {
	if scheduler.IsExplicit(ctx) && !v.isScanCurrent(scan) && len(suspectTxids)+len(v.Tracker.listLatestKeys()) == 0 {
		scan = v.scheduleScan(ctx)
		defer scan.cancelIfScheduled()
	}
	all := verify.Findings{}
	recordErr := scrub.RunChecks(ctx, all, v.Healer.healManifest, v.Healer.healName, v.Healer.healIndex, v.Healer.healTimeRecord)
	if scheduler.IsExplicit(ctx) && len(all) == 0 && failure.CodeOf(recordErr) == failure.Unavailable {
		// In an outage each further step would wait for its own timeout.
		if err := v.probeStore(ctx); err != nil {
			return Check{}, recordErr
		}
	}
	check := Check{Findings: all}
	if err := v.checkData(ctx, &check, scan, history, suspectTxids); err != nil {
		return Check{}, err
	}
	return check, v.reportRecordError(ctx, recordErr)
}

// probeStore fails unless the store answers promptly for a key that does not exist.
func (v *Verifier) probeStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeProbeTimeout)
	defer cancel()
	if _, err := v.Tenant.Store.Get(ctx, v.Tenant.ID.KeyPrefix()+"probe"); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	return nil
}

// checkData is the part of CheckLatestPath that reads immutable objects. It adds to check, which has the healed records.
func (v *Verifier) checkData(ctx context.Context, check *Check, scan *Scan, history *HistoryRequest, suspectTxids []chain.Txid) error {
	all := check.Findings
	v.isChecking.Store(true)
	defer v.Tracker.WakePlanner()
	defer v.isChecking.Store(false)
	isExplicit, err := scheduler.IsExplicit(ctx), v.checkOwnership(ctx)
	suspensionCount, isSuspended := v.Repairer.Position.GetSuspension()
	endFallbackHold, hasFallbackHold := v.Tracker.beginLatestCheck()
	if isExplicit {
		err = cmp.Or(err, v.Reporter.recordUnreported(ctx, all))
		// The request has cancelled the background check. If it ended with its client, a
		// client that retries after a timeout would keep every check from completing.
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(v.Lifetime, cancel)()
	}
	if err != nil {
		return err
	}
	pendingKeys := v.Tracker.listLatestKeys()
	if m := v.Committer.Manifest(); len(pendingKeys) > 0 && m.DependsOnSource() {
		// A fork's own objects say nothing about those of its ancestors, so it restores its whole base.
		suspectTxids = append(slices.Clone(suspectTxids), max(m.Generations[0].Base.Txid, m.Horizon.Txid))
	}
	known, err := v.Repairer.reviewMarks(ctx, listLatestMarkKeys(v.Committer.Manifest()))
	if err != nil {
		return err
	}
	found, isScanned := scrub.Result{}, false
	if len(all)+len(known)+len(suspectTxids)+len(pendingKeys) == 0 && !isSuspended && !hasFallbackHold {
		found, isScanned = v.waitForScan(ctx, scan)
	}
	if !isScanned {
		scan.cancelIfScheduled()
		if found, err = v.Scrubber.FindDamage(ctx, known, pendingKeys, suspectTxids); err != nil {
			return err
		}
	}
	check.HistoryEnd = found.HistoryEnd
	if err := v.resolveFindings(ctx, all, found, history, pendingKeys); err != nil {
		return err
	}
	v.Repairer.Position.Resume(suspensionCount)
	endFallbackHold()
	// This may restore a whole database, so it follows the repair that protects new commits.
	return v.Repairer.recoverLostRanges(ctx)
}

// resolveFindings repairs the latest path, hands the rest of found to the HistoryChecker, and adds both to all,
// which has the healed records. pendingKeys are those that the check has read.
func (v *Verifier) resolveFindings(
	ctx context.Context, all verify.Findings, found scrub.Result, history *HistoryRequest, pendingKeys []string,
) error {
	hasHealedRecord := len(all) > 0
	maps.Copy(all, found.Findings)
	// What a former owner finds missing, its successor may have collected.
	if len(found.Findings) > 0 {
		_ = v.Committer.Reload(ctx) // It also fails if the check of the history has already noticed the successor.
		if err := v.checkOwnership(ctx); err != nil {
			return err
		}
	}
	older := found.ExtractHistory(v.Committer.Manifest())
	if err := v.Tracker.recordHistoryDamage(ctx, older, v.selectUnreported(ctx, older)); err != nil {
		return err
	}
	counted := maps.Clone(all)
	maps.DeleteFunc(counted, func(key string, _ *failure.Error) bool { return older.Findings[key] != nil })
	countDamage(ctx, v.Tenant, counted)
	needsRepair := len(found.Findings) > 0 || v.Committer.Manifest().Protection() == manifest.Unrepairable
	if hasHealedRecord && scheduler.IsExplicit(ctx) && !needsRepair {
		if err := v.StartGeneration(ctx); err != nil {
			return err
		}
	}
	err := v.concludeCheck(ctx, found, needsRepair, history)
	if maps.Copy(all, found.Findings); err != nil {
		return err
	}
	return v.Tracker.resolveLatestKeys(ctx, append(pendingKeys, found.ListKeys()...))
}

// listLatestMarkKeys returns the keys of the marks of m that the HistoryChecker does not review.
func listLatestMarkKeys(m *manifest.Manifest) (keys []string) {
	for _, mark := range m.Damaged {
		if !verify.IsHistoryKey(m, mark.Key) {
			keys = append(keys, mark.Key)
		}
	}
	return keys
}

// StartGeneration gives a client, whose request has found damage beside an intact latest path, a new generation.
// The position does not wait for its snapshot. A shared fork gets none, since its database may not fit its node.
func (v *Verifier) StartGeneration(ctx context.Context) error {
	if m := v.Committer.Manifest(); m.IsShared() || m.Protection() != manifest.Protected {
		return nil
	}
	_, err := v.Repairer.Snapshotter.CommitGeneration(ctx, manifest.ReasonRepair, nil)
	return err
}

func (v *Verifier) concludeCheck(ctx context.Context, found scrub.Result, needsRepair bool, history *HistoryRequest) (err error) {
	now, verifiedAt := v.Tenant.Clock.Now(), chain.Time(0)
	if needsRepair {
		if err = v.runRepair(ctx, found); err != nil {
			// The position stays frozen until a verification completes.
			v.RequestScrub()
		}
	} else if err = v.verifyLiveDatabase(ctx); v.Committer.Manifest().Protection() == manifest.Protected {
		verifiedAt = v.Tenant.Clock.Now()
	} else if damage := generation.FindRebuildDamage(err); damage != nil {
		// The repair's snapshot follows: its view either makes the database restorable, or the loss is recorded.
		found.Findings[damage.Key], err = damage, nil
	}
	if err != nil {
		return err
	}
	switch m := v.Committer.Manifest(); {
	case len(m.Archives)+len(m.Recovered) == 0 && len(m.Generations) > 0 && m.Generations[0].ID == found.HistoryEnd.Generation:
		v.Progress.completeScrub(now)
	case history.isCompleteScrub(found.HistoryEnd):
		v.Progress.completeScrub(history.startedAt)
	case !scheduler.IsExplicit(ctx):
		v.Progress.startHistory(found.HistoryEnd, now)
	}
	// The check has read only this tenant's pieces. A restore also reads the directory of every pack
	// that the stored index does not cover, so damage to any of those would hide the commits after it.
	var writes errgroup.Group
	writes.Go(func() error { return v.Healer.Index.FlushIndex(ctx) })
	writes.Go(func() error { return v.recordVerification(ctx, verifiedAt) })
	if err := writes.Wait(); err != nil {
		if needsRepair {
			v.RequestScrub()
		}
		return err
	}
	v.Repairer.Position.Unfreeze()
	return nil
}

func (v *Verifier) runRepair(ctx context.Context, found scrub.Result) error {
	v.repairCount.Add(1)
	v.Repairer.Position.Freeze(nil)
	affected, err := v.Repairer.findAffectedRanges(ctx, found)
	if v.Repairer.Position.Freeze(affected); err != nil {
		return err
	}
	if err := v.Tracker.recordLatestDamage(ctx, found, v.selectUnreported(ctx, found)); err != nil {
		return err
	}
	v.CompactAncestors(ctx)
	if err := v.Repairer.repairChain(ctx, found); err != nil {
		return err
	}
	return v.Repairer.narrowSegmentMarks(ctx, found)
}

func (v *Verifier) verifyLiveDatabase(ctx context.Context) error {
	if v.Committer.Manifest().IsDeleted() {
		return nil
	}
	return v.VerifyLocal(ctx)
}

// recordVerification stores the scrub's progress, and verifiedAt unless that is zero.
func (v *Verifier) recordVerification(ctx context.Context, verifiedAt chain.Time) error {
	if verifiedAt != 0 {
		v.Tenant.Counters.Verifications.Add(1)
	}
	return v.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.Verification.VerifiedAt = max(m.Verification.VerifiedAt, verifiedAt)
		v.Progress.applyTo(m)
		v.AdvanceIdleHorizon(m)
		return nil
	})
}

func countDamage(ctx context.Context, tenant *resources.Tenant, findings verify.Findings) {
	if len(findings) == 0 {
		return
	}
	for key, damage := range findings {
		tenant.NewLogger().Error("verification found a damaged object", "key", tenant.Store.BucketKey(key), "error", damage)
	}
	tenant.RecordVerification(ctx, adminapi.CheckObjects, nil, findings.GetFirstError())
	tenant.Counters.Repairs.Add(1)
	tenant.Counters.DamagedObjects.Add(int64(len(findings)))
}

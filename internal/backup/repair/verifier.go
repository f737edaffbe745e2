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

// Verifier runs the checks of one tenant, and hands what they find to the Repairer.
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
	// Lifetime ends when the tenant leaves this node.
	Lifetime context.Context
	// VerifyLocal hashes the live database and rebuilds it if it is damaged.
	VerifyLocal func(context.Context) error
	// AdvanceIdleHorizon is applied with the record of each verification.
	AdvanceIdleHorizon func(*manifest.Manifest)
	// RequestScrub runs RunScrub in the background.
	RequestScrub func()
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
	_, err := v.auditObjects(ctx)
	return err
}

// auditObjects requests a scrub if it finds damage.
func (v *Verifier) auditObjects(ctx context.Context) (hasDamage bool, err error) {
	healed := verify.Findings{}
	recordErr := scrub.RunChecks(ctx, healed, v.Healer.healManifest, v.Healer.healName, v.Healer.healTimeRecord)
	if err := v.checkOwnership(ctx); err != nil {
		return false, err
	}
	v.countDamage(healed)
	findings, err := v.Scrubber.AuditObjects(ctx)
	if hasDamage = len(findings) > 0; hasDamage {
		v.Tracker.reportFindings(findings)
		v.RequestScrub()
	}
	return hasDamage, cmp.Or(err, v.reportRecordError(ctx, recordErr))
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

// RunLossAudit ends the suspension of the position, unless it finds damage. The scrub that it requests then does.
func (v *Verifier) RunLossAudit(ctx context.Context) error {
	suspensionCount, _ := v.Repairer.Position.GetSuspension()
	if err := v.Healer.reloadManifest(ctx); err != nil {
		return err
	}
	hasDamage, err := v.auditObjects(ctx)
	if err != nil {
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
	return nil
}

// FindSampleTime is the due time of RunSamples. It skips the runs that coincide with a scrub, which includes them.
func (v *Verifier) FindSampleTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := scheduler.FindNextRun(m.Tenant, v.Schedule.Sample, max(m.Verification.VerifiedAt, m.CreatedAt))
	return scheduler.ScheduleIf(m.Protection() == manifest.Protected && dueTime < v.FindScrubTime(m, lastRun), dueTime)
}

// RunSamples restores two points, and checks every object if that meets damage.
func (v *Verifier) RunSamples(ctx context.Context) error {
	findings := verify.Findings{}
	wrongTxids, err := v.Scrubber.RestoreSamplePoints(ctx, findings)
	v.Tracker.reportFindings(findings)
	// A published txid that the store does not show means that its pack is lost.
	if len(findings) > 0 || failure.CodeOf(err) == failure.NotBackedUp {
		_, err := v.CheckEveryObject(ctx, nil, wrongTxids...)
		return err
	}
	if err != nil {
		return err
	}
	if err := v.verifyLiveDatabase(ctx); err != nil {
		return err
	}
	return v.recordVerification(ctx, manifest.Verification{VerifiedAt: v.Tenant.Clock.Now()})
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
	return scheduler.FindNextRun(m.Tenant, v.Schedule.Scrub, max(m.Verification.ScrubbedAt, m.CreatedAt))
}

// RunScrub is CheckEveryObject as a job.
func (v *Verifier) RunScrub(ctx context.Context) error {
	_, err := v.CheckEveryObject(ctx, nil)
	return err
}

// CheckEveryObject finds all damage and commits its repair, except for the repair's snapshot.
// It restores suspectTxids in addition to its own samples. If scan is not nil and clean, it is not repeated.
func (v *Verifier) CheckEveryObject(
	ctx context.Context, scan *Scan, suspectTxids ...chain.Txid,
) (verify.Findings, error) {
	if scheduler.IsExplicit(ctx) && !v.isScanCurrent(scan) && len(suspectTxids)+len(v.Tracker.listKeys()) == 0 {
		scan = v.scheduleScan(ctx)
		defer scan.cancelIfScheduled()
	}
	all := verify.Findings{}
	recordErr := scrub.RunChecks(ctx, all, v.Healer.healManifest, v.Healer.healName, v.Healer.healIndex, v.Healer.healTimeRecord)
	if scheduler.IsExplicit(ctx) && len(all) == 0 && failure.CodeOf(recordErr) == failure.Unavailable {
		// In an outage each further step would wait for its own timeout.
		if err := v.probeStore(ctx); err != nil {
			return nil, recordErr
		}
	}
	if err := v.checkData(ctx, all, scan, suspectTxids); err != nil {
		return nil, err
	}
	return all, v.reportRecordError(ctx, recordErr)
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

// checkData is the part of CheckEveryObject that reads immutable objects. all holds the healed records, and
// receives its findings.
func (v *Verifier) checkData(ctx context.Context, all verify.Findings, scan *Scan, suspectTxids []chain.Txid) error {
	v.isChecking.Store(true)
	defer v.Tracker.WakePlanner()
	defer v.isChecking.Store(false)
	isExplicit, err := scheduler.IsExplicit(ctx), v.checkOwnership(ctx)
	suspensionCount, isSuspended := v.Repairer.Position.GetSuspension()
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
	pendingKeys := v.Tracker.listKeys()
	if m := v.Committer.Manifest(); len(pendingKeys) > 0 && m.DependsOnSource() {
		// A fork's own objects say nothing about those of its ancestors, so it restores its whole base.
		suspectTxids = append(slices.Clone(suspectTxids), max(m.Generations[0].Base.Txid, m.Horizon.Txid))
	}
	known, err := v.Repairer.reviewMarks(ctx)
	if err != nil {
		return err
	}
	found, isScanned := scrub.Result{}, false
	if len(all)+len(known)+len(suspectTxids)+len(pendingKeys) == 0 && !isSuspended {
		found, isScanned = v.waitForScan(ctx, scan)
	}
	if !isScanned {
		scan.cancelIfScheduled()
		if found, err = v.Scrubber.FindDamage(ctx, known, suspectTxids); err != nil {
			return err
		}
	}
	// An explicit request starts a generation after any damage; a healed copy alone needs none.
	// For a shared fork, that would hold the position until a database is copied that may not fit its node.
	needsRepair := len(found.Findings) > 0 || (len(all) > 0 && isExplicit && !v.Committer.Manifest().IsShared()) ||
		v.Committer.Manifest().Protection() == manifest.Unrepairable
	maps.Copy(all, found.Findings)
	// What a former owner finds missing, its successor may have collected.
	if len(found.Findings) > 0 && failure.CodeOf(v.Committer.Reload(ctx)) == failure.NotOwner {
		return v.Committer.NewNotOwnerError()
	}
	v.countDamage(all)
	err = v.concludeCheck(ctx, found, needsRepair)
	maps.Copy(all, found.Findings)
	if found.IsPartial {
		pendingKeys = nil // They may be in the generations that were not read.
	}
	if err == nil {
		err = v.Tracker.resolveKeys(ctx, append(pendingKeys, found.ListKeys()...))
	}
	if err != nil {
		return err
	}
	if v.Repairer.Position.Resume(suspensionCount); found.IsPartial {
		return nil
	}
	// This may restore a whole database, so it follows the repair that protects new commits.
	return v.Repairer.recoverLostRanges(ctx)
}

func (v *Verifier) concludeCheck(ctx context.Context, found scrub.Result, needsRepair bool) (err error) {
	result := manifest.Verification{ScrubbedAt: v.Tenant.Clock.Now()}
	if needsRepair {
		if err = v.runRepair(ctx, found); err != nil {
			// The position stays frozen until a verification completes.
			v.RequestScrub()
		}
	} else if err = v.verifyLiveDatabase(ctx); v.Committer.Manifest().Protection() == manifest.Protected {
		result.VerifiedAt = v.Tenant.Clock.Now()
	} else if damage := generation.FindRebuildDamage(err); damage != nil {
		// The repair's snapshot follows: its view either makes the database restorable, or the loss is recorded.
		found.Findings[damage.Key], err = damage, nil
	}
	if found.IsPartial {
		v.RequestScrub()
	}
	if err != nil {
		return err
	}
	// The check has read only this tenant's pieces. A restore also reads the directory of every pack
	// that the stored index does not cover, so damage to any of those would hide the commits after it.
	var writes errgroup.Group
	writes.Go(func() error { return v.Healer.Index.FlushIndex(ctx) })
	if !found.IsPartial {
		writes.Go(func() error { return v.recordVerification(ctx, result) })
	}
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
	var unreported verify.Findings
	if scheduler.IsExplicit(ctx) || v.Reporter.hasRestoreDamage.Load() {
		unreported = found.Findings
	}
	if err := v.Tracker.recordFindings(ctx, found, affected, unreported); err != nil {
		return err
	}
	v.CompactAncestors(ctx)
	isSegment := func(object verify.Object) bool { return object.Kind == manifest.KindSegment }
	if err := v.Repairer.repairChain(ctx, found); err != nil || !slices.ContainsFunc(found.Objects, isSegment) {
		return err
	}
	// The layers up to the new generation may replace the pages of a damaged block.
	_, err = v.Repairer.reviewMarks(ctx)
	return err
}

func (v *Verifier) verifyLiveDatabase(ctx context.Context) error {
	if v.Committer.Manifest().IsDeleted() {
		return nil
	}
	return v.VerifyLocal(ctx)
}

func (v *Verifier) recordVerification(ctx context.Context, result manifest.Verification) error {
	if result.VerifiedAt != 0 {
		v.Tenant.Counters.Verifications.Add(1)
	}
	return v.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.Verification.VerifiedAt = max(m.Verification.VerifiedAt, result.VerifiedAt)
		m.Verification.ScrubbedAt = max(m.Verification.ScrubbedAt, result.ScrubbedAt)
		v.AdvanceIdleHorizon(m)
		return nil
	})
}

func (v *Verifier) countDamage(findings verify.Findings) {
	if len(findings) == 0 {
		return
	}
	for key, damage := range findings {
		v.Tenant.NewLogger().Error("verification found a damaged object", "key", v.Tenant.Store.BucketKey(key), "error", damage)
	}
	v.Tenant.Counters.Repairs.Add(1)
	v.Tenant.Counters.DamagedObjects.Add(int64(len(findings)))
}

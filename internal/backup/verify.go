package backup

import (
	"cmp"
	"context"
	"maps"

	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// RequestVerification checks every retained object in the background, and repairs what is damaged.
func (t *Tenant) RequestVerification() { t.requestJob(jobScrub) }

// completedCheck is the result of the check that a Verify started as the number sequence.
type completedCheck struct {
	sequence uint64
	findings verify.Findings
}

// Verify checks every retained object. On damage it returns once a new generation has its snapshot.
// Calls that wait for the same running check share the next one, since that starts after each of them.
func (t *Tenant) Verify(ctx context.Context) (Report, error) {
	var findings verify.Findings
	earlierCount := t.startedCheckCount.Load()
	err := t.runExplicit(ctx, verificationLock, func(ctx context.Context) (err error) {
		if t.lastCheck.sequence <= earlierCount {
			next := completedCheck{sequence: t.startedCheckCount.Add(1)}
			if next.findings, err = t.checkEveryObject(ctx); err != nil {
				return err
			}
			t.lastCheck = next
		}
		findings = maps.Clone(t.lastCheck.findings)
		return nil
	})
	if err == nil && t.Manifest().Hold != nil {
		err = t.runExplicit(ctx, snapshotLock, func(ctx context.Context) error {
			if t.Manifest().Hold == nil {
				return nil
			}
			return t.completeNextSnapshot(ctx)
		})
	}
	if err != nil {
		return Report{}, err
	}
	t.hasRestoreDamage.Store(false)
	return t.completeReport(ctx, findings)
}

// findVerificationTime skips the runs that coincide with a scrub, which includes them.
func (t *Tenant) findVerificationTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := scheduler.FindNextRun(t.id, t.service.options.VerifyInterval, max(m.Verification.VerifiedAt, m.CreatedAt))
	return scheduleIf(m.Hold == nil && dueTime < t.findScrubTime(m, lastRun), dueTime)
}

func (t *Tenant) findScrubTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	if t.hasRegainedDatabase(m) {
		return immediately
	}
	return scheduler.FindNextRun(t.id, t.service.options.getScrubPeriod(), max(m.Verification.ScrubbedAt, m.CreatedAt))
}

// verifySamplePoints restores two points, and checks every object if that meets damage.
func (t *Tenant) verifySamplePoints(ctx context.Context) error {
	findings := verify.Findings{}
	err := t.restoreSamplePoints(ctx, findings)
	// A published txid that the store does not show means that its pack is lost.
	if len(findings) > 0 || failure.CodeOf(err) == failure.NotBackedUp {
		return t.scrubAndRepair(ctx)
	}
	if err != nil {
		return err
	}
	if err := t.verifyLocal(ctx); err != nil {
		return err
	}
	return t.recordVerification(ctx, manifest.Verification{VerifiedAt: t.service.options.Clock.Now()})
}

func (t *Tenant) scrubAndRepair(ctx context.Context) error {
	_, err := t.checkEveryObject(ctx)
	return err
}

// checkEveryObject finds all damage and commits its repair. The caller holds verificationLock.
func (t *Tenant) checkEveryObject(ctx context.Context) (verify.Findings, error) {
	healed := verify.Findings{}
	err := runChecks(ctx, healed, t.healManifest, t.healName, t.healIndex)
	if isExplicit(ctx) {
		err = cmp.Or(err, t.recordUnreported(ctx, healed))
		// The request has cancelled the background check. If it ended with its client, a
		// client that retries after a timeout would keep every check from completing.
		var cancel context.CancelFunc
		ctx, cancel = t.bindToLifetime(context.WithoutCancel(ctx))
		defer cancel()
	}
	if err != nil {
		return nil, err
	}
	found, err := t.findDataDamage(ctx)
	if err != nil {
		return nil, err
	}
	// An explicit request starts a generation after any damage; a healed copy alone needs none.
	needsRepair := len(found.findings) > 0 || len(healed) > 0 && isExplicit(ctx) || t.Manifest().IsUnrepairable()
	maps.Copy(healed, found.findings)
	t.countDamage(healed)
	result := manifest.Verification{ScrubbedAt: t.service.options.Clock.Now()}
	if needsRepair {
		err = t.repairChain(ctx, found)
		maps.Copy(healed, found.findings)
	} else if err = t.verifyLocal(ctx); t.Manifest().Hold == nil {
		result.VerifiedAt = t.service.options.Clock.Now()
	}
	if found.isPartial {
		t.RequestVerification()
	} else if err == nil {
		err = t.recordVerification(ctx, result)
	}
	if err == nil {
		t.setPositionHeld(false)
	}
	return healed, err
}

func (t *Tenant) verifyLocal(ctx context.Context) error {
	if t.Manifest().IsDeleted() {
		return nil
	}
	return t.source.VerifyLocal(ctx)
}

// recordVerification also advances a dormant tenant's horizon, which saves it a manifest write.
func (t *Tenant) recordVerification(ctx context.Context, result manifest.Verification) error {
	if result.VerifiedAt != 0 {
		t.service.updateStats(func(stats *Stats) { stats.VerificationCount++ })
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		m.Verification.VerifiedAt = max(m.Verification.VerifiedAt, result.VerifiedAt)
		m.Verification.ScrubbedAt = max(m.Verification.ScrubbedAt, result.ScrubbedAt)
		if horizon, isIdle := t.findIdleHorizon(m, t.service.options.Clock.Now().Add(-t.service.options.Retention)); isIdle {
			retention.AdvanceHorizon(m, horizon)
		}
		return nil
	})
}

package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/failure"
	"bilberry.dev/bilberry/internal/manifest"
	"bilberry.dev/bilberry/internal/retention"
	"bilberry.dev/bilberry/internal/scheduler"
	"bilberry.dev/bilberry/internal/verify"
)

// Report is the result of Verify.
type Report struct {
	// OK is false if this verification, or one since ReportRestoreDamage, found damage. No damage is reported twice.
	OK bool
	// Damaged holds the key, code and message of each damaged object, in key order.
	Damaged []*failure.Error
	// Generation is the current generation, after any repair.
	Generation string
	Lost       []chain.Range
}

// RequestVerification checks every retained object in the background, and repairs what is damaged.
func (t *Tenant) RequestVerification() { t.requestJob(jobScrub) }

// ReportRestoreDamage is RequestVerification for a client's restore that met damage. The next
// Verify reports the findings too, so that its result does not depend on which of the two runs first.
func (t *Tenant) ReportRestoreDamage() {
	t.mutex.Lock()
	if t.unreportedDamage == nil {
		t.unreportedDamage = verify.Findings{}
	}
	t.mutex.Unlock()
	t.RequestVerification()
}

func (t *Tenant) addUnreportedDamage(findings verify.Findings) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unreportedDamage != nil {
		maps.Copy(t.unreportedDamage, findings)
	}
}

func (t *Tenant) takeUnreportedDamage() verify.Findings {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	findings := t.unreportedDamage
	t.unreportedDamage = nil
	return findings
}

// Verify checks every retained object. On damage it returns once a new generation has its snapshot.
func (t *Tenant) Verify(ctx context.Context) (Report, error) {
	var findings verify.Findings
	err := t.runExplicit(ctx, verificationLock, func(ctx context.Context) (err error) {
		findings, err = t.checkEveryObject(ctx)
		return err
	})
	if hold := t.Manifest().Hold; err == nil && hold != nil {
		err = t.runExplicit(ctx, snapshotLock, func(ctx context.Context) error {
			if hold := t.Manifest().Hold; hold != nil {
				return t.completeSnapshot(ctx, hold.Generation)
			}
			return nil
		})
	}
	if err != nil {
		return Report{}, err
	}
	maps.Copy(findings, t.takeUnreportedDamage())
	status := t.Status()
	report := Report{OK: len(findings) == 0, Generation: status.Generation, Lost: status.Lost}
	for _, key := range slices.Sorted(maps.Keys(findings)) {
		report.Damaged = append(report.Damaged, findings[key])
	}
	return report, nil
}

// findVerificationTime skips the runs that coincide with a scrub, which includes them.
func (t *Tenant) findVerificationTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := scheduler.FindNextRun(t.id, t.service.options.VerifyInterval, max(m.Verification.VerifiedAt, m.CreatedAt))
	return scheduleIf(m.Hold == nil && dueTime < t.findScrubTime(m, lastRun), dueTime)
}

func (t *Tenant) findScrubTime(m *manifest.Manifest, _ chain.Time) chain.Time {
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
	return t.recordVerification(ctx, manifest.Verification{VerifiedAt: chain.Now()})
}

func (t *Tenant) scrubAndRepair(ctx context.Context) error {
	_, err := t.checkEveryObject(ctx)
	return err
}

// checkEveryObject finds all damage and commits its repair. The caller holds verificationLock.
func (t *Tenant) checkEveryObject(ctx context.Context) (verify.Findings, error) {
	healed := verify.Findings{}
	if err := errors.Join(t.healRegisters(ctx, healed), t.healIndex(ctx, healed)); err != nil {
		return nil, err
	}
	found, err := t.findDataDamage(ctx)
	if err != nil {
		return nil, err
	}
	// An explicit request starts a generation after any damage; a healed copy alone needs none.
	needsRepair := len(found.findings) > 0 || len(healed) > 0 && scheduler.GetClass(ctx) == scheduler.Explicit
	t.addUnreportedDamage(found.findings)
	maps.Copy(healed, found.findings)
	t.countDamage(healed)
	result := manifest.Verification{ScrubbedAt: chain.Now()}
	if needsRepair {
		err = t.repairChain(ctx, found)
	} else if err = t.verifyLocal(ctx); t.Manifest().Hold == nil {
		result.VerifiedAt = chain.Now()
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
		if horizon, isIdle := t.findIdleHorizon(m, chain.Now().Add(-t.service.options.Retention)); isIdle {
			retention.AdvanceHorizon(m, horizon)
		}
		return nil
	})
}

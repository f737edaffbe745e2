package backup

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/failure"
	"bilberry.dev/bilberry/internal/manifest"
	"bilberry.dev/bilberry/internal/restore"
	"bilberry.dev/bilberry/internal/retention"
	"bilberry.dev/bilberry/internal/scheduler"
	"bilberry.dev/bilberry/internal/verify"
)

// Report is the result of Verify.
type Report struct {
	// OK is false if this verification found damage. Damage that an earlier repair recorded is not reported again.
	OK bool
	// Damaged holds the key, code and message of each damaged object, in key order.
	Damaged []*failure.Error
	// Generation is the current generation, after any repair.
	Generation string
	Lost       []chain.Range
}

// RequestVerification checks every retained object in the background, and repairs what is damaged.
func (t *Tenant) RequestVerification() { t.requestJob(jobScrub) }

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
	maps.Copy(healed, found.findings)
	t.countDamage(healed)
	result := manifest.Verification{ScrubbedAt: chain.Now()}
	if needsRepair {
		err = t.repairChain(ctx, found)
	} else if err = t.verifyLocal(ctx); t.Manifest().Hold == nil {
		result.VerifiedAt = chain.Now()
	}
	if err == nil {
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

// dataDamage is the damage to a tenant's immutable objects.
type dataDamage struct {
	findings verify.Findings
	// objects are those of findings that the manifest references.
	objects []verify.Object
	// isLogical is set if every object matches its checksum and a restore failed nevertheless.
	isLogical bool
}

func (t *Tenant) findDataDamage(ctx context.Context) (dataDamage, error) {
	m, store := t.Manifest(), t.service.store
	scrubbed, found := verify.Findings{}, dataDamage{findings: verify.Findings{}}
	if err := scrubbed.ScrubObjects(ctx, store, verify.ListUnmarkedObjects(ctx, store, m)); err != nil {
		return found, err
	}
	// An object that was collected during the scrub is not damage.
	objects, err := t.locateObjects(ctx, scrubbed)
	if err != nil {
		return found, err
	}
	for _, object := range objects {
		found.findings[object.Key] = scrubbed[object.Key]
	}
	found.objects = objects
	if err := t.scrubTail(ctx, found.findings); err != nil || len(found.findings) > 0 || t.Manifest().Hold != nil {
		return found, err
	}
	if err := t.restoreSamplePoints(ctx, found.findings); err != nil {
		return found, err
	}
	found.isLogical = true
	found.objects, err = t.locateObjects(ctx, found.findings)
	return found, err
}

// scrubTail holds tailLock, so no piece is compacted and collected while it reads.
func (t *Tenant) scrubTail(ctx context.Context, findings verify.Findings) error {
	return t.runLocked(ctx, tailLock, func() error {
		m := t.Manifest()
		pieces, err := t.listPieces(ctx, m)
		if err != nil {
			return findings.AddDamage(err)
		}
		return findings.ScrubPieces(ctx, t.NewReader(), pieces, m.Compacted.Txid)
	})
}

// locateObjects returns the objects of findings that the current manifest references.
func (t *Tenant) locateObjects(ctx context.Context, findings verify.Findings) ([]verify.Object, error) {
	if len(findings) == 0 {
		return nil, nil
	}
	var objects []verify.Object
	for object, err := range verify.ListObjects(ctx, t.service.store, t.Manifest()) {
		if err != nil {
			return nil, err
		}
		if findings[object.Key] != nil {
			objects = append(objects, object)
		}
	}
	return objects, nil
}

// restoreSamplePoints restores the latest and one random restorable txid from the store alone.
func (t *Tenant) restoreSamplePoints(ctx context.Context, findings verify.Findings) error {
	ranges := t.Status().Restorable
	options, err := t.buildRestoreOptions(ctx)
	if err != nil || len(ranges) == 0 {
		return err
	}
	reader, err := restore.Open(ctx, t.service.store, t.id)
	if err != nil {
		return findings.AddDamage(err)
	}
	sampled := ranges[rand.N(len(ranges))]
	txids := []chain.Txid{ranges[len(ranges)-1].ToTxid, sampled.FromTxid + rand.N(sampled.ToTxid-sampled.FromTxid+1)}
	for _, txid := range slices.Compact(txids) {
		result, err := reader.Verify(ctx, chain.AtTxid(txid), options)
		if err := findings.AddDamage(err); err != nil && failure.CodeOf(err) != failure.PointExpired {
			return err
		}
		for _, damage := range result.Damaged {
			if m := t.Manifest(); !m.IsKeyDamaged(damage.Key) && (damage.Kind != manifest.KindSnapshot || !m.IsSnapshotDamaged(damage.Generation)) {
				findings[damage.Key] = &failure.Error{Code: damage.Code, Key: damage.Key, Message: "a restore had to bypass object " + damage.Key}
			}
		}
	}
	return nil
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

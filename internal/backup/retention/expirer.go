package retention

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// Expirer removes the references to what a tenant no longer retains. A Collector deletes the objects later.
type Expirer struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Chain     *published.Chain
	// Setting is the node's retention. See Choose.
	Setting time.Duration
	// RewriteLock is held from the upload of an archive to its commit.
	RewriteLock scheduler.Lock

	lifetimeTimer, deletionTimer Timer
	// hasSearchedArchive is set once recordOrigin has read the oldest archive.
	hasSearchedArchive atomic.Bool
}

// GetPeriod returns the retention period of m, or zero if nothing may expire.
func (e *Expirer) GetPeriod(m *manifest.Manifest) time.Duration {
	return Choose(m, e.Setting, e.Tenant.Clock.Now()).Period
}

// FindRecordTime is the due time of RecordRetention.
func (e *Expirer) FindRecordTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	return scheduler.ScheduleIf(Choose(m, e.Setting, e.Tenant.Clock.Now()) != m.Retention, scheduler.Immediately)
}

// RecordRetention stores the retention that this node applies, so that no later owner applies a shorter one.
func (e *Expirer) RecordRetention(ctx context.Context) error {
	return e.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.Retention = Choose(m, e.Setting, e.Tenant.Clock.Now())
		return nil
	})
}

// FindRolloverTime returns when the current generation must end so that its history can expire.
func (e *Expirer) FindRolloverTime(m *manifest.Manifest) chain.Time {
	period := e.GetPeriod(m)
	rolloverAt, ok := findRolloverTime(m, period)
	return scheduler.ScheduleIf(ok && period > 0, rolloverAt)
}

// FindArchiveTime is the due time of ArchiveGenerations.
func (e *Expirer) FindArchiveTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	return min(scheduler.ScheduleIf(CountArchivable(m) > 0, scheduler.Immediately), e.findOriginTime(m, lastRun))
}

// ArchiveGenerations moves closed generations out of the manifest. The caller holds RewriteLock.
func (e *Expirer) ArchiveGenerations(ctx context.Context) error {
	if err := e.recordOrigin(ctx); err != nil {
		return err
	}
	m := e.Committer.Manifest()
	count := CountArchivable(m)
	if count == 0 {
		return nil
	}
	change, err := writeArchive(ctx, e.Tenant, m, count)
	if err != nil {
		return err
	}
	return e.Committer.Update(ctx, func(m *manifest.Manifest) error {
		e.keepOrigin(m)
		return change(m)
	})
}

// FindHistoryExpiryTime is the due time of ExpireHistory. A tenant with
// one generation and no commit after its horizon has AdvanceIdleHorizon instead.
func (e *Expirer) FindHistoryExpiryTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	period, head := e.GetPeriod(m), e.Chain.FindHead(m).Position
	hasHistory := head.Txid > max(m.Horizon.Txid, m.OldestBase().Txid) || len(m.Archives)+len(m.Generations) > 1
	dueTime := scheduler.FindNextRun(m.Tenant, getHorizonStep(period), max(lastRun, m.CreatedAt.Add(period)))
	return scheduler.ScheduleIf(hasHistory && period > 0 && m.Protection() == manifest.Protected, dueTime)
}

// findCutoff returns the time before which the points of m have expired. ok is false if none may expire.
func (e *Expirer) findCutoff(m *manifest.Manifest) (cutoff chain.Time, ok bool) {
	period := e.GetPeriod(m)
	return e.Tenant.FindCutoff(period), period > 0 && m.Protection() == manifest.Protected
}

// readCertainCutoff moves cutoff before each commit whose recorded time may be too early.
func (e *Expirer) readCertainCutoff(ctx context.Context, m *manifest.Manifest, cutoff chain.Time) (chain.Time, error) {
	ranges, err := e.Committer.ReadUncertainTimes(ctx)
	if failure.IsDamage(err) {
		return cutoff.Add(-e.GetPeriod(m)), nil // A damaged record doubles the retention, but must not stop it.
	}
	return timerecord.FindCertainTime(ranges, cutoff), err
}

// ExpireHistory advances the horizon and removes the generations before it.
func (e *Expirer) ExpireHistory(ctx context.Context) error {
	err := e.attemptHistoryExpiry(ctx)
	if errors.Is(err, ErrStale) {
		return e.attemptHistoryExpiry(ctx) // A pin that arrived during the reads may need further objects.
	}
	return err
}

func (e *Expirer) attemptHistoryExpiry(ctx context.Context) error {
	planned, store := e.Committer.Manifest(), e.Tenant.DataStore
	cutoff, ok := e.findCutoff(planned)
	if !ok {
		return nil
	}
	cutoff, err := e.readCertainCutoff(ctx, planned, cutoff)
	if err != nil {
		return err
	}
	horizon, err := e.resolveHorizon(ctx, planned, cutoff)
	if err != nil {
		return err
	}
	expiry, err := PlanExpiry(ctx, store, planned, cutoff)
	if err != nil {
		return err
	}
	var checked []manifest.Generation
	applyExpiry := func(m *manifest.Manifest) error {
		if m.Retention != planned.Retention || m.Protection() != manifest.Protected {
			return ErrStale
		}
		if AdvanceHorizon(m, horizon); expiry == nil {
			return nil
		}
		e.keepOrigin(m)
		marks := slices.Clone(m.Damaged)
		if err := expiry.ApplyTo(m, cutoff, e.Tenant.Clock.Now()); err != nil {
			return err
		}
		m.AddDamagedHeldKeys(marks)
		if len(listUncheckedObjects(m.Held, checked)) > 0 {
			return ErrStale
		}
		return e.updateMarks(ctx, m, marks)
	}
	if expiry == nil {
		return e.Committer.Update(ctx, applyExpiry)
	}
	if err := e.restoreMissingPins(ctx); err != nil {
		return err
	}
	if err := expiry.checkRootSnapshots(ctx, store); err != nil {
		return err
	}
	trial := planned.Clone()
	if err := expiry.ApplyTo(trial, cutoff, e.Tenant.Clock.Now()); err != nil {
		return err
	}
	if err := checkNewlyHeldObjects(ctx, store, planned, trial.Held); err != nil {
		return err
	}
	checked = trial.Held
	return e.RewriteLock.Run(ctx, func() error {
		if err := expiry.WriteRemainder(ctx, e.Tenant); err != nil {
			return err
		}
		return e.Committer.Update(ctx, applyExpiry)
	})
}

// restoreMissingPins precedes the removal of generations. A fork is acknowledged before the witness has its pin, so a
// rollback of both manifest copies can drop that pin unnoticed, while the fork has no owner that would repeat it.
func (e *Expirer) restoreMissingPins(ctx context.Context) error {
	missing, err := catalog.FindMissingPins(ctx, e.Tenant.Store, e.Committer.Manifest())
	if err != nil || len(missing) == 0 {
		return err
	}
	return e.Committer.Update(ctx, func(m *manifest.Manifest) error {
		for _, pin := range missing {
			if m.CanPin(pin.Txid) && !m.HasPin(pin.Fork, pin.Txid) {
				pin.CreatedAt = e.Tenant.Clock.Now()
				m.Pins = append(m.Pins, pin)
			}
		}
		return nil
	})
}

// updateMarks follows an expiry, before which m had previousMarks.
func (e *Expirer) updateMarks(ctx context.Context, m *manifest.Manifest, previousMarks []manifest.Damage) error {
	isExpiredArchive := func(mark manifest.Damage) bool { return mark.Kind == manifest.KindArchive && !m.IsKeyDamaged(mark.Key) }
	if slices.ContainsFunc(previousMarks, isExpiredArchive) {
		if err := verify.DropExpiredMarks(ctx, e.Tenant.DataStore, m); err != nil {
			return err
		}
	}
	return e.Chain.RecordDamage(ctx, m, nil)
}

// markExpired sets m.ExpiredAt, removes the marks of m, and holds what its forks need.
func (e *Expirer) markExpired(ctx context.Context, m *manifest.Manifest, now chain.Time) error {
	if forkPins := m.ListForkPins(); len(forkPins) < len(m.Pins) {
		m.Pins = forkPins
		m.ReleaseHeldObjects(now)
	}
	if m.ExpiredAt = now; len(m.Pins) == 0 {
		m.Recovered = nil
		return nil
	}
	generations, err := catalog.ReadGenerations(ctx, e.Tenant.DataStore, m)
	if err == nil {
		m.HoldPinnedObjects(generations)
	}
	return err
}

// AdvanceIdleHorizon advances the horizon of m if it retains no commit. Adding it
// to another change saves a dormant tenant a manifest write.
func (e *Expirer) AdvanceIdleHorizon(m *manifest.Manifest) {
	cutoff, ok := e.findCutoff(m)
	horizon, isIdle := e.findIdleHorizon(m, cutoff)
	// Only ExpireHistory expires a txid, because that needs the time record.
	if ok && isIdle && horizon.Txid <= max(m.Horizon.Txid, m.OldestBase().Txid) {
		AdvanceHorizon(m, horizon)
	}
}

// findIdleHorizon returns the horizon at cutoff if no stored commit follows it.
func (e *Expirer) findIdleHorizon(m *manifest.Manifest, cutoff chain.Time) (manifest.Horizon, bool) {
	head := e.Chain.FindHead(m)
	// The horizon stays at or before the closed time, so that one timestamp is always restorable.
	horizon := manifest.Horizon{Txid: head.Position.Txid, Time: min(cutoff, max(head.ClosedTime, head.Position.Time))}
	return horizon, max(head.Position.Time, m.CreatedAt) <= cutoff
}

func (e *Expirer) resolveHorizon(ctx context.Context, m *manifest.Manifest, cutoff chain.Time) (manifest.Horizon, error) {
	if horizon, isIdle := e.findIdleHorizon(m, cutoff); isIdle {
		return horizon, nil
	}
	position, err := e.Chain.NewReader().ResolveCommitTime(ctx, cutoff)
	switch failure.CodeOf(err) {
	case failure.PointExpired, failure.NotBackedUp:
		return m.Horizon, nil
	case failure.ObjectMissing, failure.ObjectCorrupt:
		// A lost range must not stop retention. Any earlier txid is a valid horizon.
		return manifest.Horizon{Time: cutoff}, nil
	default:
		return manifest.Horizon{Time: cutoff, Txid: position.Txid}, err
	}
}

// FindTenantExpiryTime is the due time of ExpireTenant.
func (e *Expirer) FindTenantExpiryTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	if m.DeletedAt == 0 {
		e.deletionTimer.Reset() // Commit times may stand still, so the next deletion may have the same time.
		return scheduler.Never
	}
	// The timer also runs while a pin prevents the expiry.
	remainder := e.deletionTimer.MeasureRemainder(e.Tenant.FindCutoff, m.DeletedAt, e.GetPeriod(m))
	return scheduler.ScheduleIf(e.mayExpireTenant(m), scheduler.ScheduleAfter(e.Tenant.Clock, remainder))
}

// mayExpireTenant reports whether only its retention keeps m from becoming a tombstone.
func (e *Expirer) mayExpireTenant(m *manifest.Manifest) bool {
	// A tombstone holds only snapshots and segments, and only for shared forks.
	forkPins := m.ListForkPins()
	isPinned := slices.ContainsFunc(forkPins, func(pin manifest.Pin) bool {
		return delaysExpiry(m, pin) || pin.Txid > m.Compacted.Txid
	})
	// The snapshot of a repair may be the only path to a pinned txid.
	awaitsRepair := len(forkPins) > 0 && m.Protection() == manifest.Repairing
	return m.DeletedAt != 0 && !isPinned && !awaitsRepair && !m.IsTombstone() && e.GetPeriod(m) > 0
}

// ExpireTenant turns the manifest of a deleted tenant into a tombstone, and everything that it references into garbage.
func (e *Expirer) ExpireTenant(ctx context.Context) error {
	planned := e.Committer.Manifest()
	period := e.GetPeriod(planned)
	if isDue, err := e.deletionTimer.ConfirmElapsed(ctx, e.Committer.ReadUncertainTimes, e.Tenant.FindCutoff, planned.DeletedAt, period); !isDue {
		return err
	}
	if err := e.restoreMissingPins(ctx); err != nil {
		return err
	}
	trial := e.Committer.Manifest().Clone()
	if err := e.markExpired(ctx, trial, e.Tenant.Clock.Now()); err != nil {
		return err
	}
	if err := checkNewlyHeldObjects(ctx, e.Tenant.DataStore, planned, trial.Held); err != nil {
		return err
	}
	return e.Committer.Update(ctx, func(m *manifest.Manifest) error {
		now := e.Tenant.Clock.Now()
		if !e.mayExpireTenant(m) || m.DeletedAt != planned.DeletedAt || e.GetPeriod(m) > period {
			return ErrStale
		}
		if err := e.markExpired(ctx, m, now); err != nil {
			return err
		}
		if len(listUncheckedObjects(m.Held, trial.Held)) > 0 {
			return ErrStale
		}
		e.keepOrigin(m)
		m.AddDamagedHeldKeys(m.Damaged)
		m.AddGarbage(manifest.Garbage{Generations: m.Generations, Archives: m.Archives}, now)
		*m = manifest.Manifest{
			Tenant: m.Tenant, Name: m.Name, PageSize: m.PageSize, CreatedAt: m.CreatedAt, DeletedAt: m.DeletedAt, ExpiredAt: now,
			Owner: m.Owner, Compacted: e.Chain.FindHead(m).Position, Tokens: m.Tokens, Garbage: m.Garbage,
			Pins: m.Pins, Held: m.Held, Recovered: m.Recovered, Retention: m.Retention, Origin: m.Origin,
			DamagedHeldKeys: m.DamagedHeldKeys, Branches: m.Branches,
		}
		return nil
	})
}

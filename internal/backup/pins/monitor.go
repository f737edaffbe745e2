package pins

import (
	"context"
	"iter"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// ForkNotifier reaches the owners of a tenant's forks.
type ForkNotifier interface {
	// NotifyForkOfDamage returns once fork has recorded that its shared base is damaged.
	NotifyForkOfDamage(ctx context.Context, fork chain.TenantID) error
}

// Monitor checks shared objects once for all forks, and notifies those of damage. The tenant's
// own verification covers its retained history, so Monitor reads only Manifest.Held.
type Monitor struct {
	Tenant                   *resources.Tenant
	Committer                *commit.Committer
	Notifier                 ForkNotifier
	AuditPeriod, ScrubPeriod time.Duration
	// Repair replaces or bypasses the damaged objects of Manifest.Held, as far as it can.
	Repair func(context.Context, verify.Findings) error
	// RequestScrub runs ScrubHeldObjects in the background.
	RequestScrub func()

	// hasScrubbed is set once ScrubHeldObjects has succeeded.
	hasScrubbed atomic.Bool
	// notified has a chain.TenantID key for each fork that has been notified since the last audit.
	notified sync.Map
}

// FindAuditTime is the due time of AuditHeldObjects.
func (m *Monitor) FindAuditTime(current *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := scheduler.FindNextRunOrRepeat(current.Tenant, m.AuditPeriod, current.CreatedAt, m.Tenant.AdoptedAt, lastRun)
	return scheduler.ScheduleIf(len(current.ListForkPins())+len(current.Held) > 0, dueTime)
}

// AuditHeldObjects checks that every held object exists. It also repeats
// the notifications, since a fork that only passes them on may have restarted.
func (m *Monitor) AuditHeldObjects(ctx context.Context) error {
	defer m.notified.Clear()
	// A tombstone has no other audit, and its manifest is the only list of the held objects.
	if m.Committer.Manifest().IsTombstone() {
		if err := m.Committer.Reload(ctx); err != nil {
			return err
		}
	}
	findings := verify.Findings{}
	err := findings.AuditObjects(ctx, m.Tenant.DataStore, m.Tenant.ID, m.listHeldObjects(ctx))
	if len(m.omitKnownDamage(findings)) > 0 {
		m.RequestScrub()
	}
	return err
}

// FindScrubTime is the due time of ScrubHeldObjects. Before its first run, lastRun is only the time of the start.
func (m *Monitor) FindScrubTime(current *manifest.Manifest, lastRun chain.Time) chain.Time {
	if !m.hasScrubbed.Load() {
		lastRun = min(lastRun, max(current.Verification.HeldScrubbedAt, current.CreatedAt))
	}
	return scheduler.ScheduleIf(len(current.Held) > 0, scheduler.FindNextRun(current.Tenant, m.ScrubPeriod, lastRun))
}

// ScrubHeldObjects is CheckHeldObjects as a job.
func (m *Monitor) ScrubHeldObjects(ctx context.Context) error {
	startedAt := m.Tenant.Clock.Now()
	_, err := m.CheckHeldObjects(ctx)
	if err == nil {
		err = m.Committer.Update(ctx, func(current *manifest.Manifest) error {
			current.Verification.HeldScrubbedAt = startedAt
			return nil
		})
	}
	if err == nil {
		m.hasScrubbed.Store(true)
	}
	return err
}

// CheckHeldObjects reads every byte of the held objects, and returns the damage that was not known.
// It replaces what it can, and marks the pins of the forks that are then notified of the rest.
func (m *Monitor) CheckHeldObjects(ctx context.Context) (verify.Findings, error) {
	if err := m.reviewHeldDamage(ctx); err != nil {
		return nil, err
	}
	findings, err := m.readHeldObjects(ctx)
	if err != nil {
		return nil, err
	}
	remaining, unknown := findings, m.omitKnownDamage(findings)
	for key, damage := range unknown {
		m.Tenant.NewLogger().Error("an object that forks or marks need is damaged",
			"key", m.Tenant.Store.BucketKey(key), "error", damage)
		m.Tenant.Counters.DamagedObjects.Add(1)
	}
	if len(findings) > 0 {
		if err = m.Repair(ctx, findings); err == nil {
			remaining, err = m.readHeldObjects(ctx)
		}
	}
	if err == nil && len(m.omitKnownDamage(remaining)) > 0 {
		err = m.flagHeldPins(ctx, false)
	}
	if err == nil {
		err = m.Committer.Update(ctx, func(current *manifest.Manifest) error {
			current.DamagedHeldKeys = slices.Sorted(maps.Keys(remaining))
			return nil
		})
	}
	return unknown, err
}

// readHeldObjects omits an object whose last pin was removed during the reads, since that may be deleted.
func (m *Monitor) readHeldObjects(ctx context.Context) (verify.Findings, error) {
	for {
		findings, held := verify.Findings{}, m.Committer.Manifest().Held
		err := findings.ScrubObjects(ctx, m.Tenant.DataStore, m.listHeldObjects(ctx), m.Tenant.Budget.AcquireCPU)
		if err != nil || len(findings) == 0 || reflect.DeepEqual(held, m.Committer.Manifest().Held) {
			return findings, err
		}
	}
}

func (m *Monitor) omitKnownDamage(findings verify.Findings) verify.Findings {
	unknown := maps.Clone(findings)
	for _, key := range m.Committer.Manifest().DamagedHeldKeys {
		delete(unknown, key)
	}
	return unknown
}

// listHeldObjects omits the snapshots whose damage was known before they were held. See reviewHeldDamage.
func (m *Monitor) listHeldObjects(ctx context.Context) iter.Seq2[verify.Object, error] {
	current := m.Committer.Manifest()
	held := slices.Clone(current.Held)
	if current.IsTombstone() {
		held = append(held, current.Recovered...) // No verification reads them any more.
	}
	for index := range held {
		if held[index].Superseded {
			held[index].Snapshot = nil
		}
	}
	return verify.ListObjects(ctx, m.Tenant.DataStore, &manifest.Manifest{Generations: held})
}

// MarkHeldPathDamaged records that the source below Manifest.Held is damaged.
func (m *Monitor) MarkHeldPathDamaged(ctx context.Context) error { return m.flagHeldPins(ctx, true) }

// flagHeldPins has every fork that reads held objects notified, also by a later owner. A mark needs
// the flag only if isInSource is set, because Manifest.DamagedHeldKeys lists the tenant's own objects.
func (m *Monitor) flagHeldPins(ctx context.Context, isInSource bool) error {
	return m.Committer.Update(ctx, func(current *manifest.Manifest) error {
		for index, pin := range current.Pins {
			if current.IsBeforeHistory(pin.Txid) && (!pin.IsMark() || isInSource) {
				current.Pins[index].IsPathDamaged = true
			}
		}
		return nil
	})
}

func (m *Monitor) needsNotification(current *manifest.Manifest, pin manifest.Pin) bool {
	// A permanent fork reads the same objects until it has its snapshot.
	if canNotify := pin.IsShared || pin.IsForkCreated; pin.IsMark() || !canNotify || !current.IsPinDamaged(pin) {
		return false
	}
	_, isNotified := m.notified.Load(pin.Fork)
	return !isNotified
}

// FindNotificationTime is the due time of NotifyForks.
func (m *Monitor) FindNotificationTime(current *manifest.Manifest, _ chain.Time) chain.Time {
	isDue := slices.ContainsFunc(current.Pins, func(pin manifest.Pin) bool { return m.needsNotification(current, pin) })
	return scheduler.ScheduleIf(isDue, scheduler.Immediately)
}

// NotifyForks notifies the forks whose base is damaged.
func (m *Monitor) NotifyForks(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(checkConcurrency)
	current := m.Committer.Manifest()
	for _, pin := range current.Pins {
		if !m.needsNotification(current, pin) {
			continue
		}
		group.Go(func() error {
			// Damage here is that of the fork's manifest, without which the fork has no owner.
			if err := m.Notifier.NotifyForkOfDamage(ctx, pin.Fork); err != nil && !failure.IsDamage(err) {
				return err
			}
			m.notified.Store(pin.Fork, nil)
			return nil
		})
	}
	return group.Wait()
}

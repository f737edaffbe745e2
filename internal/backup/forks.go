package backup

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// longTailPieceCount is the number of pieces from which one segment upload is cheaper for forks than reading each.
const longTailPieceCount = 128

const forwardingConcurrency = 16

// Pin keeps the txid of pin, which must be published, restorable for as long as its fork depends on it.
func (t *Tenant) Pin(ctx context.Context, pin manifest.Pin) error {
	return t.addPin(ctx, pin, func() {})
}

// CommitPin is Pin, but may return before the manifest's witness has the pin. A later call of Pin waits for that.
func (t *Tenant) CommitPin(ctx context.Context, pin manifest.Pin) error {
	return waitForCommit(ctx, func(ctx context.Context, onCommit func()) error { return t.addPin(ctx, pin, onCommit) })
}

// ReserveForkSlot counts fork against the tenant's quota in memory. The next pin, or CommitForkSlot, stores that.
func (t *Tenant) ReserveForkSlot(ctx context.Context, fork chain.TenantID) error {
	return t.pins.ReserveSlot(ctx, fork)
}

// CommitForkSlot follows ReserveForkSlot for a fork that has no pin in this tenant.
func (t *Tenant) CommitForkSlot(ctx context.Context, fork chain.TenantID) error {
	return waitForCommit(ctx, func(ctx context.Context, onCommit func()) error {
		return t.runExplicit(ctx, nil, func(ctx context.Context) error { return t.pins.StoreSlot(ctx, fork, onCommit) })
	})
}

// CountFork gives a live fork a stored slot, whatever the quota.
func (t *Tenant) CountFork(ctx context.Context, fork chain.TenantID) error {
	t.pins.RenewSlots(fork)
	return t.CommitForkSlot(ctx, fork)
}

// AddForkSlots counts existing forks against the tenant's quota, within an Update of next.
func (t *Tenant) AddForkSlots(next *manifest.Manifest, forks []chain.TenantID) {
	t.pins.AddSlots(next, forks)
}

// waitForCommit returns once write has ended or called onCommit.
func waitForCommit(ctx context.Context, write func(ctx context.Context, onCommit func()) error) error {
	committed, result := contextutil.NewSignal(), make(chan error, 1)
	// The write outlasts this call. The end of the tenant's tasks cancels it.
	go func() { result <- write(context.WithoutCancel(ctx), committed.Notify) }()
	select {
	case <-committed:
		return nil
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *Tenant) addPin(ctx context.Context, pin manifest.Pin, onCommit func()) error {
	err := t.runExplicit(ctx, nil, func(ctx context.Context) error { return t.pins.AddPin(ctx, pin, onCommit) })
	if m := t.Manifest(); err == nil && pin.Txid > m.Compacted.Txid {
		// A reader fetches the manifests of a chain of forks at once, but their tails one after another.
		if m.DependsOnSource() || len(t.service.options.Stream.Tail(m.Tenant).Pieces) >= longTailPieceCount {
			t.planner.Request(jobCompactTail)
		}
	}
	return err
}

// PreparePin starts the read that a Pin needs, so that it overlaps the check of the fork's name.
func (t *Tenant) PreparePin() { t.tasks.Go(t.committer.PrepareSwap) }

// FindParent returns the parent link of a fork at position, without pinning it.
func (t *Tenant) FindParent(ctx context.Context, position chain.Position) (manifest.Parent, error) {
	return readArchives(ctx, t, func(m *manifest.Manifest) (manifest.Parent, error) {
		return t.pins.FindParent(ctx, m, position)
	})
}

// HandleSourceDamage holds a fork's position, and ends the sharing of its base. The snapshot that follows copies
// the base if it still has a path. Otherwise the fork is repaired from its live database, and lists what is lost.
func (t *Tenant) HandleSourceDamage(ctx context.Context) error {
	if t.Manifest().HoldsForkBase() {
		if err := t.pinMonitor.MarkHeldPathDamaged(ctx); err != nil {
			return err
		}
		t.planner.Wake(0)
	}
	if err := t.tracker.RecordSourceDamage(ctx); err != nil {
		return err
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		m.StopSharing()
		return nil
	})
}

// forwardAncestorDamage sends the keys of other tenants to the forks that read those through a fork base
// that has expired or precedes a snapshot. This tenant dismisses such a report, so only they can confirm the damage.
func (t *Tenant) forwardAncestorDamage(ctx context.Context, keys []string) error {
	m := t.Manifest()
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return strings.HasPrefix(key, m.Tenant.KeyPrefix()) })
	if len(keys) == 0 || !m.NeedsSourcePin() {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(forwardingConcurrency)
	for _, pin := range m.ListForkPins() {
		readsHeldBase := m.HoldsForkBase() && m.IsBeforeHistory(pin.Txid)
		readsReplacedBase := len(m.ListAncestors(pin.Txid)) > 0 && len(m.ListAncestors(math.MaxInt64)) == 0
		if !readsHeldBase && !readsReplacedBase {
			continue
		}
		group.Go(func() error {
			if err := t.source.SendDamageReport(ctx, pin.Fork, keys); repair.MustRepeatReport(err) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (t *Tenant) requestHeldScrub() {
	if len(t.Manifest().Held) > 0 {
		t.planner.Request(jobScrubHeld)
	}
}

func (t *Tenant) repairHeldObjects(ctx context.Context, findings verify.Findings) error {
	if err := t.repairer.ReplaceHeldSegments(ctx, findings); err != nil {
		return err
	}
	if err := t.collector.BypassDamagedHeldSnapshots(ctx); err != nil {
		return err
	}
	if held := t.Manifest().Held; len(held) == 0 || held[0].Reason != manifest.ReasonCreate {
		return nil
	}
	t.planner.Preempt(t.locks.rewrite)
	return t.locks.rewrite.Run(ctx, func() error { return t.snapshotter.RegenerateHeldSnapshot(ctx) })
}

// RequestPinCheck states that a fork may no longer need its pin.
func (t *Tenant) RequestPinCheck() {
	t.pins.RequestCheck()
	t.planner.Wake(0)
}

// verifyHeldObjects adds the damage of the objects that only forks still read to findings, and notifies those forks.
func (t *Tenant) verifyHeldObjects(ctx context.Context, findings verify.Findings) error {
	if len(t.Manifest().Held) == 0 {
		return nil
	}
	return t.runExplicit(ctx, nil, func(ctx context.Context) error {
		heldFindings, err := t.pinMonitor.CheckHeldObjects(ctx)
		if maps.Copy(findings, heldFindings); len(heldFindings) > 0 && err == nil {
			_ = t.pinMonitor.NotifyForks(ctx) // The job repeats a failed notification.
		}
		return err
	})
}

// MayDeletionBeDue reports, without I/O, whether ConfirmDeletionDue is worth a call.
func (t *Tenant) MayDeletionBeDue() bool { return t.expirer.MayLifetimeHaveEnded() }

// ConfirmDeletionDue reports whether the tenant is a live fork whose lifetime has certainly ended.
func (t *Tenant) ConfirmDeletionDue(ctx context.Context) (bool, error) {
	return t.expirer.ConfirmLifetimeEnded(ctx)
}

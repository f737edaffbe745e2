package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// longTailPieceCount is the number of pieces from which one segment upload is cheaper for later forks than a read of each.
	longTailPieceCount = 128
	maxPinCheckDelay   = time.Hour
)

// Pin keeps position, which must be published, restorable until the tenant fork
// has its own snapshot. It returns the parent link for the fork's first generation.
func (t *Tenant) Pin(ctx context.Context, fork chain.TenantID, position chain.Position) (parent manifest.Parent, err error) {
	pin := manifest.Pin{Fork: fork, Txid: position.Txid, CreatedAt: t.service.options.Clock.Now()}
	t.requestedPins.Store(&pin, nil)
	defer t.requestedPins.Delete(&pin)
	err = t.runExplicit(ctx, noLock, func(ctx context.Context) error {
		var tailSegment *segment.Ref
		if t.jobLocks[tailLock].TryAcquire(1) {
			defer t.jobLocks[tailLock].Release(1)
			tailSegment = t.writeLongTail(ctx, position.Txid)
		}
		return t.Update(ctx, func(m *manifest.Manifest) (err error) {
			if parent, err = t.findParent(ctx, m, position); err != nil {
				return err
			}
			if addPin(m, pin) {
				t.addRequestedPins(m)
			}
			if tailSegment != nil && tailSegment.FirstTxid == m.Compacted.Txid+1 {
				return compaction.AppendSegment(m, *tailSegment)
			}
			return nil
		})
	})
	return parent, err
}

// addPin reports whether m lacked pin.
func addPin(m *manifest.Manifest, pin manifest.Pin) bool {
	if slices.ContainsFunc(m.Pins, func(other manifest.Pin) bool { return other.Fork == pin.Fork && other.Txid == pin.Txid }) {
		return false
	}
	m.Pins = append(m.Pins, pin)
	return true
}

// addRequestedPins lets one manifest write serve every waiting call of Pin.
func (t *Tenant) addRequestedPins(m *manifest.Manifest) {
	for key := range t.requestedPins.Range {
		if pin := key.(*manifest.Pin); pin.Txid >= m.OldestBase().Txid {
			addPin(m, *pin)
		}
	}
}

// writeLongTail uploads the tail up to through if it is long and in the local log. It returns nil otherwise.
func (t *Tenant) writeLongTail(ctx context.Context, through chain.Txid) *segment.Ref {
	m := t.Manifest()
	head, _ := t.getStoredHead(m)
	if through <= m.Compacted.Txid || through > head.Txid || len(m.FormerOwners) > 0 {
		return nil
	}
	batch := compaction.PlanBatch(m, t.service.options.Stream.Tail(t.id).Pieces, through)
	if len(batch.Pieces) < longTailPieceCount {
		return nil
	}
	ref, ok, err := t.writeFromLog(ctx, 1, batch.After, batch.Through)
	if err != nil {
		t.newLogger().Warn("compaction before a fork failed, so the fork reads packs", "error", err)
	}
	if !ok || err != nil {
		return nil
	}
	return &ref
}

// FindParent returns the parent link of a fork at position, without pinning it.
func (t *Tenant) FindParent(ctx context.Context, position chain.Position) (manifest.Parent, error) {
	return t.findParent(ctx, t.Manifest(), position)
}

func (t *Tenant) findParent(ctx context.Context, m *manifest.Manifest, position chain.Position) (manifest.Parent, error) {
	generations, txid := m.Generations, position.Txid
	for index := len(m.Archives) - 1; ; index-- {
		for _, generation := range slices.Backward(generations) {
			if generation.Base.Txid <= txid {
				return newParent(m, generation.ID, position), nil
			}
		}
		if index < 0 {
			return manifest.Parent{}, failure.Errorf(failure.PointExpired, "txid %d of tenant %q is no longer retained", txid, m.Name)
		}
		if m.Archives[index].Base.Txid <= txid {
			var err error
			if generations, err = catalog.ReadArchive(ctx, t.service.options.Store, m.Archives[index]); err != nil {
				return manifest.Parent{}, err
			}
		}
	}
}

// findPinCheckTime checks a pin one second after its creation, then at intervals of half its age.
func (t *Tenant) findPinCheckTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := never
	for _, pin := range m.Pins {
		delay := min(max(time.Duration(lastRun-pin.CreatedAt)/2, minPeriod), maxPinCheckDelay)
		dueTime = min(dueTime, max(lastRun, pin.CreatedAt).Add(delay))
	}
	return dueTime
}

func (t *Tenant) releasePins(ctx context.Context) error {
	type pinCheck struct {
		fork     chain.TenantID
		isNeeded bool
		err      error
	}
	checks := parallel.Map(ctx, parallel.FromSlice(t.Manifest().Pins), parallel.Window[manifest.Pin]{Capacity: metadataConcurrency},
		func(ctx context.Context, pin manifest.Pin) (pinCheck, error) {
			isNeeded, err := t.isPinNeeded(ctx, pin)
			return pinCheck{fork: pin.Fork, isNeeded: isNeeded, err: err}, nil
		})
	var released []chain.TenantID
	for check := range checks {
		if check.err != nil {
			t.newLogger().Warn("a pin is kept because its fork could not be read", "fork", check.fork, "error", check.err)
		} else if !check.isNeeded {
			released = append(released, check.fork)
		}
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		m.Pins = slices.DeleteFunc(m.Pins, func(pin manifest.Pin) bool { return slices.Contains(released, pin.Fork) })
		return nil
	})
}

// isPinNeeded fences a fork that has no manifest after the fork timeout, so that it cannot appear later.
func (t *Tenant) isPinNeeded(ctx context.Context, pin manifest.Pin) (bool, error) {
	options := t.service.options
	fork, err := catalog.HealManifest(ctx, options.Store, pin.Fork)
	if now := options.Clock.Now(); errors.Is(err, objectstore.ErrNotFound) && pin.CreatedAt.Add(options.getForkTimeout()) <= now {
		fork, err = catalog.FenceManifest(ctx, options.Store, pin.Fork, now)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return true, nil
	}
	return err != nil || fork.Manifest.DependsOnSource(), err
}

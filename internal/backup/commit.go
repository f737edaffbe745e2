package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

const maxCommitAttempts = 4

// Update applies change to a copy of the manifest and commits it by
// compare-and-swap. Calls are ordered, and change may run more than once. It
// returns failure.NotOwner once the manifest names another owner. After a store
// error the change may still take effect, until the next Update succeeds.
func (t *Tenant) Update(ctx context.Context, change func(*manifest.Manifest) error) error {
	if err := t.commitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.commitLock.Release(1)

	var attempted []byte
	for attempt := 1; ; attempt++ {
		if t.unresolved.Load() != nil {
			if err := t.reloadManifest(ctx, attempted); err != nil {
				return err
			}
			if t.unresolved.Load() == nil && attempted != nil {
				return nil
			}
		}
		next, err := t.prepareChange(change)
		if next == nil {
			return err
		}
		if attempted, err = manifest.Encode(next); err != nil {
			return err
		}
		err = t.swapManifest(ctx, next)
		if attempt == maxCommitAttempts || !errors.Is(err, register.ErrConflict) && !failure.IsDamage(err) {
			return err
		}
	}
}

// prepareChange returns the manifest to write, or nil if there is nothing to write.
// While a swap is unresolved even an empty change is written, because that fences the swap.
func (t *Tenant) prepareChange(change func(*manifest.Manifest) error) (*manifest.Manifest, error) {
	current := t.current.Load()
	if !t.ownsManifest(current.Manifest) {
		return nil, t.newNotOwnerError()
	}
	next := current.Manifest.Clone()
	if err := change(next); err != nil {
		return nil, err
	}
	encoded, err := manifest.Encode(next)
	if err != nil || bytes.Equal(encoded, current.Data) && t.unresolved.Load() == nil {
		return nil, err
	}
	next.Writer = t.incarnation
	return next, nil
}

func (t *Tenant) swapManifest(ctx context.Context, next *manifest.Manifest) error {
	committed, err := catalog.SwapManifest(ctx, t.service.options.Store, t.current.Load(), next)
	if err != nil {
		t.unresolved.Store(next)
		t.wakePlanner(0)
		return err
	}
	t.unresolved.Store(nil)
	t.service.updateStats(func(stats *Stats) { stats.ManifestWriteCount++ })
	t.installManifest(committed)
	return nil
}

// reloadManifest installs the stored manifest. If that is a new revision equal to
// attempted, the caller's swap took effect and is resolved. The caller holds commitLock.
func (t *Tenant) reloadManifest(ctx context.Context, attempted []byte) error {
	previous := t.current.Load()
	if !t.ownsManifest(previous.Manifest) {
		return t.newNotOwnerError()
	}
	stored, err := catalog.HealManifest(ctx, t.service.options.Store, t.id)
	if failure.IsDamage(err) {
		stored, err = t.recreateManifest(ctx, err)
	}
	if err != nil {
		return err
	}
	t.installManifest(stored)
	if stored.Revision > previous.Revision && bytes.Equal(stored.Data, attempted) {
		t.unresolved.Store(nil)
	} else if !t.ownsManifest(stored.Manifest) {
		go t.source.OnOwnershipLost()
		return t.newNotOwnerError()
	}
	return nil
}

// recreateManifest rewrites the manifest from memory after both copies were
// destroyed. Ownership changes only by this incarnation's own swap or after its
// epoch is sealed, so the absence of both proves that the memory is current.
func (t *Tenant) recreateManifest(ctx context.Context, damage error) (*catalog.Versioned, error) {
	store := t.service.options.Store
	index, err := stream.ReadIndex(ctx, store, t.stream)
	if err != nil {
		return nil, fmt.Errorf("confirm ownership before recreating the manifest: %w", err)
	}
	unresolved := t.unresolved.Load()
	if index.State != pack.StateOpen || index.Epoch != t.incarnation.StreamEpoch || unresolved != nil && !t.ownsManifest(unresolved) {
		return nil, damage
	}
	t.newLogger().Error("both manifest copies are damaged and are rewritten from memory", "error", damage)
	if failure.CodeOf(damage) == failure.ObjectCorrupt {
		if err := store.Delete(ctx, register.CopyKeys(catalog.ManifestKey(t.id))...); err != nil {
			return nil, err
		}
	}
	return catalog.CreateManifest(ctx, store, t.Manifest())
}

// confirmOwnership reads and heals the stored manifest, and returns failure.NotOwner if it names another owner.
func (t *Tenant) confirmOwnership(ctx context.Context) error {
	if err := t.commitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.commitLock.Release(1)
	return t.reloadManifest(ctx, nil)
}

func (t *Tenant) findResolveTime(*manifest.Manifest, chain.Time) chain.Time {
	return scheduleIf(t.unresolved.Load() != nil, immediately)
}

func (t *Tenant) resolveSwap(ctx context.Context) error {
	return t.Update(ctx, func(*manifest.Manifest) error { return nil })
}

// installManifest makes a committed manifest current and releases what it no longer needs.
func (t *Tenant) installManifest(committed *catalog.Versioned) {
	previous, m := t.current.Swap(committed), committed.Manifest
	if !t.ownsManifest(m) {
		t.cancelJobs()
		return
	}
	if previous != nil {
		t.removeFinishedViews(previous.Manifest, m)
	}
	t.service.options.Stream.SetCompacted(t.id, m.Compacted.Txid)
	if m.Hold == nil {
		t.source.ReleaseLog(findReleasableTxid(m))
	}
	t.wakePlanner(0)
}

// findReleasableTxid returns the txid through which both the compacted segments
// and the snapshots of their generations are committed.
func findReleasableTxid(m *manifest.Manifest) chain.Txid {
	txid := m.Compacted.Txid
	for _, generation := range m.Generations {
		switch {
		case generation.IsPending():
			return min(txid, generation.Base.Txid)
		case generation.Superseded:
			txid = min(txid, generation.Base.Txid)
		default:
			txid = m.Compacted.Txid
		}
	}
	return txid
}

func (t *Tenant) ownsManifest(m *manifest.Manifest) bool {
	hasLaterWriter := m.Writer.OwnershipEpoch == t.incarnation.OwnershipEpoch && m.Writer.StreamEpoch > t.incarnation.StreamEpoch
	return m.Owner.Stream == t.stream && m.Owner.Epoch == t.incarnation.OwnershipEpoch && !hasLaterWriter
}

func (t *Tenant) newNotOwnerError() error {
	return failure.Errorf(failure.NotOwner, "stream %s no longer owns tenant %s", t.stream, t.id)
}

func checkNotExpired(m *manifest.Manifest) error {
	if m.IsExpired() {
		return failure.Errorf(failure.PointExpired, "tenant %q was deleted and its retention has ended", m.Name)
	}
	return nil
}

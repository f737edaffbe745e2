// Package commit is the only writer of an owned tenant's manifest. Jobs read immutable
// inputs, upload their output, and then propose a change that checks its inputs again.
package commit

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

const maxAttempts = 4

// Origin says how a manifest became current.
type Origin int

const (
	// Swapped is a change whose compare-and-swap has just succeeded.
	Swapped Origin = iota
	// Loaded is a manifest that was read from the store. Its last change may be of any age.
	Loaded
)

// Observer learns of a Committer's state. Calls are ordered, and must not call Update.
type Observer interface {
	// OnManifest reports that current has replaced previous. It may name another owner.
	OnManifest(previous, current *manifest.Manifest, origin Origin)
	// OnUnresolvedSwap reports a compare-and-swap that failed but may still take effect.
	OnUnresolvedSwap()
	// OnManifestLost reports that both stored copies of the manifest are damaged.
	OnManifestLost()
	// OnOwnershipLost reports that another writer has taken the manifest.
	OnOwnershipLost()
}

// Committer orders the changes of one incarnation of an owner.
type Committer struct {
	tenant      *resources.Tenant
	observer    Observer
	stream      chain.StreamID
	incarnation manifest.Incarnation

	lock    scheduler.Lock
	current atomic.Pointer[catalog.Verified]
	// unresolved is a manifest whose compare-and-swap failed but may still take effect.
	unresolved atomic.Pointer[manifest.Manifest]
	// prepared is what PrepareSwap has read, and isPreparing is set while it reads.
	prepared    atomic.Pointer[catalog.Verified]
	isPreparing atomic.Bool
}

// New returns the Committer of current, whose owner writes streamEpoch of its stream.
func New(
	tenant *resources.Tenant, current *catalog.Verified, streamEpoch uint64, observer Observer,
) *Committer {
	owner := current.Manifest.Owner
	committer := &Committer{
		tenant: tenant, observer: observer, stream: owner.Stream, lock: scheduler.NewLock(),
		incarnation: manifest.Incarnation{OwnershipEpoch: owner.Epoch, StreamEpoch: streamEpoch},
	}
	committer.current.Store(current)
	return committer
}

// Current returns the last committed manifest and its revision. Callers must not modify it.
func (c *Committer) Current() *catalog.Verified { return c.current.Load() }

// Manifest returns the manifest of Current.
func (c *Committer) Manifest() *manifest.Manifest { return c.current.Load().Manifest }

// OwnershipEpoch returns the epoch in which this incarnation owns, or owned, the tenant.
func (c *Committer) OwnershipEpoch() uint64 { return c.incarnation.OwnershipEpoch }

// IsOwnerOf reports whether m lets this incarnation write.
func (c *Committer) IsOwnerOf(m *manifest.Manifest) bool {
	own := c.incarnation
	hasLaterWriter := m.Writer.OwnershipEpoch == own.OwnershipEpoch && m.Writer.StreamEpoch > own.StreamEpoch
	return m.Owner.Stream == c.stream && m.Owner.Epoch == own.OwnershipEpoch && !hasLaterWriter
}

// NewNotOwnerError returns the error of work after the end of the ownership.
func (c *Committer) NewNotOwnerError() error {
	return failure.Errorf(failure.NotOwner, "stream %s no longer owns tenant %s", c.stream, c.tenant.ID)
}

// Update applies change to a copy of the manifest and commits it by
// compare-and-swap. Calls are ordered, and change may run more than once. It
// returns failure.NotOwner once the manifest names another owner. After a store
// error the change may still take effect, until the next Update succeeds.
func (c *Committer) Update(ctx context.Context, change func(*manifest.Manifest) error) error {
	return c.UpdateAndReport(ctx, change, func(*manifest.Manifest) {})
}

// UpdateAndReport is Update with the onCommit of catalog.SwapManifestAndReport. A success need not have called it.
func (c *Committer) UpdateAndReport(
	ctx context.Context, change func(*manifest.Manifest) error, onCommit func(*manifest.Manifest),
) error {
	return c.lock.Run(ctx, func() error {
		var attempted []byte
		for attempt := 1; ; attempt++ {
			if c.unresolved.Load() != nil {
				if err := c.reloadManifest(ctx, attempted); err != nil {
					return err
				}
				if c.unresolved.Load() == nil && attempted != nil {
					return nil
				}
			}
			next, err := c.prepareChange(change)
			if next == nil {
				return err
			}
			if attempted, err = manifest.Encode(next); err != nil {
				return err
			}
			err = c.swapManifest(ctx, next, onCommit)
			if canRetry := errors.Is(err, register.ErrConflict) || failure.IsDamage(err); !canRetry || attempt == maxAttempts {
				return err
			}
		}
	})
}

// PrepareSwap does the read with which a swap begins, for an Update that is expected at once. It holds no lock.
func (c *Committer) PrepareSwap(ctx context.Context) {
	if c.isPreparing.CompareAndSwap(false, true) {
		defer c.isPreparing.Store(false)
		stored, _, _ := catalog.RereadForSwap(ctx, c.tenant.Store, c.Current()) // Without a result, the swap reads.
		c.prepared.Store(stored)
	}
}

// Reload reads and heals the stored manifest. It returns failure.NotOwner if that names another owner.
func (c *Committer) Reload(ctx context.Context) error {
	return c.lock.Run(ctx, func() error { return c.reloadManifest(ctx, nil) })
}

// ConfirmOwnership is Reload, except that it accepts a damaged manifest, which names no other owner.
func (c *Committer) ConfirmOwnership(ctx context.Context) error {
	if err := c.Reload(ctx); !failure.IsDamage(err) {
		return err
	}
	return nil
}

// FindResolveTime is the due time of ResolveSwap.
func (c *Committer) FindResolveTime(*manifest.Manifest, chain.Time) chain.Time {
	return scheduler.ScheduleIf(c.unresolved.Load() != nil, scheduler.Immediately)
}

// needsFence reports whether a swap of this or an earlier incarnation could still take effect.
func (c *Committer) needsFence() bool {
	return c.unresolved.Load() != nil || c.Manifest().Writer != c.incarnation
}

// ResolveSwap returns once no earlier compare-and-swap, of any incarnation, can take effect any more.
func (c *Committer) ResolveSwap(ctx context.Context) error {
	return c.Update(ctx, func(*manifest.Manifest) error { return nil })
}

// prepareChange returns the manifest to write, or nil if there is nothing to write.
// Even an empty change is written if needsFence holds, since the cached manifest may not be the last.
func (c *Committer) prepareChange(change func(*manifest.Manifest) error) (*manifest.Manifest, error) {
	current := c.current.Load()
	if !c.IsOwnerOf(current.Manifest) {
		return nil, c.NewNotOwnerError()
	}
	// A change may assign a whole new manifest, which Encode would accept.
	if err := current.Manifest.CheckNoUnknownFields(); err != nil {
		return nil, err
	}
	next := current.Manifest.Clone()
	if err := change(next); err != nil {
		return nil, err
	}
	// A range is published no later than its commits, so a manifest never has a commit or a later owner without it.
	next.AddUncertainTimes(c.tenant.ListStreamRanges(c.tenant.ID))
	encoded, err := manifest.Encode(next)
	if err != nil || (bytes.Equal(encoded, current.Data) && !c.needsFence()) {
		return nil, err
	}
	next.SetWriter(c.incarnation)
	return next, nil
}

func (c *Committer) swapManifest(ctx context.Context, next *manifest.Manifest, onCommit func(*manifest.Manifest)) error {
	previous := c.current.Load()
	if stored := c.prepared.Swap(nil); stored != nil && stored.Revision == previous.Revision &&
		bytes.Equal(stored.Data, previous.Data) {
		previous = stored
	}
	committed, err := catalog.SwapManifestAndReport(ctx, c.tenant.Store, previous, next, onCommit)
	if err != nil {
		c.unresolved.Store(next)
		c.observer.OnUnresolvedSwap()
		return err
	}
	c.unresolved.Store(nil)
	c.tenant.Counters.ManifestWrites.Add(1)
	c.observer.OnManifest(c.current.Swap(committed).Manifest, next, Swapped)
	return nil
}

// reloadManifest installs the stored manifest. If that is a new revision equal to
// attempted, the caller's swap took effect and is resolved. The caller holds the lock.
func (c *Committer) reloadManifest(ctx context.Context, attempted []byte) error {
	previous := c.current.Load()
	if !c.IsOwnerOf(previous.Manifest) {
		return c.NewNotOwnerError()
	}
	stored, err := c.healManifest(ctx)
	if err != nil {
		return err
	}
	c.current.Store(stored)
	c.observer.OnManifest(previous.Manifest, stored.Manifest, Loaded)
	if stored.Revision > previous.Revision && bytes.Equal(stored.Data, attempted) {
		c.unresolved.Store(nil)
	} else if !c.IsOwnerOf(stored.Manifest) {
		c.observer.OnOwnershipLost()
		return c.NewNotOwnerError()
	}
	return nil
}

// CheckNotExpired returns failure.PointExpired for a tombstone.
func CheckNotExpired(m *manifest.Manifest) error {
	if m.IsPurged() {
		return failure.Errorf(failure.PointExpired, "tenant %q was deleted and purged", m.Name)
	}
	if m.IsTombstone() {
		return failure.Errorf(failure.PointExpired, "tenant %q was deleted and its retention has ended", m.Name)
	}
	return nil
}

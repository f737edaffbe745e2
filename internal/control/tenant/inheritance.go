package tenant

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// This file has both sides of the calls between a fork and the holder of its quota. Only the fork copies limits, one
// call at a time, and the tenant that has changed merely asks it to. So an earlier value never replaces a later one.

const (
	// countForkMethod counts a live fork against a quota, and returns the limits of its holder.
	countForkMethod     peer.Method[countForkRequest, manifest.Limits] = "count-fork"
	inheritLimitsMethod peer.Method[chain.TenantID, struct{}]          = "inherit-limits"
	// readLimitsMethod needs format 6.
	readLimitsMethod peer.Method[chain.TenantID, manifest.Limits] = "read-limits"

	// sourceCheckTimeout bounds the delay of a fork's reply by a source that has stopped answering.
	sourceCheckTimeout = 2 * time.Second

	propagationBatchSize   = 256
	propagationConcurrency = 32
)

type countForkRequest struct{ Holder, Fork chain.TenantID }

// startInheritance runs inheritLimits in the background, so that a holder that is down delays no recovery.
// It follows a fork's creation and undeletion, which a concurrent propagateLimits may have missed.
func (t *Tenant) startInheritance() {
	t.hasStartedInheritance.Store(true)
	if t.getBackup().Manifest().Limits.ForkQuotaHolder == (manifest.Share{}) {
		return
	}
	t.host.tasks.Go(func(ctx context.Context) {
		t.retryWhileLoaded(ctx, func() error { return t.inheritLimits(ctx) })
	})
}

// catchUpWithSource precedes the reply to the creation of a fork, whose limits are those that source had at its start.
// A change in between has found no fork to ask. Without one, this makes a peer call and no store request.
func (t *Tenant) catchUpWithSource(ctx context.Context, source ownercall.Reference) {
	limits := t.getBackup().Manifest().Limits
	if !limits.InheritsMaxSize && !limits.InheritsBlockWrites {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sourceCheckTimeout)
	defer cancel()
	sourceLimits, err := ownercall.Call(ctx, t.host.owners, source, readLimitsMethod, source.ID)
	if err == nil && limits.Inherit(sourceLimits, t.getSizeBytes()) {
		_ = t.inheritLimits(ctx) // startInheritance repeats it.
	}
}

func (m *Manager) readLimits(ctx context.Context, id chain.TenantID) (manifest.Limits, error) {
	source, err := m.Load(ctx, id)
	if err != nil {
		return manifest.Limits{}, err
	}
	return source.getBackup().Manifest().Limits, nil
}

// inheritLimits has the holder of a live fork's quota count it, and copies the limits that it inherits.
func (t *Tenant) inheritLimits(ctx context.Context) error {
	if !t.inheritanceLock.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.inheritanceLock.Unlock()
	current := t.getBackup().Manifest()
	limits, holder := current.Limits, current.Limits.ForkQuotaHolder
	if holder == (manifest.Share{}) || current.IsDeleted() {
		return nil
	}
	holderLimits, err := ownercall.Call(ctx, t.host.owners, ownercall.Reference{Name: holder.Name, ID: holder.Tenant},
		countForkMethod, countForkRequest{Holder: holder.Tenant, Fork: t.id})
	if failure.CodeOf(err) == failure.PointExpired {
		holderLimits, err = limits, nil // The fork keeps its last copy.
	}
	var inherited manifest.Limits
	if err == nil {
		// This follows the count, so that a source whose change it misses finds the fork's slot.
		inherited, err = t.readInheritedLimits(ctx, current, holderLimits)
	}
	if err != nil || !limits.Inherit(inherited, t.getSizeBytes()) {
		return err
	}
	return t.changeSettings(ctx, true, false, func(next *manifest.Manifest) {
		if next.Limits.ForkQuotaHolder == holder {
			next.Limits.Inherit(inherited, t.getSizeBytes())
		}
	})
}

// readInheritedLimits takes each limit that fork inherits from the nearest source that has its own value.
// The search ends at the holder of the quota, which has holderLimits.
func (t *Tenant) readInheritedLimits(ctx context.Context, fork *manifest.Manifest, holderLimits manifest.Limits) (manifest.Limits, error) {
	inherited, lacksMaxSize, lacksBlockWrites := holderLimits, fork.Limits.InheritsMaxSize, fork.Limits.InheritsBlockWrites
	origin, isFork := fork.FindOrigin()
	for isFork && origin.Tenant != fork.Limits.ForkQuotaHolder.Tenant && (lacksMaxSize || lacksBlockWrites) {
		source, err := catalog.ReadManifest(ctx, t.host.Store, origin.Tenant)
		if err != nil {
			return inherited, fmt.Errorf("read the limits of source %q: %w", origin.TenantName, err)
		}
		limits := source.Manifest.Limits
		if source.Manifest.IsTombstone() {
			// It has no limits. If it had no source to follow either, fork keeps its last copy.
			isByToken := source.Manifest.GetCreator() != manifest.Creator{}
			limits = fork.Limits
			limits.InheritsMaxSize, limits.InheritsBlockWrites = isByToken, isByToken
		}
		if lacksMaxSize && !limits.InheritsMaxSize {
			inherited.MaxSizeBytes, lacksMaxSize = limits.MaxSizeBytes, false
		}
		if lacksBlockWrites && !limits.InheritsBlockWrites {
			inherited.BlocksWrites, lacksBlockWrites = limits.BlocksWrites, false
		}
		origin, isFork = source.Manifest.FindOrigin()
	}
	return inherited, nil
}

func (m *Manager) inheritLimits(ctx context.Context, id chain.TenantID) (struct{}, error) {
	fork, err := m.Load(ctx, id)
	if err == nil {
		err = fork.confirmServing(ctx)
	}
	if err == nil {
		if err = fork.inheritLimits(ctx); err != nil {
			fork.startInheritance()
		}
	}
	return struct{}{}, err
}

func (m *Manager) countFork(ctx context.Context, request countForkRequest) (manifest.Limits, error) {
	holder, err := m.Load(ctx, request.Holder)
	if err == nil {
		err = cmp.Or(commit.CheckNotExpired(holder.getBackup().Manifest()), holder.confirmServing(ctx))
	}
	if err == nil {
		err = holder.getBackup().CountFork(ctx, request.Fork)
	}
	if err != nil {
		return manifest.Limits{}, err
	}
	return holder.getBackup().Manifest().Limits, nil
}

// countedFork is what propagateLimits needs of the manifest of a live fork.
type countedFork struct {
	reference      ownercall.Reference
	source, holder chain.TenantID
	inheritsLimits bool
}

// readCountedForks returns the live forks in the tenant's own quota, and in the one that counts the forks that it makes.
// After an error the result has those that could be read.
func (t *Tenant) readCountedForks(ctx context.Context) (forks map[chain.TenantID]countedFork, readErr error) {
	current := t.getBackup().Manifest()
	allSlots := current.ForkSlots
	if holder := current.Limits.ForkQuotaHolder; holder != (manifest.Share{}) {
		var stored *catalog.Stored
		if stored, readErr = catalog.ReadManifest(ctx, t.host.Store, holder.Tenant); readErr == nil {
			allSlots = slices.Concat(allSlots, stored.Manifest.ForkSlots)
		}
	}
	forks = map[chain.TenantID]countedFork{}
	for slots := range slices.Chunk(allSlots, propagationBatchSize) {
		var ids []chain.TenantID
		for _, slot := range slots {
			ids = append(ids, slot.Fork)
		}
		manifests, err := catalog.ReadLiveManifests(ctx, t.host.Store, ids)
		readErr = cmp.Or(readErr, err)
		for _, fork := range manifests {
			origin, _ := fork.FindOrigin()
			forks[fork.Tenant] = countedFork{
				reference: ownercall.Reference{Name: fork.Name, ID: fork.Tenant, Owner: fork.Owner.Stream.Node},
				source:    origin.Tenant, holder: fork.Limits.ForkQuotaHolder.Tenant,
				inheritsLimits: fork.Limits.InheritsMaxSize || fork.Limits.InheritsBlockWrites,
			}
		}
	}
	return forks, readErr
}

// mayInheritFrom follows the sources of f through forks. One that is not among them, as it is deleted, may descend from id.
func (f countedFork) mayInheritFrom(id chain.TenantID, forks map[chain.TenantID]countedFork) bool {
	if f.holder == id {
		return true
	}
	for f.inheritsLimits && f.source != f.holder {
		source, isLive := forks[f.source]
		if f.source == id || !isLive {
			return true
		}
		f = source
	}
	return false
}

// propagateLimits returns once each live fork has the limits that it inherits from the tenant.
// A fork that fails does not stop the others.
func (t *Tenant) propagateLimits(ctx context.Context) error {
	var calls errgroup.Group
	calls.SetLimit(propagationConcurrency)
	forks, readErr := t.readCountedForks(ctx)
	for id, fork := range forks {
		if id != t.id && fork.mayInheritFrom(t.id, forks) {
			calls.Go(func() error { return t.requestInheritance(ctx, fork.reference) })
		}
	}
	if err := cmp.Or(calls.Wait(), readErr); err != nil {
		return failure.Errorf(failure.OutcomeUnknown,
			"tenant %q has its new settings, but some of its forks may not, so repeat the call: %s", t.name, err.Error())
	}
	return nil
}

func (t *Tenant) requestInheritance(ctx context.Context, fork ownercall.Reference) error {
	if _, err := ownercall.Call(ctx, t.host.owners, fork, inheritLimitsMethod, fork.ID); err != nil {
		return fmt.Errorf("fork %q: %w", fork.Name, err)
	}
	return nil
}

package tenant

import (
	"cmp"
	"context"
	"fmt"
	"slices"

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
// call at a time, and the holder merely asks it to. So an earlier value never replaces a later one.

const (
	// countForkMethod counts a live fork against a quota, and returns the limits of its holder.
	countForkMethod     peer.Method[countForkRequest, manifest.Limits] = "count-fork"
	inheritLimitsMethod peer.Method[chain.TenantID, struct{}]          = "inherit-limits"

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
		return nil // The fork keeps its last copy.
	}
	if err != nil || !limits.Inherit(holderLimits, t.getSizeBytes()) {
		return err
	}
	return t.changeSettings(ctx, true, false, func(next *manifest.Manifest) {
		if next.Limits.ForkQuotaHolder == holder {
			next.Limits.Inherit(holderLimits, t.getSizeBytes())
		}
	})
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

// propagateLimits returns once each live fork in the tenant's quota has the limits that it inherits.
// A fork that fails does not stop the others.
func (t *Tenant) propagateLimits(ctx context.Context) error {
	var calls errgroup.Group
	calls.SetLimit(propagationConcurrency)
	var readErr error
	for slots := range slices.Chunk(t.getBackup().Manifest().ForkSlots, propagationBatchSize) {
		var ids []chain.TenantID
		for _, slot := range slots {
			ids = append(ids, slot.Fork)
		}
		forks, err := catalog.ReadLiveManifests(ctx, t.host.Store, ids)
		readErr = cmp.Or(readErr, err)
		for _, fork := range forks {
			if fork.Limits.ForkQuotaHolder.Tenant == t.id {
				reference := ownercall.Reference{Name: fork.Name, ID: fork.Tenant, Owner: fork.Owner.Stream.Node}
				calls.Go(func() error { return t.requestInheritance(ctx, reference) })
			}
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

package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	drainConcurrency  = 16
	drainPollInterval = 100 * time.Millisecond
	// handoffTimeout is how long a drain waits for a move to this node that is attached but not committed.
	handoffTimeout     = 10 * time.Second
	evacuationInterval = time.Second
	// drainRetryDelay spaces the attempts to move or clean up one tenant.
	drainRetryDelay  = 30 * time.Second
	maxReportedPaths = 10
	// maxMoveTargets is the number of nodes that a drain tries for one tenant.
	maxMoveTargets = 3
)

// Drain stops placement on this node until it restarts, and moves all its tenants to other nodes.
// It returns once the backups are verified to hold what this node's disk did, so that the disk may be erased.
func (s *Service) Drain(ctx context.Context) (movedCount int, err error) {
	if _, err := s.Membership.Register(ctx, func(record *cluster.Record) { record.Draining = true }); err != nil {
		return 0, err
	}
	ctx, end, ok := s.Tasks.Begin(ctx)
	if !ok {
		return 0, action.ErrStopped
	}
	defer end()
	task := &drain{service: s, startTime: time.Now(), cleanupTimes: map[chain.TenantID]time.Time{}}
	if err = task.emptyNode(ctx); err == nil {
		s.evacuation.Do(func() { s.Tasks.Go((&drain{service: s}).keepEmpty) })
		err = task.checkDiskIsRedundant()
	}
	return int(task.movedCount.Load()), err
}

// drain empties a node that has stopped accepting tenants.
type drain struct {
	service    *Service
	startTime  time.Time
	movedCount atomic.Int64
	// cleanupTimes has the time at which the drain last started a tenant's cleanup ahead of its timer.
	cleanupTimes map[chain.TenantID]time.Time
	// refusalTimes maps a Tenant to the time.Time at which it first refused to move.
	refusalTimes sync.Map
}

// emptyNode also covers the tenants of abandoned streams, which are not in the registry if the node has no files of them.
func (d *drain) emptyNode(ctx context.Context) error {
	if err := d.loadUninspectedTenants(ctx); err != nil {
		return err
	}
	if err := d.waitUntilEmpty(ctx); err != nil {
		return err
	}
	if err := d.service.Reassigner.ReassignUnclaimedTenants(ctx); err != nil {
		return err
	}
	return d.waitUntilEmpty(ctx) // This node may have claimed one of them meanwhile.
}

// loadUninspectedTenants retries the stream's tenants that have no local copy and whose manifests could not be read.
// One whose manifest is still damaged does not block the drain, because this disk holds nothing of it.
func (d *drain) loadUninspectedTenants(ctx context.Context) error {
	indexed := d.service.Stream.Index().Tenants
	for _, current := range d.service.Host.ListExecutors() {
		state := current.GetState()
		state.Task, state.Awaited = lifecycle.NoTask, ""
		if _, isIndexed := indexed[current.GetTarget().id]; !isIndexed || state != (lifecycle.State{}) {
			continue
		}
		err := d.service.Host.ReconcileTenant(ctx, current.GetTarget().id)
		if err != nil && !failure.IsDamage(err) && !errors.Is(err, objectstore.ErrNotFound) {
			return failure.Errorf(failure.Unavailable, "node %s may own tenant %s, which it cannot load: %w",
				d.service.Config.NodeID, current.GetTarget().id, err)
		}
	}
	return nil
}

// waitUntilEmpty moves tenants repeatedly, because creations, claims and moves that began earlier may still finish.
func (d *drain) waitUntilEmpty(ctx context.Context) error {
	owners := ownerCheck{service: d.service, checkedAt: time.Now()}
	for {
		if err := d.moveTenants(ctx); err != nil {
			return err
		}
		remaining, err := d.listRemainingTenants(ctx)
		if err != nil || len(remaining) == 0 {
			return err
		}
		if err := owners.checkOwners(ctx, remaining); err != nil {
			return err
		}
		if !contextutil.Sleep(ctx, drainPollInterval) {
			return failure.Errorf(failure.Unavailable,
				"node %s still holds %d tenants that are arriving or whose backups are not verified, such as %s: %w",
				d.service.Config.NodeID, len(remaining), remaining[0], ctx.Err())
		}
	}
}

// keepEmpty moves on the tenants that a delayed handoff or claim brings after the drain has returned.
func (d *drain) keepEmpty(ctx context.Context) {
	for range task.Repeat(ctx, "evacuation", evacuationInterval) {
		if err := d.moveTenants(ctx); err != nil && contextutil.Sleep(ctx, drainRetryDelay) {
			slog.Warn("moving a tenant from a drained node failed and is retried", "error", err)
		}
	}
}

func (d *drain) moveTenants(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(drainConcurrency)
	for _, tenant := range d.service.Host.ListTenants() {
		group.Go(func() error {
			err := d.service.MoveToOtherNode(ctx, tenant)
			if _, isRefusal := errors.AsType[action.RefusalError](err); isRefusal {
				if since, _ := d.refusalTimes.LoadOrStore(tenant, time.Now()); time.Since(since.(time.Time)) < handoffTimeout {
					return nil // A deletion, a short repair or another move may end, and the next round finds the tenant again.
				}
			}
			d.refusalTimes.Delete(tenant)
			if err != nil && failure.CodeOf(err) != failure.NotOwner {
				return fmt.Errorf("tenant %q stays on node %s: %w", tenant.GetName(), d.service.Config.NodeID, err)
			}
			d.movedCount.Add(1)
			return nil
		})
	}
	return group.Wait()
}

// MoveToOtherNode prefers the tenant's standby, which has nothing to download.
func (s *Service) MoveToOtherNode(ctx context.Context, tenant Tenant) error {
	if standby := tenant.GetBackup().Manifest().Standby; standby != "" && s.Move(ctx, tenant, standby) == nil {
		return nil
	}
	excluded := []string{s.Config.NodeID}
	var moveErr error
	for range maxMoveTargets {
		target, err := s.Placement.PlaceTenant(ctx, excluded...)
		if err != nil {
			return cmp.Or(moveErr, err)
		}
		if moveErr = s.Move(ctx, tenant, target.Node); !mayDependOnTarget(moveErr) || ctx.Err() != nil || !s.IsStoreHealthy() {
			break
		}
		excluded = append(excluded, target.Node)
	}
	return moveErr
}

// mayDependOnTarget reports whether a move that ended with err may succeed to another node.
func mayDependOnTarget(err error) bool {
	_, isRefusal := errors.AsType[action.RefusalError](err)
	code := failure.CodeOf(err)
	return err != nil && !isRefusal && !failure.IsDamage(err) && code != failure.NotOwner && code != failure.OutcomeUnknown
}

// listRemainingTenants returns the tenants that the drain waits for, or an error if waiting cannot help.
func (d *drain) listRemainingTenants(ctx context.Context) (remaining []chain.TenantID, err error) {
	// A collection may bring a tenant back, and a cleanup may start a collection, so the collector is asked twice.
	if remaining, err = d.service.Copies.Collector.ExpediteCollection(d.startTime); err != nil {
		return nil, err
	}
	for _, current := range d.service.Host.ListExecutors() {
		state := current.GetState()
		isIdle := state.Task == lifecycle.NoTask
		switch {
		case state == lifecycle.State{}:
			continue
		case isIdle && state.Existence == lifecycle.ExistenceUnknown && state.Ownership == lifecycle.OwnerUnknown:
			return nil, failure.Errorf(failure.Conflict,
				"node %s may have the only copy of tenant %s, whose manifest cannot be read",
				d.service.Config.NodeID, current.GetTarget().id)
		case isIdle && state.Ownership == lifecycle.Abandoned && state.Copy != lifecycle.CopyAbsent:
			if err := d.retryClaim(ctx, current.GetTarget().id); err != nil {
				return nil, err
			}
		case isIdle && !state.IsServed() &&
			(state.Ownership != lifecycle.Incoming || time.Since(d.startTime) > handoffTimeout):
			d.expediteCleanup(current.GetTarget().id)
		}
		remaining = append(remaining, current.GetTarget().id)
	}
	uncollected, err := d.service.Copies.Collector.ExpediteCollection(d.startTime)
	if len(remaining) == 0 {
		remaining = uncollected
	}
	return remaining, err
}

// retryClaim fails the drain with the claim's error, since a claim from a damaged backup may never succeed.
func (d *drain) retryClaim(ctx context.Context, id chain.TenantID) error {
	err := d.service.Host.ReconcileTenant(ctx, id)
	if err == nil {
		return nil
	}
	code := failure.Unavailable
	if failure.IsDamage(err) {
		code = failure.Conflict
	}
	return failure.Errorf(code, "node %s keeps tenants/%s in its data_dir, because that tenant has no owner: %v", d.service.Config.NodeID, id, err)
}

func (d *drain) expediteCleanup(id chain.TenantID) {
	if time.Since(d.cleanupTimes[id]) > drainRetryDelay {
		d.cleanupTimes[id] = time.Now()
		d.service.Tasks.Go(func(ctx context.Context) { d.service.Host.CleanUpTenant(ctx, id) })
	}
}

// checkDiskIsRedundant returns failure.Conflict while a retired copy holds a state that no backup has.
func (d *drain) checkDiskIsRedundant() error {
	paths, err := d.service.Copies.Collector.ListUnprovedPaths()
	if err != nil || len(paths) == 0 {
		return err
	}
	return failure.Errorf(failure.Conflict,
		"node %s serves no tenant, but %d of its retired copies hold a state that no backup has; "+
			"move them off its disk or delete them, and drain it again: %q",
		d.service.Config.NodeID, len(paths), paths[:min(len(paths), maxReportedPaths)])
}

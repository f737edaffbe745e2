package transfer

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/rebalance"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// A tenant is not rebalanced for operatorHoldTime after an operator's move, and rebalanceHoldTime after another.
	operatorHoldTime  = 24 * time.Hour
	rebalanceHoldTime = time.Hour
	moveRetryDelay    = 5 * time.Minute
)

// Place is Move for an operator, whose choice of node rebalancing leaves alone.
func (s *Service) Place(ctx context.Context, tenant Tenant, node string) error {
	if err := s.moveAndHold(ctx, tenant, node, operatorHoldTime); err != nil || node != s.Config.NodeID {
		return err
	}
	return tenant.GetBackup().Update(ctx, func(next *manifest.Manifest) error {
		next.PlacedUntil = s.computePlacedUntil(operatorHoldTime)
		return nil
	})
}

func (s *Service) computePlacedUntil(holdTime time.Duration) chain.Time {
	if holdTime == 0 {
		return 0
	}
	return s.Clock.Now().Add(holdTime)
}

// rebalancer measures the node, and performs the moves that package rebalance decides.
type rebalancer struct {
	service *Service
	state   rebalance.State
	// tenants has the keys of samples.
	tenants   map[chain.TenantID]Tenant
	samples   map[Tenant]*tenantSample
	sampledAt time.Time
}

// tenantSample is what one round remembers of a tenant.
type tenantSample struct {
	txid         chain.Txid
	logBytes     int64
	moveFailedAt time.Time
}

// GetUsage returns the node's last measurement, or nil before the first.
func (s *Service) GetUsage() *rebalance.Usage { return s.usage.Load() }

func (r *rebalancer) runRounds(ctx context.Context) {
	for range task.Repeat(ctx, "rebalancing", rebalance.Interval) {
		observed := r.observeNode()
		r.service.usage.Store(&observed.Usage)
		if !r.service.Config.Rebalance || r.service.isDraining() {
			continue
		}
		if slices.ContainsFunc(observed.Tenants, func(tenant rebalance.Tenant) bool { return tenant.IsMovable }) {
			observed.Targets = r.service.Placement.SampleTargets(ctx, r.state.Target)
		}
		var moves []rebalance.Move
		moves, r.state = rebalance.Plan(r.state, observed)
		var group sync.WaitGroup
		for _, move := range moves {
			group.Go(func() { r.performMove(ctx, move) })
		}
		group.Wait()
	}
}

func (r *rebalancer) performMove(ctx context.Context, move rebalance.Move) {
	tenant := r.tenants[move.Tenant]
	if !tenant.GetState().IsServed() || !tenant.TryBeginRebalancing() {
		return
	}
	defer tenant.EndRebalancing()
	logger := slog.With("tenant", tenant.GetName(), "to_node", move.Node, "reason", move.Reason)
	if err := r.service.moveAndHold(ctx, tenant, move.Node, rebalanceHoldTime); err == nil {
		logger.Info("rebalanced a tenant")
	} else if ctx.Err() == nil {
		logger.Warn("rebalancing a tenant failed", "error", err)
		r.samples[tenant].moveFailedAt = time.Now()
	}
}

func (r *rebalancer) observeNode() rebalance.Observation {
	disk := r.service.Disk.GetUsage()
	observed := rebalance.Observation{IsStoreHealthy: r.service.IsStoreHealthy(), Usage: rebalance.Usage{
		FreeBytes: max(0, disk.Capacity-disk.Reserved), SyncLatency: r.service.MeasureSyncLatency(),
		IsDiskSlow: r.state.IsDiskSlow(),
	}}
	previous, elapsedSeconds := r.samples, time.Since(r.sampledAt).Seconds()
	r.tenants, r.samples, r.sampledAt = map[chain.TenantID]Tenant{}, map[Tenant]*tenantSample{}, time.Now()
	for _, tenant := range slices.DeleteFunc(r.service.Host.ListTenants(), Tenant.IsDeleted) {
		sample := &tenantSample{txid: tenant.GetLog().Head().Txid, logBytes: tenant.GetLog().TotalSize()}
		before := cmp.Or(previous[tenant], sample)
		r.tenants[tenant.ID()], r.samples[tenant], sample.moveFailedAt = tenant, sample, before.moveFailedAt
		described := r.describeTenant(tenant)
		described.CommitsPerSecond = float64(sample.txid-before.txid) / elapsedSeconds
		described.BytesPerSecond = float64(sample.logBytes-before.logBytes) / elapsedSeconds
		described.IsMovable = described.IsMovable && time.Since(sample.moveFailedAt) > moveRetryDelay
		observed.Tenants = append(observed.Tenants, described)
		observed.Usage.Load += described.ComputeLoad()
		observed.Usage.StoredBytes += described.SizeBytes
	}
	slices.SortFunc(observed.Tenants, func(a, b rebalance.Tenant) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return observed
}

func (r *rebalancer) describeTenant(tenant Tenant) rebalance.Tenant {
	current := tenant.GetBackup().Manifest()
	described := rebalance.Tenant{
		ID: tenant.ID(), Standby: current.Standby, RequestCount: tenant.CountRequests(),
		IsMovable: isMovable(current, tenant.IsHydrated(), r.service.Clock.Now()),
	}
	if !current.IsShared() {
		described.SizeBytes = int64(tenant.GetLog().Head().PageCount) * int64(current.PageSize)
	}
	return described
}

// isMovable is false while the name is pending, since a move would first wait for that to end.
func isMovable(current *manifest.Manifest, isHydrated bool, now chain.Time) bool {
	isComplete := current.Protection() == manifest.Protected && (current.IsShared() || isHydrated)
	return isComplete && current.PendingName == nil && current.FindPendingUndoPoint() == nil && current.PlacedUntil < now
}

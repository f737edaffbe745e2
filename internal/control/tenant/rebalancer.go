package tenant

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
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
func (t *Tenant) Place(ctx context.Context, node string) error {
	if err := t.moveAndHold(ctx, node, operatorHoldTime); err != nil || node != t.host.Config.NodeID {
		return err
	}
	return t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
		next.PlacedUntil = t.host.computePlacedUntil(operatorHoldTime)
		return nil
	})
}

func (h *host) computePlacedUntil(holdTime time.Duration) chain.Time {
	if holdTime == 0 {
		return 0
	}
	return h.Clock.Now().Add(holdTime)
}

// rebalancer measures the node, and performs the moves that package rebalance decides.
type rebalancer struct {
	host  *host
	usage atomic.Pointer[rebalance.Usage]

	state     rebalance.State
	samples   map[*Tenant]*tenantSample
	sampledAt time.Time
}

// tenantSample is what one round remembers of a tenant.
type tenantSample struct {
	txid         chain.Txid
	logBytes     int64
	moveFailedAt time.Time
}

// GetUsage returns the node's last measurement, or nil before the first.
func (m *Manager) GetUsage() *rebalance.Usage { return m.rebalancer.usage.Load() }

func (r *rebalancer) runRounds(ctx context.Context) {
	for range task.Repeat(ctx, "rebalancing", rebalance.Interval) {
		observed := r.observeNode()
		r.usage.Store(&observed.Usage)
		if !r.host.Config.Rebalance || r.host.isDraining() {
			continue
		}
		if slices.ContainsFunc(observed.Tenants, func(tenant rebalance.Tenant) bool { return tenant.IsMovable }) {
			observed.Targets = r.host.Membership.SampleTargets(ctx, r.state.Target)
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
	tenant := r.host.registry.findByID(move.Tenant)
	if r.samples[tenant] == nil {
		return
	}
	logger := slog.With("tenant", tenant.name, "to_node", move.Node, "reason", move.Reason)
	if err := tenant.moveAndHold(ctx, move.Node, rebalanceHoldTime); err == nil {
		logger.Info("rebalanced a tenant")
	} else if ctx.Err() == nil {
		logger.Warn("rebalancing a tenant failed", "error", err)
		r.samples[tenant].moveFailedAt = time.Now()
	}
}

func (r *rebalancer) observeNode() rebalance.Observation {
	disk := r.host.Resources.Disk.GetUsage()
	observed := rebalance.Observation{IsStoreHealthy: r.host.IsStoreHealthy(), Usage: rebalance.Usage{
		FreeBytes: max(0, disk.Capacity-disk.Reserved), SyncLatency: r.host.MeasureSyncLatency(),
		IsDiskSlow: r.state.IsDiskSlow(),
	}}
	previous, elapsedSeconds := r.samples, time.Since(r.sampledAt).Seconds()
	r.samples, r.sampledAt = map[*Tenant]*tenantSample{}, time.Now()
	for _, tenant := range slices.DeleteFunc(r.host.registry.listTenants(), (*Tenant).Deleted) {
		sample := &tenantSample{txid: tenant.log.Head().Txid, logBytes: tenant.log.TotalSize()}
		before := cmp.Or(previous[tenant], sample)
		r.samples[tenant], sample.moveFailedAt = sample, before.moveFailedAt
		described := describeForRebalancing(tenant)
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

func describeForRebalancing(tenant *Tenant) rebalance.Tenant {
	current := tenant.getBackup().Manifest()
	isComplete := current.Protection() == manifest.Protected && (current.IsShared() || tenant.executor.local.IsHydrated())
	described := rebalance.Tenant{
		ID: tenant.id, Standby: current.Standby, RequestCount: tenant.database.countRunningSessions(),
		IsMovable: isComplete && current.FindPendingUndoPoint() == nil && current.PlacedUntil < tenant.host.Clock.Now(),
	}
	if !current.IsShared() {
		described.SizeBytes = int64(tenant.log.Head().PageCount) * int64(current.PageSize)
	}
	return described
}

func (d *database) countRunningSessions() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.engine == nil {
		return 0
	}
	return d.engine.CountRunningSessions()
}

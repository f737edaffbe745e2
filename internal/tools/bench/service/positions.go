package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/load"
)

const (
	pollTimeout    = 3 * time.Second
	lookupInterval = 250 * time.Millisecond
	// otherShardPollCount bounds the polls of other shards' nodes in one round. After a failover
	// a shard's tenants are on most nodes. Their lag is then overstated by the time between two turns.
	otherShardPollCount = 8
)

// positionWatcher polls the owners of the active tenants. A slow node does not delay the others.
type positionWatcher struct {
	service *Service
	tasks   sync.WaitGroup
	// runningKeys holds the nodes being polled and the tenants being looked up.
	runningKeys sync.Map
}

// WatchPositions implements load.Target.
func (s *Service) WatchPositions(ctx context.Context, run *load.Run) {
	watcher := &positionWatcher{service: s}
	defer watcher.tasks.Wait()
	if s.Entry != EntryOwner {
		watcher.tasks.Go(func() { s.checkEntryNodes(ctx) })
	}
	polledAt := map[*Node]time.Time{}
	for contextutil.Sleep(ctx, max(s.PollInterval, load.PollInterval)) {
		activeTenants := map[*Node][]*load.Tenant{}
		for _, tenant := range run.ListTenants() {
			if tenant.IsActive() {
				owner := s.FindOwner(tenant.Name)
				activeTenants[owner] = append(activeTenants[owner], tenant)
				if owner.isUnreachable() {
					watcher.startUnlessRunning(tenant, func() { watcher.lookUpOwner(ctx, tenant) })
				}
			}
		}
		owners := slices.SortedFunc(maps.Keys(activeTenants), func(a, b *Node) int { return polledAt[a].Compare(polledAt[b]) })
		remainingCount := otherShardPollCount
		for _, owner := range owners {
			if owner.IsInOtherShard {
				if remainingCount--; remainingCount < 0 {
					continue
				}
			}
			polledAt[owner] = time.Now()
			watcher.startUnlessRunning(owner, func() { watcher.pollNode(ctx, owner, activeTenants[owner]) })
		}
	}
}

func (w *positionWatcher) startUnlessRunning(key any, task func()) {
	if _, isRunning := w.runningKeys.LoadOrStore(key, true); !isRunning {
		w.tasks.Go(func() {
			defer w.runningKeys.Delete(key)
			task()
		})
	}
}

func (w *positionWatcher) pollNode(ctx context.Context, owner *Node, tenants []*load.Tenant) {
	pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	positions, err := owner.GetPositions(pollCtx) // After an error every tenant is looked up.
	owner.lastPollFailed.Store(err != nil)
	backupTxids := make(map[string]uint64, len(positions))
	for _, position := range positions {
		backupTxids[position.Name] = uint64(position.BackupTxid)
	}
	for _, tenant := range tenants {
		if txid, isListed := backupTxids[tenant.Name]; isListed {
			tenant.ObservePosition(txid, owner.ID)
		} else {
			w.startUnlessRunning(tenant, func() { w.lookUpOwner(ctx, tenant) })
		}
	}
}

// lookUpOwner asks a random node for a tenant that its last known owner did not list.
func (w *positionWatcher) lookUpOwner(ctx context.Context, tenant *load.Tenant) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if status, err := w.service.ChooseNode().GetStatus(ctx, tenant.Name); err == nil {
		previous := w.service.FindOwner(tenant.Name)
		w.service.SetOwner(tenant.Name, status.Owner)
		if previous.ID != status.Owner && previous.lastPollFailed.Load() {
			previous.pool.abortRequests()
		}
		tenant.ObservePosition(uint64(status.BackupTxid), status.Owner)
	}
	contextutil.Sleep(ctx, lookupInterval)
}

package tenant

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/admission"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/control/fork"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
)

const (
	recoveryConcurrency = 8
	readBackConcurrency = 4
	reclaimInterval     = time.Second
)

// host holds the services and budgets that all tenants of an incarnation share.
type host struct {
	Options
	tasks         *task.Group
	registry      *registry
	copies        *localcopy.Disk
	transfers     *transfer.Service
	writes        *admission.Writes
	storedSpace   *storedSpace
	openDatabases *admission.OpenDatabases
	pageBudget    *pagestore.Budget
	heapBudget    *engine.HeapBudget
	restoreBudget *restore.Budget
	pastPoints    *pastsql.Pool
	downloads     downloadSet
	hydrations    *admission.HydrationQueue
	revocations   *revocationLeases
	fileFailures  fileFailures
	handoffs      handoffVersions
	inherited     inheritedManifests
	history       *admission.History
	owners        ownercall.Client
	forks         *fork.Service
	following     *follow.Service
	// recoveries bounds the databases that open in the background, and readBacks the verifications before evictions.
	recoveries, readBacks *semaphore.Weighted
}

func newHost(ctx context.Context, options Options) *host {
	memory := options.Resources.Machine.PlanMemory()
	shared := &host{
		Options:       options,
		tasks:         task.NewGroup(ctx),
		registry:      newRegistry(),
		revocations:   newRevocationLeases(),
		pageBudget:    pagestore.NewBudget(memory.DirtyPageBytes),
		writes:        admission.NewWrites(options.Config, options.FS, options.Resources.Disk, options.Log),
		history:       admission.NewHistory(options.Store, options.Resources.Descriptors),
		storedSpace:   newStoredSpace(options.Resources.Disk),
		openDatabases: admission.NewOpenDatabases(options.Resources.Descriptors),
		heapBudget:    engine.NewHeapBudget(options.Resources.Memory, memory.IdleHeapBytes).LimitMappings(options.Resources.Mappings, options.Resources.IdleMappings),
		restoreBudget: restore.NewBudget(memory.RestoreBytes),
		hydrations:    admission.NewHydrationQueue(memory.RestoreBytes),
		recoveries:    semaphore.NewWeighted(recoveryConcurrency),
		readBacks:     semaphore.NewWeighted(readBackConcurrency),
	}
	shared.owners = ownercall.Client{Store: options.Store, Router: options.Router, Membership: options.Membership}
	shared.forks = &fork.Service{Owners: shared.owners, Tasks: shared.tasks}
	shared.pastPoints = pastsql.NewPool(shared.tasks)
	shared.copies = localcopy.NewDisk(localcopy.Options{
		Config: options.Config, FS: options.FS, Store: options.Store, Log: options.Log, Leader: options.Leader,
		Backups: options.Backups, DiskSpace: options.Resources.Disk, PageBudget: shared.pageBudget,
		RestoreBudget: shared.restoreBudget, BlockCache: options.BlockCache,
		Tasks: shared.tasks, SendOffer: shared.sendOffer, RequestPages: shared.requestPages,
		CheckOwnerIsHydrated: shared.checkOwnerIsHydrated,
	})
	shared.following = startFollowService(shared)
	shared.transfers = newTransferService(shared)
	if err := shared.copies.Collector.AdoptRetiredCopies(); err != nil {
		slog.Warn("listing the retired copies failed", "error", err)
	}
	return shared
}

func (h *host) loadTenant(ctx context.Context, id chain.TenantID) (*Tenant, error) {
	if tenant := h.registry.findByID(id); tenant != nil {
		return tenant, nil
	}
	err := h.ReconcileTenant(ctx, id)
	if failure.CodeOf(err) == failure.Internal {
		return nil, failure.Errorf(failure.Unavailable, "load tenant %s: %w", id, err)
	} else if err != nil {
		return nil, err
	}
	if tenant := h.registry.findByID(id); tenant != nil {
		return tenant, nil
	}
	return nil, h.newNotOwnerError(id)
}

func (h *host) ReconcileTenant(ctx context.Context, id chain.TenantID) error {
	return h.withExecutor(id, func(current *executor) error { return current.reconcile(ctx, failover.ClaimRequest{}) })
}

// withExecutor calls use with the one executor of id.
func (h *host) withExecutor(id chain.TenantID, use func(*executor) error) error {
	acquired := h.registry.acquireExecutor(id, func() *executor { return newExecutor(h, id) })
	defer acquired.release()
	return use(acquired)
}

func (h *host) selectIdleTimeout() time.Duration {
	return h.openDatabases.SelectIdleTimeout(h.Config.IdleTimeout)
}

func (h *host) isDraining() bool { return h.Membership.Self().Draining }

func (h *host) newNotOwnerError(id chain.TenantID) error {
	return action.NewNotOwnerError(h.Config.NodeID, id)
}

func (h *host) reclaimLog(ctx context.Context) {
	for range task.Repeat(ctx, "log reclamation", reclaimInterval) {
		maxWastedBytes := min(h.Config.MaxLogBytes, h.writes.GetStats().DiskFreeBytes) / 8
		// Below the size of a few log files, copying frees nothing.
		maxWastedBytes = cmp.Or(h.Resources.Machine.WastedLogBytes, max(maxWastedBytes, 128<<20))
		if err := h.Log.Reclaim(ctx, maxWastedBytes); err != nil && ctx.Err() == nil {
			slog.Warn("reclaiming log space failed and is retried", "error", err)
		}
	}
}

package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/rebalance"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// This file connects the tenants of a node to package transfer.

func newTransferService(shared *host) *transfer.Service {
	return &transfer.Service{Options: transfer.Options{
		Host: transferHost{shared}, Config: shared.Config, Clock: shared.Clock, Tasks: shared.tasks,
		Store: shared.Store, Packs: shared.Packs, Membership: shared.Membership,
		Placement: shared.Placement, Reassigner: shared.Reassigner,
		Leader: shared.Leader, Log: shared.Log, Stream: shared.Stream,
		Copies: shared.copies, Disk: shared.Resources.Disk, Writes: shared.writes,
		IsStoreHealthy: shared.IsStoreHealthy, MeasureSyncLatency: shared.MeasureSyncLatency, SaveVersions: shared.SaveVersions,
	}}
}

// Drain stops placement on this node until it restarts, and moves all its tenants to other nodes.
func (m *Manager) Drain(ctx context.Context) (movedCount int, err error) {
	if !m.loaded.Load() {
		return 0, failure.Errorf(failure.Unavailable, "node %s is still loading its tenants", m.host.Config.NodeID)
	}
	return m.host.transfers.Drain(ctx)
}

// GetUsage returns the node's last measurement, or nil before the first.
func (m *Manager) GetUsage() *rebalance.Usage { return m.host.transfers.GetUsage() }

// Place makes node the tenant's owner for an operator, whose choice rebalancing leaves alone.
func (t *Tenant) Place(ctx context.Context, node string) error {
	defer t.excludeRebalancing(ctx)()
	return t.host.transfers.Place(ctx, transferSource{t}, node)
}

func (t *Tenant) newDetachment() *transfer.Detachment {
	return t.host.transfers.NewDetachment(transferSource{t})
}

// transferHost implements transfer.Host.
type transferHost struct{ *host }

func (h transferHost) ListTenants() (tenants []transfer.Tenant) {
	for _, tenant := range h.registry.listTenants() {
		tenants = append(tenants, transferSource{tenant})
	}
	return tenants
}

func (h transferHost) TakeChangedTenants() []chain.TenantID {
	return h.registry.changes.standbys.takeTenants()
}

func (h transferHost) FindTenant(id chain.TenantID) transfer.Tenant {
	if tenant := h.registry.findByID(id); tenant != nil {
		return transferSource{tenant}
	}
	return nil
}

func (h transferHost) ListExecutors() (executors []transfer.Executor) {
	for _, current := range h.registry.listExecutors() {
		executors = append(executors, current)
	}
	return executors
}

func (h transferHost) WithExecutor(id chain.TenantID, use func(transfer.Executor) error) error {
	return h.withExecutor(id, func(current *executor) error { return use(current) })
}

func (h transferHost) OpenTenant(ctx context.Context, id chain.TenantID) error {
	tenant, err := h.loadTenant(ctx, id)
	if err == nil && !tenant.IsDeleted() {
		err = tenant.database.open(ctx)
	}
	return err
}

func (e *executor) GetTarget() *transfer.Target { return e.target }

func (e *executor) RunTask(ctx context.Context, request lifecycle.EventKind, available action.Handlers) error {
	return e.runTask(ctx, lifecycle.Event{Kind: request}, nil, available)
}

// transferSource implements transfer.Tenant.
type transferSource struct{ *Tenant }

func (s transferSource) GetName() string            { return s.name }
func (s transferSource) GetBackup() *backup.Tenant  { return s.getBackup() }
func (s transferSource) GetLog() *nodelog.TenantLog { return s.log }
func (s transferSource) GetState() lifecycle.State  { return s.executor.GetState() }
func (s transferSource) IsHydrated() bool           { return s.executor.local.IsHydrated() }
func (s transferSource) ResumeRequests()            { s.requests.resume() }

func (s transferSource) CountRequests() int {
	return s.database.countRunningSessions() + s.host.CountWaitingRequests(s.name)
}

func (s transferSource) PauseRequests() {
	s.requests.pause()
	s.database.endSessions()
	s.storePendingRewrites(s.host.tasks.Context())
}

func (s transferSource) AllowReads(confirm func(context.Context) error) {
	s.requests.allowReads(confirm)
}
func (s transferSource) PublishTail(ctx context.Context) error    { return s.publishTail(ctx) }
func (s transferSource) ConfirmServing(ctx context.Context) error { return s.confirmServing(ctx) }

func (s transferSource) CloseIfIdle(ctx context.Context, idleDuration time.Duration) error {
	return s.retention.closeIdleDatabase(ctx, idleDuration)
}

func (s transferSource) VerifyBackup(ctx context.Context) (lifecycle.Event, error) {
	return s.verifyBackup(ctx)
}

func (s transferSource) TryBeginRebalancing() bool { return s.rebalancing.tryBeginTask() }
func (s transferSource) EndRebalancing()           { s.rebalancing.endTask() }

func (s transferSource) RunMove(ctx context.Context, available action.Handlers) error {
	defer s.excludeRestores(ctx)()
	return s.runTask(ctx, lifecycle.MoveRequested, available)
}

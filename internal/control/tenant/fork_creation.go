package tenant

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/fork"
)

// Fork makes a tenant on this node from a point of a source that any node may own.
func (m *Manager) Fork(ctx context.Context, request fork.Request) (*Tenant, chain.Position, error) {
	shared := m.host
	if request.SharesLimits {
		creations := shared.history.GetLimits(resource.Owner(request.Creator.Share.Tenant.String())).ForkCreations
		if err := creations.Acquire(ctx, 1); err != nil {
			return nil, chain.Position{}, err
		}
		defer creations.Release(1)
	}
	request.MayHaveQuota = shared.isUpgraded()
	request.MayFollowAnySource = shared.Backups.AllowsFormat(formatgate.EvidenceFormat)
	plan, err := shared.forks.PlanFork(ctx, request, shared.Config.Retention)
	if err != nil {
		return nil, chain.Position{}, err
	}
	task := &forkTask{host: shared, request: request, plan: plan}
	task.creation = creation{
		name:    nameRequest{Name: request.Name, MayReuse: request.MayReuseName, Creator: request.Creator},
		install: task.installBase, reserveSlot: plan.ReserveSlot, pin: plan.PinBase, sourceOwner: request.Source.Owner,
		needsRecordedName: !plan.IsFarFromExpiry(shared.Clock.Now()),
	}
	created, err := task.creation.createTenant(ctx, shared)
	if failure.IsDamage(err) {
		shared.forks.ReportDamage(ctx, request.Source.ID, err)
	} else if err == nil && request.MayFollowAnySource {
		created.catchUpWithSource(ctx, request.Source)
	}
	return created, plan.Base.Position, err
}

// forkTask is the creation of a fork.
type forkTask struct {
	host     *host
	request  fork.Request
	plan     *fork.Plan
	creation creation
}

func (f *forkTask) installBase(ctx context.Context, local *localCopy, request *backup.CreateRequest) error {
	f.plan.DescribeFork(request)
	share, base := creationShare, f.plan.Base
	if f.request.SharesLimits {
		share = base.Share
		if err := local.WriteShare(share); err != nil {
			return err
		}
	}
	if !f.plan.IsPointLost() {
		var err error
		f.creation.checkBase, err = local.InstallLazily(ctx, f.plan.NewReader(request), base.Position, request.IsShared)
		if !errors.Is(err, restore.ErrNeedsFullRestore) {
			return err
		}
	}
	file := f.host.newTemporaryFile(share, resource.Normal)
	defer file.remove()
	result, err := file.restorePosition(ctx, base.NewReader(f.host.Store), base.Position)
	if len(result.Damaged) > 0 {
		f.host.forks.NewDamageHandler(f.request.Source.ID)(nil, result.Damaged...)
	}
	if err != nil {
		return err
	}
	return local.InstallPosition(ctx, file.path, base.Position)
}

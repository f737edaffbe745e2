package fork

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// chooseQuotaHolder returns the tenant whose quota counts the fork of request, or the zero value.
// An administrator's fork of a deleted tenant is a recovery, which no quota refuses.
func chooseQuotaHolder(request Request, source *manifest.Manifest) manifest.Share {
	isByToken := request.Creator != (manifest.Creator{})
	if request.MayHaveQuota && (isByToken || source.Limits.MaxForkCount != nil && !source.IsDeleted()) {
		return source.GetForkQuotaHolder()
	}
	return manifest.Share{}
}

// inheritLimits returns the limits of the fork: all of its source's but the protection against deletion.
// The fork of an owner token also gets the later changes of its source.
func (p *Plan) inheritLimits() manifest.Limits {
	source := p.Base.Manifest
	limits := source.Limits
	limits.IsDeleteProtected, limits.ForkQuotaHolder = false, p.quotaHolder
	isByToken := p.request.Creator != (manifest.Creator{})
	canFollowSource := p.request.MayFollowAnySource || p.quotaHolder.Tenant == source.Tenant
	if !isByToken && limits.MaxSizeBytes != 0 { // Otherwise each fork in a chain would add to the headroom of deletions.
		limits.InitialSizeBytes = p.getSizeBytes(p.Base.Position)
	}
	limits.InheritsMaxSize = isByToken && (canFollowSource || limits.InheritsMaxSize)
	limits.InheritsBlockWrites = isByToken && (canFollowSource || limits.InheritsBlockWrites)
	return limits
}

func (p *Plan) getSizeBytes(position chain.Position) int64 {
	return int64(position.PageCount) * int64(p.Base.Manifest.PageSize)
}

// checkSize refuses an owner token the fork of a point to which it could not restore the source.
func (p *Plan) checkSize() error {
	if p.request.Creator == (manifest.Creator{}) {
		return nil
	}
	return p.Base.Manifest.Limits.CheckGrowth(p.request.Name, p.getSizeBytes(p.findSourceHead()), p.getSizeBytes(p.Base.Position), false)
}

// ReserveSlot counts fork against its quota, or fails with failure.QuotaExceeded. PinBase makes that durable.
// It returns the limits of fork, which name the tenant that has counted it.
func (p *Plan) ReserveSlot(ctx context.Context, fork chain.TenantID) (manifest.Limits, error) {
	err := p.requestSlot(ctx, slotRequest{Fork: fork})
	if code, source := failure.CodeOf(err), p.request.Source; code == failure.PointExpired && p.quotaHolder.Tenant != source.ID {
		// The holder's backup has expired, so the source counts its own forks.
		p.quotaHolder = manifest.Share{Tenant: source.ID, Name: source.Name}
		err = p.requestSlot(ctx, slotRequest{Fork: fork})
	}
	return p.inheritLimits(), err
}

type slotRequest struct {
	Tenant, Fork chain.TenantID
	// IsCommit also stores the slot. A request without Fork only prepares that.
	IsCommit bool
}

// prepareSlot has a holder other than the source start the read that its write needs, beside the check of the fork's name.
func (p *Plan) prepareSlot() {
	if holder := p.quotaHolder; holder != (manifest.Share{}) {
		p.service.Tasks.Go(func(ctx context.Context) {
			_, _ = ownercall.Call(ctx, p.service.Owners, ownercall.Reference{Name: holder.Name, ID: holder.Tenant}, slotMethod, slotRequest{Tenant: holder.Tenant})
		})
	}
}

func (p *Plan) requestSlot(ctx context.Context, request slotRequest) error {
	if p.quotaHolder == (manifest.Share{}) {
		return nil
	}
	holder := ownercall.Reference{Name: p.quotaHolder.Name, ID: p.quotaHolder.Tenant}
	if request.Tenant = holder.ID; holder.ID == p.request.Source.ID {
		holder = p.request.Source
	}
	_, err := ownercall.Call(ctx, p.service.Owners, holder, slotMethod, request)
	return err
}

func (load Loader) reserveSlot(ctx context.Context, request slotRequest) (struct{}, error) {
	tenant, err := load(ctx, request.Tenant)
	if err != nil {
		return struct{}{}, err
	}
	holder := tenant.GetBackup()
	if request.Fork == (chain.TenantID{}) {
		holder.PreparePin()
		return struct{}{}, nil
	}
	if err = commit.CheckNotExpired(holder.Manifest()); err == nil {
		err = holder.ReserveForkSlot(ctx, request.Fork)
	}
	if err == nil && request.IsCommit {
		err = holder.CommitForkSlot(ctx, request.Fork)
	}
	return struct{}{}, err
}

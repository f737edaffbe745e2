package fork

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const (
	// maxSharedLifetime bounds the time for which a fork shares the damage of its source's objects.
	maxSharedLifetime = 7 * 24 * time.Hour
	// maxSharedDepth bounds the manifests and indexes that one read needs. A deeper fork takes a snapshot.
	maxSharedDepth = 128
	// maxPinCount keeps a manifest under 1 MB.
	maxPinCount = 5000
	// minRemainingRetention is the time that a fork's next owner has to repeat a pin that the store has rolled back.
	minRemainingRetention = 12 * time.Hour
)

// Request describes a new fork.
type Request struct {
	Source ownercall.Reference
	Point  chain.Point
	Name   string
	// MayReuseName allows Name to be that of a deleted tenant.
	MayReuseName bool
	// Creator is the owner token that asks for the fork, if any.
	Creator manifest.Creator
	// Lifetime, if not zero, is the time after which the fork is deleted.
	Lifetime time.Duration
	// SharesLimits makes the fork use the source's share of a node's resources.
	SharesLimits bool
	// MayHaveQuota is set once every node reads format 5.
	MayHaveQuota bool
	// MayFollowAnySource is set once every node reads format 6. An earlier one copies inherited limits only from the quota's holder.
	MayFollowAnySource bool
}

// Plan is the part of a creation that is particular to a fork.
type Plan struct {
	Base    Base
	service *Service
	request Request
	origin  *manifest.Origin
	// quotaHolder is zero if no quota counts the fork.
	quotaHolder manifest.Share
}

// PlanFork resolves the point of request. defaultRetention is this node's setting.
func (s *Service) PlanFork(ctx context.Context, request Request, defaultRetention time.Duration) (*Plan, error) {
	base, err := s.ResolveBase(ctx, request.Source, request.Point)
	if err != nil {
		return nil, err
	}
	plan, err := s.newPlan(request, base, defaultRetention)
	if err == nil && plan.quotaHolder.Tenant != request.Source.ID {
		plan.prepareSlot()
	}
	return plan, err
}

func (s *Service) newPlan(request Request, base Base, defaultRetention time.Duration) (*Plan, error) {
	plan := &Plan{Base: base, service: s, request: request, origin: &manifest.Origin{
		Tenant: base.Parent.Tenant, TenantName: base.Parent.TenantName, Txid: base.Parent.Txid, Creator: request.Creator,
	}}
	plan.quotaHolder = chooseQuotaHolder(request, base.Manifest)
	if request.Lifetime > 0 {
		plan.origin.PermanentRetention = retention.ChooseForFork(retention.GetInheritable(base.Manifest), defaultRetention)
	}
	if plan.isShared() && base.PinCount >= maxPinCount {
		return nil, failure.Errorf(failure.Conflict,
			"%d forks share the objects of tenant %q, which is the limit; a deleted one counts until its backup expires",
			maxPinCount, request.Source.Name)
	}
	return plan, plan.checkSize()
}

// findSourceHead returns the last published position of the source.
func (p *Plan) findSourceHead() chain.Position {
	source := p.Base.Manifest
	candidates := []chain.Position{p.Base.Position, source.Compacted, source.Owner.Start, p.Base.Tail.Head}
	return slices.MaxFunc(candidates, func(a, b chain.Position) int { return cmp.Compare(a.Txid, b.Txid) })
}

func (p *Plan) listAncestors() []chain.TenantID {
	return p.Base.Manifest.ListAncestors(p.Base.Position.Txid)
}

// IsPointLost reports whether the source has recorded damage on the way to the point.
// Only a full restore shows whether the point can still be read.
func (p *Plan) IsPointLost() bool {
	_, isLost := p.Base.Manifest.FindLostRange(p.Base.Position.Txid)
	if mark, isMarked := p.Base.Manifest.FindMarkAt(p.Base.Position.Txid); isMarked {
		isLost = p.Base.Manifest.IsPinDamaged(mark)
	}
	return isLost || p.Base.Manifest.Protection() == manifest.Unrepairable
}

func (p *Plan) isShared() bool {
	lifetime := p.request.Lifetime
	return lifetime > 0 && lifetime <= maxSharedLifetime && len(p.listAncestors()) < maxSharedDepth && !p.IsPointLost()
}

// IsFarFromExpiry reports whether the source would retain the point for minRemainingRetention without a pin.
func (p *Plan) IsFarFromExpiry(now chain.Time) bool {
	source, position := p.Base.Manifest, p.Base.Position
	remaining := source.Retention.Period
	if position.Txid < p.findSourceHead().Txid {
		remaining -= max(0, time.Duration(now-position.Time)) // The latest state does not age.
	}
	return !source.IsDeleted() && remaining >= minRemainingRetention
}

// PinBase has the source keep the point for fork, and enters fork in the source's listing.
// After a call with skipsWitness, the fork needs Service.ConfirmPin.
func (p *Plan) PinBase(ctx context.Context, fork chain.TenantID, skipsWitness bool) error {
	entry := catalog.ForkEntry{Source: p.request.Source.ID, Fork: fork, Name: p.request.Name, TokenID: p.origin.Creator.TokenID}
	pin := pinRequest{Fork: fork, IsShared: p.isShared(), SkipsWitness: skipsWitness, HasSlot: p.quotaHolder.Tenant == entry.Source}
	var writes errgroup.Group
	if !pin.HasSlot {
		writes.Go(func() error { return p.requestSlot(ctx, slotRequest{Fork: fork, IsCommit: true}) })
	}
	writes.Go(func() error { return entry.Write(ctx, p.service.Owners.Store) })
	return cmp.Or(p.service.requestPin(ctx, pin, p.Base.Parent, p.request.Source.Owner), writes.Wait())
}

// DescribeFork sets the fields of request that follow from the source, apart from the result of ReserveSlot.
func (p *Plan) DescribeFork(request *backup.CreateRequest) {
	source, parent := p.Base.Manifest, p.Base.Parent
	request.Reason, request.Parent, request.SourceRetention = manifest.ReasonFork, &parent, retention.GetInheritable(source)
	request.PageSize, request.Owner.Start, request.Lifetime = source.PageSize, p.Base.Position, p.request.Lifetime
	if request.IsShared = p.isShared(); request.IsShared {
		request.Ancestors = p.listAncestors()
	}
	request.Origin, request.RefusesDoubleQuotedStrings = p.origin, !source.AllowsDoubleQuotedStrings()
}

// NewReader returns a reader of the fork that request creates, which needs no object of that fork.
func (p *Plan) NewReader(request *backup.CreateRequest) *restore.Reader {
	first := manifest.Generation{ID: "(new)", Parent: request.Parent, Base: p.Base.Position}
	return p.Base.NewReader(p.service.Owners.Store).NewForkReader(request.Tenant, request.Name, first)
}

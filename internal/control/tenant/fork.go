package tenant

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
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
)

// ForkRequest describes a new fork.
type ForkRequest struct {
	Source Reference
	Point  chain.Point
	Name   NameRequest
	// Lifetime, if not zero, is the time after which the fork is deleted.
	Lifetime time.Duration
	// SharesLimits makes the fork use the source's share of a node's resources.
	SharesLimits bool
}

// Fork makes a tenant on this node from a point of a source that any node may own.
func (m *Manager) Fork(ctx context.Context, request ForkRequest) (*Tenant, chain.Position, error) {
	shared := m.host
	if request.SharesLimits {
		creations := shared.history.GetLimits(resource.Owner(request.Name.Creator.Share.Tenant.String())).ForkCreations
		if err := creations.Acquire(ctx, 1); err != nil {
			return nil, chain.Position{}, err
		}
		defer creations.Release(1)
	}
	point, err := callOwner(ctx, shared, request.Source, resolveMethod, resolveRequest{request.Source.ID, request.Point})
	if err != nil {
		return nil, chain.Position{}, err
	}
	task := &forking{host: shared, request: request, point: point, origin: &manifest.Origin{
		Tenant: point.Parent.Tenant, TenantName: point.Parent.TenantName, Txid: point.Parent.Txid, Creator: request.Name.Creator,
	}}
	if request.Lifetime > 0 {
		task.origin.PermanentRetention = retention.ChooseForFork(point.Manifest.Retention, shared.Config.Retention)
	}
	if task.isShared() && point.PinCount >= maxPinCount {
		return nil, chain.Position{}, failure.Errorf(failure.Conflict,
			"%d forks share the objects of tenant %q, which is the limit; a deleted one counts until its backup expires",
			maxPinCount, request.Source.Name)
	}
	task.creation = creation{name: request.Name, install: task.installBase, pin: task.pinBase}
	fork, err := task.creation.createTenant(ctx, shared)
	if failure.IsDamage(err) {
		reportSourceDamage(ctx, shared, request.Source.ID, err)
	}
	return fork, point.Position, err
}

// forking is the part of a creation that is particular to a fork.
type forking struct {
	host     *host
	request  ForkRequest
	point    resolveResponse
	creation creation
	origin   *manifest.Origin
}

func (f *forking) listAncestors() []chain.TenantID {
	return f.point.Manifest.ListAncestors(f.point.Position.Txid)
}

// isPointLost reports whether the source has recorded damage on the way to the point.
// Only a full restore shows whether the point can still be read.
func (f *forking) isPointLost() bool {
	_, isLost := f.point.Manifest.FindLostRange(f.point.Position.Txid)
	return isLost || f.point.Manifest.Protection() == manifest.Unrepairable
}

func (f *forking) isShared() bool {
	lifetime := f.request.Lifetime
	return lifetime > 0 && lifetime <= maxSharedLifetime && len(f.listAncestors()) < maxSharedDepth && !f.isPointLost()
}

func (f *forking) pinBase(ctx context.Context, fork chain.TenantID) error {
	entry := catalog.ForkEntry{Source: f.request.Source.ID, Fork: fork, Name: f.request.Name.Name, TokenID: f.origin.Creator.TokenID}
	base := manifest.Generation{Parent: &f.point.Parent, IsShared: f.isShared()}
	var writes errgroup.Group
	writes.Go(func() error { return entry.Write(ctx, f.host.Store) })
	return cmp.Or(pinParent(ctx, f.host, fork, base, f.request.Source.Owner), writes.Wait())
}

func (f *forking) describeFork(request *backup.CreateRequest) {
	source, parent := f.point.Manifest, f.point.Parent
	request.Reason, request.Parent, request.SourceRetention = manifest.ReasonFork, &parent, source.Retention
	request.PageSize, request.Owner.Start, request.Lifetime = source.PageSize, f.point.Position, f.request.Lifetime
	if request.IsShared = f.isShared(); request.IsShared {
		request.Ancestors = f.listAncestors()
	}
	request.Origin, request.RefusesDoubleQuotedStrings = f.origin, !source.AllowsDoubleQuotedStrings()
}

func (f *forking) installBase(ctx context.Context, local *localCopy, request *backup.CreateRequest) error {
	f.describeFork(request)
	share, reader, position := creationShare, f.point.newReader(f.host.Store), f.point.Position
	if f.request.SharesLimits {
		share = f.point.Share
		if err := local.WriteShare(share); err != nil {
			return err
		}
	}
	if !f.isPointLost() {
		first := manifest.Generation{ID: "(new)", Parent: request.Parent, Base: position}
		forkReader := reader.NewForkReader(request.Tenant, request.Name, first)
		var err error
		f.creation.checkBase, err = local.InstallLazily(ctx, forkReader, position, request.IsShared)
		if !errors.Is(err, restore.ErrNeedsFullRestore) {
			return err
		}
	}
	file := f.host.newTemporaryFile(share, resource.Normal)
	defer file.remove()
	result, err := file.restorePosition(ctx, reader, position)
	if len(result.Damaged) > 0 {
		newSourceDamageHandler(f.host, f.request.Source.ID)(nil, result.Damaged...)
	}
	if err != nil {
		return err
	}
	return local.InstallPosition(ctx, file.path, position)
}

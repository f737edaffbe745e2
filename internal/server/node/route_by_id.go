package node

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func (b backend) RouteByID(ctx context.Context, id chain.TenantID) (gateway.Route, error) {
	if err := b.waitUntilJoined(ctx); err != nil {
		return gateway.Route{}, err
	}
	current, err := catalog.ReadManifest(ctx, b.store, id)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		if location, found, err := b.router.FindOwnerDuringRebuild(ctx, directory.FormatIDKey(id)); err != nil {
			return gateway.Route{}, err
		} else if found {
			return b.routeToOwner(ctx, id, location.Node)
		}
		return gateway.Route{}, failure.Errorf(failure.TenantNotFound, "no tenant has the id %s", id)
	case failure.CodeOf(err) == failure.Internal:
		return gateway.Route{}, failure.Errorf(failure.Unavailable, "locate tenant %s: %w", id, err)
	case err != nil:
		return gateway.Route{}, err
	}
	if err := commit.CheckNotExpired(current.Manifest); err != nil {
		return gateway.Route{}, err
	}
	owned, err := b.membership.EnsureOwner(ctx, current.Manifest)
	if err != nil {
		return gateway.Route{}, err
	}
	return b.routeToOwner(ctx, id, owned.Owner.Stream.Node)
}

func (b backend) ReadManifest(ctx context.Context, id chain.TenantID) (*manifest.Manifest, error) {
	if err := b.waitUntilJoined(ctx); err != nil {
		return nil, err
	}
	current, err := catalog.ReadManifest(ctx, b.store, id)
	if err == nil {
		err = catalog.CheckNotRolledBack(ctx, b.store, current)
	}
	if err != nil {
		return nil, err
	}
	return current.Manifest, commit.CheckNotExpired(current.Manifest)
}

func (b backend) routeToOwner(ctx context.Context, id chain.TenantID, owner string) (gateway.Route, error) {
	if owner != b.config.NodeID {
		record, err := b.membership.GetRecord(ctx, owner)
		return gateway.Route{Owner: record.Address}, err
	}
	local, err := b.loadTenant(ctx, id)
	return gateway.Route{Local: apiTenant{local, b.node}}, err
}

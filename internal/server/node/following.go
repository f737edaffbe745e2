package node

import (
	"context"

	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func (t apiTenant) GetFeed() admin.Feed {
	if feed := t.Tenant.GetFeed(); feed != nil {
		return feed
	}
	return nil
}

func (b backend) OpenStore(ctx context.Context) (objectstore.Store, error) {
	return b.store, b.waitUntilJoined(ctx)
}

func (b backend) IsUpgraded() bool { return b.MayStoreRecords() }

func (b backend) StartCopy(ctx context.Context, request follow.CopyRequest) (sourceapi.State, error) {
	manager, err := b.getManager()
	if err != nil {
		return sourceapi.State{}, err
	}
	return manager.GetFollowService().StartCopy(ctx, request)
}

func (b backend) FindCopy(name string) (admin.Copy, error) {
	manager, err := b.getManager()
	if err != nil {
		return nil, err
	}
	return manager.GetFollowService().FindCopy(name)
}

package tenant

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// The calls between the owner of sparse files and the nodes that have another copy of the tenant.
const (
	// awaitHydrationMethod succeeds once the owner no longer needs the caller's retired copy.
	awaitHydrationMethod peer.Method[hydrationRequest, struct{}]                    = "await-hydration"
	pagesMethod          peer.Method[localcopy.PageRequest, localcopy.PageResponse] = "pages"
)

const hydrationWaitTimeout = time.Second

type hydrationRequest struct {
	Tenant chain.TenantID
	// Node has a retired copy.
	Node string
}

func (m *Manager) awaitHydration(ctx context.Context, request hydrationRequest) (struct{}, error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return struct{}{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, hydrationWaitTimeout)
	defer cancel()
	hydration := &tenant.executor.hydration
	hydration.AddPeer(request.Node)
	if err = hydration.waitUntilDone(ctx); err != nil {
		err = cmp.Or(hydration.GetDamage(), err)
	}
	return struct{}{}, err
}

// checkOwnerIsHydrated returns the damage that keeps the owner of current from being hydrated, if there is any.
func (h *host) checkOwnerIsHydrated(ctx context.Context, current *manifest.Manifest) error {
	request := hydrationRequest{Tenant: current.Tenant, Node: h.Config.NodeID}
	_, err := cluster.Call(ctx, h.Membership, current.Owner.Stream.Node, awaitHydrationMethod, request)
	if failure.CodeOf(err) == failure.Unavailable {
		// The owner may have failed, and damage may keep every node without a copy from claiming the tenant.
		_, _ = h.loadTenant(ctx, current.Tenant)
	}
	if !failure.IsDamage(err) && h.writes.IsDiskSpaceLow() {
		return nil // The proof from the store must be enough.
	}
	return err
}

func (h *host) requestPages(
	ctx context.Context, node string, request localcopy.PageRequest,
) (localcopy.PageResponse, error) {
	return cluster.Call(ctx, h.Membership, node, pagesMethod, request)
}

func (m *Manager) servePages(
	ctx context.Context, request localcopy.PageRequest,
) (response localcopy.PageResponse, err error) {
	ctx, end, ok := m.host.tasks.Begin(ctx)
	if !ok {
		return response, action.ErrStopped
	}
	defer end()
	err = m.host.withExecutor(request.Tenant, func(holder *executor) (err error) {
		response, err = holder.local.ServePages(ctx, request)
		return err
	})
	return response, err
}

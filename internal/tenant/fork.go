package tenant

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/cluster"
	"bilberry.dev/bilberry/internal/contextutil"
	"bilberry.dev/bilberry/internal/failure"
	"bilberry.dev/bilberry/internal/manifest"
	"bilberry.dev/bilberry/internal/peer"
	"bilberry.dev/bilberry/internal/restore"
	"bilberry.dev/bilberry/internal/stream"
)

const maxOwnerAttempts = 4

// ForkSource identifies the tenant that is forked.
type ForkSource struct {
	Name string
	ID   chain.TenantID
}

type resolveRequest struct {
	Tenant chain.TenantID
	Point  chain.Point
}

// resolveResponse carries the owner's metadata, which saves the fork from reading it.
type resolveResponse struct {
	Position chain.Position
	Manifest *manifest.Manifest
	Tail     stream.Tail
}

type pinRequest struct {
	Tenant, Fork chain.TenantID
	Position     chain.Position
}

// Fork makes a tenant on this node from a point of original, which any node may own.
func (m *Manager) Fork(ctx context.Context, original ForkSource, name string, point chain.Point) (*Tenant, chain.Position, error) {
	var resolved resolveResponse
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.checkNameIsFree(groupCtx, name) })
	group.Go(func() (err error) {
		resolved, err = callOwner(groupCtx, m, original, resolveMethod, resolveRequest{original.ID, point})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, chain.Position{}, err
	}
	fork, err := m.createTenant(ctx, name, func(ctx context.Context, request *backup.CreateRequest) error {
		request.Reason, request.PageSize, request.Owner.Start = manifest.ReasonFork, resolved.Manifest.PageSize, resolved.Position
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error {
			parent, err := callOwner(ctx, m, original, pinMethod, pinRequest{original.ID, request.Tenant, resolved.Position})
			request.Parent = &parent
			return err
		})
		group.Go(func() error {
			return m.installFromBackup(ctx, request.Tenant, restore.NewReader(m.Store, resolved.Manifest, &resolved.Tail), resolved.Position)
		})
		return group.Wait()
	})
	if failure.IsDamage(err) {
		// If this call fails, the scheduled audit still finds the damage.
		_, _ = callOwner(ctx, m, original, reportDamageMethod, original.ID)
	}
	return fork, resolved.Position, err
}

func callOwner[Request, Response any](
	ctx context.Context, m *Manager, original ForkSource, method peer.Method[Request, Response], request Request,
) (response Response, err error) {
	for attempt := 0; attempt < maxOwnerAttempts && contextutil.Sleep(ctx, time.Duration(attempt)*50*time.Millisecond); attempt++ {
		var location cluster.Location
		if location, err = m.Router.Locate(ctx, original.Name, attempt > 0); err != nil {
			return response, err
		}
		if location.Tenant != original.ID {
			err = failure.Errorf(failure.Conflict, "the name %q now refers to tenant %s, expected %s", original.Name, location.Tenant, original.ID)
			continue
		}
		response, err = cluster.Call(ctx, m.Membership, location.Node, method, request)
		if code := failure.CodeOf(err); code != failure.NotOwner && code != failure.Unavailable {
			return response, err
		}
		err = failure.Errorf(failure.Unavailable, "the owner of tenant %q did not answer: %w", original.Name, err)
	}
	return response, cmp.Or(err, ctx.Err())
}

func (m *Manager) resolveForFork(ctx context.Context, request resolveRequest) (response resolveResponse, err error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return response, err
	}
	response.Position, err = tenant.ResolvePoint(ctx, request.Point)
	// The tail is read first: a compaction in between then leaves an overlap and not a gap.
	response.Tail = m.Stream.Tail(tenant.id)
	response.Manifest = tenant.getBackup().Manifest()
	return response, err
}

func (m *Manager) pinForFork(ctx context.Context, request pinRequest) (manifest.Parent, error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return manifest.Parent{}, err
	}
	return tenant.getBackup().Pin(ctx, request.Fork, request.Position)
}

func (m *Manager) reportDamage(ctx context.Context, id chain.TenantID) (struct{}, error) {
	tenant, err := m.Load(ctx, id)
	if err == nil {
		tenant.getBackup().RequestVerification()
	}
	return struct{}{}, err
}

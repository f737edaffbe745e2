package operation

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (r *Runner) serveOperation(c *gateway.Call) error {
	var wait time.Duration
	if c.Query.Has("wait") {
		var err error
		if wait, err = time.ParseDuration(c.Query.Get("wait")); err != nil || wait < 0 || wait > maxOperationWait {
			return c.NewParameterError("wait", "a duration of at most "+maxOperationWait.String())
		}
	}
	id := c.Request.PathValue("id")
	notFound := failure.Errorf(failure.NotFound,
		"operation %.100q is unknown; a node keeps its last %d operations, until it restarts", id, maxFinishedOperations)
	err := r.gateway.RouteToNode(c, getOperationNode(id), func() error {
		found := r.operations.findOperation(id)
		if found == nil || !found.isVisibleTo(c.Identity) {
			return notFound
		}
		select {
		case <-found.done:
		case <-time.After(wait):
		case <-c.GetContext().Done():
		}
		state := found.getState()
		err := r.authorizePoll(c, state)
		if gateway.IsTokenRefusal(err) {
			return notFound
		}
		return c.WriteResult(state, err)
	})
	if failure.CodeOf(err) == failure.NotFound {
		return notFound
	}
	return err
}

// authorizePoll asks the current owner of the token's tenant whether c may see state. The operation itself
// can pause that tenant, so mere progress is withheld only from a token that the owner refuses in time.
func (r *Runner) authorizePoll(c *gateway.Call, state adminapi.Operation) error {
	ctx, isRunning := c.GetContext(), state.State == adminapi.OperationRunning
	if c.Identity.Admin {
		return nil
	}
	if isRunning {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, gateway.BriefCheckTimeout)
		defer cancel()
	}
	err := r.gateway.AuthorizeAtOwner(ctx, c.Credentials, c.Identity.TenantName)
	if err != nil && !isRunning && !gateway.IsTokenRefusal(err) && failure.CodeOf(err) != failure.RateLimited {
		err = r.authorizeFromStore(ctx, c.Identity)
	}
	switch {
	case err == nil || gateway.IsTokenRefusal(err):
		return err
	case isRunning:
		return nil
	default:
		return failure.Errorf(failure.Unavailable,
			"neither the owner of tenant %q nor the store has confirmed the token: %s", c.Identity.TenantName, err.Error())
	}
}

// authorizeFromStore replaces an unreachable owner. A revocation or deletion is in the manifest before it is acknowledged.
func (r *Runner) authorizeFromStore(ctx context.Context, identity auth.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, r.gateway.RouteTimeout)
	defer cancel()
	stored, err := r.store.ReadManifest(ctx, identity.Tenant)
	if err != nil {
		return err
	}
	if stored.DeletedAt != 0 {
		return gateway.NewDeletedError(identity.TenantName)
	}
	if err := identity.CheckTenant(stored.Tenant, stored.Tokens); err != nil {
		return err
	}
	return identity.CheckAncestors(ctx, func(ctx context.Context, id chain.TenantID, _ string) (manifest.Tokens, error) {
		ancestor, err := r.store.ReadManifest(ctx, id)
		if err != nil {
			return manifest.Tokens{}, err
		}
		return ancestor.Tokens, nil
	})
}

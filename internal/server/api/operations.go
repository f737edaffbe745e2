package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/auth"
)

const (
	operationsPath   = "/v1/operations/"
	maxOperationWait = 30 * time.Second
)

// operationFunc does the work of a long call and returns its response body.
type operationFunc func(ctx context.Context) (any, error)

// runOperation answers with the result of work, or at once with an operation if the client prefers that.
func (h *Handler) runOperation(c *call, work operationFunc) error {
	if c.prefersAsync() {
		started, err := h.startOperation(c, work)
		if err != nil {
			return err
		}
		return c.writeAccepted(started.getState())
	}
	reserved, err := h.limits.operations.reserve(c.getScope(), 1)
	if err != nil {
		return err
	}
	defer reserved.release()
	return c.writeResult(work(c.getContext()))
}

func (h *Handler) startOperation(c *call, work operationFunc) (*operation, error) {
	reserved, err := h.limits.operations.reserve(c.getScope(), 1)
	if err != nil {
		return nil, err
	}
	started := h.operations.addOperation(c)
	end := h.running.addOperation()
	go func() {
		defer end()
		result, publicError := h.encodeOutcome(work(progress.WithFunc(h.lifetime, started.setProgress)))
		reserved.release()
		h.operations.finishOperation(started, result, publicError)
	}()
	return started, nil
}

func (h *Handler) encodeOutcome(result any, err error) (encoded json.RawMessage, _ *failure.Error) {
	if err == nil {
		encoded, err = json.Marshal(result)
	}
	switch {
	case err == nil:
		return encoded, nil
	case failure.CodeOf(err) == failure.NotOwner:
		return nil, failure.Errorf(failure.Unavailable, "the tenant changed its owner; the operation had no effect: %w", err)
	}
	return nil, h.toPublicError(err)
}

func (c *call) writeAccepted(state adminapi.Operation) error {
	c.writer.Header().Set("Location", operationsPath+state.ID)
	c.writer.Header().Set("Preference-Applied", "respond-async")
	return c.writeJSON(http.StatusAccepted, state)
}

func (h *Handler) serveOperation(c *call) error {
	var wait time.Duration
	if c.query.Has("wait") {
		var err error
		if wait, err = time.ParseDuration(c.query.Get("wait")); err != nil || wait < 0 || wait > maxOperationWait {
			return c.newParameterError("wait", "a duration of at most "+maxOperationWait.String())
		}
	}
	id := c.request.PathValue("id")
	notFound := failure.Errorf(failure.NotFound,
		"operation %.100q is unknown; a node keeps its last %d operations, until it restarts", id, maxFinishedOperations)
	err := h.routeToNode(c, getOperationNode(id), func() error {
		found := h.operations.findOperation(id)
		if found == nil || !found.isVisibleTo(c.identity) {
			return notFound
		}
		select {
		case <-found.done:
		case <-time.After(wait):
		case <-c.getContext().Done():
		}
		state := found.getState()
		err := h.authorizePoll(c, state)
		if isTokenRefusal(err) {
			return notFound
		}
		return c.writeResult(state, err)
	})
	if failure.CodeOf(err) == failure.NotFound {
		return notFound
	}
	return err
}

// authorizePoll asks the current owner of the token's tenant whether c may see state. The operation itself
// can pause that tenant, so mere progress is withheld only from a token that the owner refuses in time.
func (h *Handler) authorizePoll(c *call, state adminapi.Operation) error {
	ctx, isRunning := c.getContext(), state.State == adminapi.OperationRunning
	if c.identity.Admin {
		return nil
	}
	if isRunning {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, briefCheckTimeout)
		defer cancel()
	}
	err := h.authorizeAtOwner(ctx, c.credentials, c.identity.TenantName)
	if err != nil && !isRunning && !isTokenRefusal(err) && failure.CodeOf(err) != failure.RateLimited {
		err = h.authorizeFromStore(ctx, c.identity)
	}
	switch {
	case err == nil || isTokenRefusal(err):
		return err
	case isRunning:
		return nil
	default:
		return failure.Errorf(failure.Unavailable,
			"neither the owner of tenant %q nor the store has confirmed the token: %s", c.identity.TenantName, err.Error())
	}
}

// authorizeFromStore replaces an unreachable owner. A revocation or deletion is in the manifest before it is acknowledged.
func (h *Handler) authorizeFromStore(ctx context.Context, identity auth.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, h.routeTimeout)
	defer cancel()
	stored, err := h.backend.ReadManifest(ctx, identity.Tenant)
	if err != nil {
		return err
	}
	if stored.DeletedAt != 0 {
		return newDeletedError(identity.TenantName)
	}
	if err := identity.CheckTenant(stored.Tenant, stored.Tokens); err != nil {
		return err
	}
	return identity.CheckAncestors(ctx, func(ctx context.Context, id chain.TenantID, _ string) (manifest.Tokens, error) {
		ancestor, err := h.backend.ReadManifest(ctx, id)
		if err != nil {
			return manifest.Tokens{}, err
		}
		return ancestor.Tokens, nil
	})
}

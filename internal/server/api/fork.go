package api

import (
	"context"
	"errors"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const peerForkPath = "/v1/peer/fork"

// serveFork runs on the source's owner, which alone knows whether the caller's token is revoked.
func (h *Handler) serveFork(c *call, source Tenant) error {
	var body adminapi.ForkRequest
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	point, err := body.ToChain()
	if err = errors.Join(err, catalog.ValidateName(body.Name)); err != nil {
		return err
	}
	if !c.identity.Admin {
		if err := c.confirmOwnership(source); err != nil {
			return err
		}
	}
	request := ForkRequest{
		SourceName: c.tenantName, SourceID: source.ID(), SourceOwner: h.options.Config.NodeID,
		Name: body.Name, Point: point, MayReuseName: c.identity.Admin,
	}
	reportsProgress := c.prefersAsync()
	return h.runOperation(c, source, func(ctx context.Context) (any, error) {
		var result adminapi.ForkResult
		details := auditDetails{"request": body}
		err := h.auditLog.runAudited(c, details, func() (err error) {
			if result, err = h.forkOnPlacedNode(ctx, request, reportsProgress); err != nil {
				return err
			}
			details["receipt"], details["fork_id"] = result.Receipt, result.ID
			if c.identity.Admin {
				return nil
			}
			token, err := h.authenticator.IssueToken(auth.Grant{
				Tenant: result.ID, TenantName: request.Name, Access: adminapi.AccessOwner, ExpiresAt: c.identity.ExpiresAt,
			})
			result.Token, details["token_id"] = token.Token, token.ID
			return err
		})
		return result, err
	})
}

func (h *Handler) forkOnPlacedNode(ctx context.Context, request ForkRequest, reportsProgress bool) (adminapi.ForkResult, error) {
	nodeURL, err := h.backend.PlaceTenant(ctx)
	if err != nil {
		return adminapi.ForkResult{}, err
	}
	if nodeURL != "" {
		result, err := client.Call[adminapi.ForkResult](ctx, h.newPeerClient(nodeURL, reportsProgress), http.MethodPost, peerForkPath, request)
		if err == nil {
			return result, nil
		}
		if !errors.Is(err, client.ErrNotSent) {
			return result, peerError{err}
		}
	}
	return h.forkLocally(ctx, request)
}

func (h *Handler) forkLocally(ctx context.Context, request ForkRequest) (adminapi.ForkResult, error) {
	fork, position, err := h.backend.Fork(ctx, request)
	if err != nil {
		return adminapi.ForkResult{}, err
	}
	status, err := h.getStatusAfterChange(ctx, request.Name, fork)
	return adminapi.ForkResult{TenantStatus: status, Receipt: adminapi.NewReceipt(position)}, err
}

// servePeerFork creates a fork that the source's owner has authorised and audited.
func (h *Handler) servePeerFork(c *call) error {
	if !c.fromPeer {
		return failure.Errorf(failure.Forbidden, "only nodes may call %s", peerForkPath)
	}
	var request ForkRequest
	if err := c.decodeBody(&request); err != nil {
		return err
	}
	return h.runOperation(c, nil, func(ctx context.Context) (any, error) { return h.forkLocally(ctx, request) })
}

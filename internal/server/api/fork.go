package api

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// forkMethod creates a fork that the source's owner has authorised and audited.
const forkMethod peer.Method[ForkRequest, adminapi.ForkResult] = "fork"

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
		Name: body.Name, Point: point, MayReuseName: c.identity.Admin, SharesLimits: !c.identity.Admin,
	}
	return h.runOperation(c, source, func(ctx context.Context) (any, error) {
		var result adminapi.ForkResult
		details := auditDetails{"request": body}
		err := h.auditLog.runAudited(c, details, func() (err error) {
			if result, err = h.forkOnPlacedNode(ctx, request); err != nil {
				return h.explainPointError(ctx, c, point, err)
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

func (h *Handler) forkOnPlacedNode(ctx context.Context, request ForkRequest) (result adminapi.ForkResult, err error) {
	err = h.runOnPlacedNode(ctx, func(target peer.Address) (err error) {
		if target.Node == h.options.Config.NodeID {
			result, err = h.forkLocally(ctx, request)
		} else {
			result, err = cluster.CallOnce(ctx, h.forwarder, target, forkMethod, request)
		}
		return err
	})
	return result, err
}

func (h *Handler) forkLocally(ctx context.Context, request ForkRequest) (adminapi.ForkResult, error) {
	fork, position, err := h.backend.Fork(ctx, request)
	if err != nil {
		return adminapi.ForkResult{}, err
	}
	status, err := h.getStatusAfterChange(ctx, request.Name, fork)
	return adminapi.ForkResult{TenantStatus: status, Receipt: adminapi.NewReceipt(position)}, err
}

func (h *Handler) forkForPeer(ctx context.Context, request ForkRequest) (adminapi.ForkResult, error) {
	reserved, err := h.limits.operations.reserve(request.SourceName, 1)
	if err != nil {
		return adminapi.ForkResult{}, err
	}
	defer reserved.release()
	return h.forkLocally(ctx, request)
}

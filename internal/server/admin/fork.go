package admin

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// forkMethod creates a fork that the source's owner has authorised and audited.
const forkMethod peer.Method[ForkRequest, adminapi.ForkResult] = "fork"

// ForkRelations is the part of a Tenant that concerns its source and its forks.
type ForkRelations interface {
	// ListForks returns a page of live forks. If tokenID is not empty, it has only those that this token made.
	ListForks(ctx context.Context, tokenID, cursor string, limit int) (adminapi.TenantList, error)
	// Reset is Tenant.Restore for a point of the fork's source.
	Reset(ctx context.Context, parameters adminapi.RestoreParameters) (adminapi.RestoreResult, error)
}

func serveForkList(c *gateway.Call, source Tenant) error {
	limit, err := c.GetLimitParameter()
	if err != nil {
		return err
	}
	return c.WriteResult(source.ListForks(c.GetContext(), c.Identity.TokenID, c.Query.Get("cursor"), limit))
}

func (h *Handler) buildForkRequest(c *gateway.Call, source Tenant, body adminapi.ForkRequest) (request ForkRequest, err error) {
	request = ForkRequest{
		SourceName: c.TenantName, SourceID: source.ID(), SourceOwner: h.gateway.Config.NodeID,
		Name: body.Name, MayReuseName: c.Identity.GetRole().Includes(admin), SharesLimits: !c.Identity.Admin,
	}
	request.Point, err = body.ToChain()
	if err = errors.Join(err, catalog.ValidateName(body.Name)); err != nil {
		return request, err
	}
	if request.Point.Mark != "" {
		// A node of an earlier release would ignore the mark, and fork the latest state.
		position, err := source.ResolvePoint(c.GetContext(), request.Point)
		if err != nil {
			return request, err
		}
		request.Point = chain.AtTxid(position.Txid)
	}
	request.Lifetime, err = adminapi.ParseLifetime(body.ExpiresIn)
	if err != nil {
		return request, err
	}
	if !c.Identity.Admin {
		request.Creator = manifest.Creator{
			Tenant: c.Identity.Tenant, TokenID: c.Identity.TokenID, Share: source.GetShare(),
		}
	}
	// A fenced owner may not know that the name now refers to another tenant.
	return request, c.ConfirmOwnership(source)
}

// serveFork runs on the source's owner, which alone knows whether the caller's token is revoked.
func (h *Handler) serveFork(c *gateway.Call, source Tenant) error {
	var body adminapi.ForkRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	request, err := h.buildForkRequest(c, source, body)
	if err != nil {
		return err
	}
	ancestors, err := c.Identity.BuildAncestors()
	if err != nil {
		return err
	}
	if request.Lifetime != 0 {
		body.ExpiresIn = request.Lifetime.String() // The client's text has no bound on its length.
	}
	return h.operations.RunOnce(c, func(ctx context.Context) (any, error) {
		var result adminapi.ForkResult
		details := gateway.AuditDetails{"request": body}
		err := h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
			if result, err = h.forkOnPlacedNode(ctx, request); err != nil {
				return h.explainPointError(ctx, c, request.Point, err)
			}
			details["receipt"], details["fork_id"] = result.Receipt, result.ID
			if c.Identity.Admin {
				return nil
			}
			token, err := h.gateway.Authenticator.IssueToken(auth.Grant{
				Tenant: result.ID, TenantName: request.Name, Access: adminapi.AccessOwner, ExpiresAt: c.Identity.ExpiresAt,
				ShareName: request.Creator.Share.Name, ShareID: request.Creator.Share.Tenant, Ancestors: ancestors, Holder: c.Identity.Holder,
			})
			result.Token, details["token_id"] = token.Token, token.ID
			return err
		})
		return result, err
	})
}

func (h *Handler) forkOnPlacedNode(ctx context.Context, request ForkRequest) (result adminapi.ForkResult, err error) {
	err = h.runOnPlacedNode(ctx, true, func(target peer.Address) (err error) {
		if target.Node == h.gateway.Config.NodeID {
			result, err = h.forkLocally(ctx, request)
		} else {
			result, err = cluster.CallOnce(ctx, h.gateway.Forwarder, target, forkMethod, request)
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
	end, ok := h.gateway.Running.Admit()
	if !ok {
		return adminapi.ForkResult{}, failure.Errorf(failure.NotOwner, "node %s is stopping", h.gateway.Config.NodeID)
	}
	defer end()
	caller := gateway.Scope{Name: request.SourceName}
	if share := request.Creator.Share; share.Name != "" {
		caller = gateway.Scope{Name: share.Name, Tenant: share.Tenant, IsToken: true}
	}
	reserved, err := h.gateway.Limits.Operations.Reserve(caller, 1)
	if err != nil {
		return adminapi.ForkResult{}, err
	}
	defer reserved.Release()
	return h.forkLocally(ctx, request)
}

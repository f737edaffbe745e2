package api

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

func serveStatus(c *call, tenant Tenant) error {
	includeDeleted, err := c.getBoolParameter("include_deleted")
	if err != nil {
		return err
	}
	if tenant.Deleted() && !includeDeleted {
		return newDeletedError(c.tenantName)
	}
	return c.writeResult(tenant.Status(c.getContext()))
}

func serveGenerations(c *call, tenant Tenant) error {
	generations, err := tenant.Generations(c.getContext())
	return c.writeResult(adminapi.GenerationList{Generations: generations}, err)
}

// explainPointError names earlier tenants only to an administrator, since they may be another customer's.
func (h *Handler) explainPointError(ctx context.Context, c *call, point chain.Point, err error) error {
	if err == nil || !c.identity.Admin {
		return err
	}
	return h.backend.ExplainNameReuse(ctx, c.tenantName, point, err)
}

func (h *Handler) servePoint(c *call, tenant Tenant) error {
	point, err := c.getPointParameter()
	if err != nil {
		return err
	}
	position, err := tenant.ResolvePoint(c.getContext(), point)
	return c.writeResult(adminapi.NewReceipt(position), h.explainPointError(c.getContext(), c, point, err))
}

// newJobHandler returns a handler that runs job and answers with the tenant's status.
func (h *Handler) newJobHandler(job func(Tenant, context.Context) error) tenantHandler {
	return func(c *call, tenant Tenant) error {
		return h.runOperation(c, func(ctx context.Context) (any, error) {
			if err := job(tenant, ctx); err != nil {
				return nil, err
			}
			return h.getStatusAfterChange(ctx, c.tenantName, tenant)
		})
	}
}

func (h *Handler) serveDelete(c *call, tenant Tenant) error {
	err := h.auditLog.runAudited(c, auditDetails{"tenant_id": tenant.ID()}, func() error { return tenant.Delete(c.getContext()) })
	return c.writeResult(adminapi.DeleteResult{Name: c.tenantName, ID: tenant.ID()}, err)
}

func (h *Handler) serveRestore(c *call, tenant Tenant) error {
	keepDeleted, err := c.getBoolParameter("keep_deleted")
	if err != nil {
		return err
	}
	if keepDeleted && tenant.Deleted() {
		return newDeletedError(c.tenantName)
	}
	restore := tenant.RestoreUnlessDeleted
	if c.identity.Admin && !keepDeleted {
		restore = tenant.Restore
	}
	return h.serveReplacement(c, tenant, func(ctx context.Context, point chain.Point) (chain.Position, chain.Txid, error) {
		restored, undoTxid, err := restore(ctx, point)
		return restored, undoTxid, h.explainPointError(ctx, c, point, err)
	})
}

// serveReplacement serves a call that replaces the content of tenant with that of a point.
func (h *Handler) serveReplacement(
	c *call, tenant Tenant, replace func(context.Context, chain.Point) (chain.Position, chain.Txid, error),
) error {
	var body adminapi.Point
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	point, err := body.ToChain()
	if err != nil {
		return err
	}
	return h.runOperationOnce(c, func(ctx context.Context) (any, error) {
		var result adminapi.RestoreResult
		details := auditDetails{"request": body}
		err := h.auditLog.runAudited(c, details, func() error {
			position, undoTxid, err := replace(ctx, point)
			h.sqlServer.RecordPeriod(tenant.ID(), tenant.GetOwnership())
			if err == nil {
				result.Receipt, result.UndoTxid = adminapi.NewReceipt(position), undoTxid
				details["receipt"], details["undo_txid"] = result.Receipt, undoTxid
			}
			return err
		})
		if err == nil {
			result.TenantStatus, err = h.getStatusAfterChange(ctx, c.tenantName, tenant)
		}
		return result, err
	})
}

func (h *Handler) serveVerify(c *call, tenant Tenant) error {
	var body adminapi.VerifyRequest
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	if body.FromTxid != nil && body.ToTxid != nil && *body.FromTxid > *body.ToTxid {
		return failure.Errorf(failure.InvalidRequest, "from_txid is %d, expected at most to_txid %d", *body.FromTxid, *body.ToTxid)
	}
	return h.runOperation(c, func(ctx context.Context) (any, error) {
		result, err := tenant.Verify(ctx, body)
		for index := range result.Damaged {
			damaged := &result.Damaged[index]
			damaged.Key, damaged.Message = h.convertKey(damaged.Key, damaged.Message)
		}
		return result, err
	})
}

func (h *Handler) serveMove(c *call, tenant Tenant) error {
	var body adminapi.MoveRequest
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	if body.Node == "" {
		return failure.Errorf(failure.InvalidRequest, `field "node" is required`)
	}
	return h.runOperation(c, func(ctx context.Context) (any, error) {
		if err := h.auditLog.runAudited(c, auditDetails{"request": body}, func() error { return tenant.Move(ctx, body.Node) }); err != nil {
			return nil, err
		}
		return h.fetchStatusAfterChange(ctx, c.tenantName)
	})
}

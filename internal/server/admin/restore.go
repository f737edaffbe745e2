package admin

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveRestore(c *gateway.Call, tenant Tenant) error {
	keepDeleted, err := c.GetBoolParameter("keep_deleted")
	if err != nil {
		return err
	}
	if keepDeleted && tenant.IsDeleted() {
		return gateway.NewDeletedError(c.TenantName)
	}
	restore := tenant.RestoreUnlessDeleted
	if c.Identity.Admin && !keepDeleted {
		restore = tenant.Restore
	}
	return h.serveReplacement(c, tenant, func(ctx context.Context, point chain.Point) (chain.Position, chain.Txid, error) {
		restored, undoTxid, err := restore(ctx, point)
		return restored, undoTxid, h.explainPointError(ctx, c, point, err)
	})
}

// serveReplacement serves a call that replaces the content of tenant with that of a point.
func (h *Handler) serveReplacement(
	c *gateway.Call, tenant Tenant, replace func(context.Context, chain.Point) (chain.Position, chain.Txid, error),
) error {
	var body adminapi.Point
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	point, err := body.ToChain()
	if err != nil {
		return err
	}
	return h.operations.RunOnce(c, func(ctx context.Context) (any, error) {
		var result adminapi.RestoreResult
		details := gateway.AuditDetails{"request": body}
		err := h.gateway.AuditLog.RunAudited(c, details, func() error {
			position, undoTxid, err := replace(ctx, point)
			h.recordPeriod(tenant.ID(), tenant.GetOwnership())
			if err == nil {
				result.Receipt, result.UndoTxid = adminapi.NewReceipt(position), undoTxid
				details["receipt"], details["undo_txid"] = result.Receipt, undoTxid
			}
			return err
		})
		if err == nil {
			result.TenantStatus, err = h.getStatusAfterChange(ctx, c.TenantName, tenant)
		}
		return result, err
	})
}

func (h *Handler) serveReset(c *gateway.Call, fork Tenant) error {
	return h.serveReplacement(c, fork, func(ctx context.Context, point chain.Point) (chain.Position, chain.Txid, error) {
		return fork.Reset(ctx, point, c.Identity.Admin)
	})
}

package admin

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/adminapi"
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
	// An undeletion revives the tenant's tokens, and only the role that deletes can undo it.
	if tenant.IsDeleted() {
		if err := h.gateway.CheckRole(c, admin); err != nil {
			return fmt.Errorf("undelete tenant %q: %w", c.TenantName, err)
		}
	}
	mayUndelete := c.Identity.GetRole().Includes(admin) && !keepDeleted
	return h.serveReplacement(c, tenant, func(ctx context.Context, parameters adminapi.RestoreParameters) (adminapi.RestoreResult, error) {
		parameters.MayUseDeleted = mayUndelete
		outcome, err := tenant.Restore(ctx, parameters)
		return outcome, h.explainPointError(ctx, c, parameters.Point, err)
	})
}

// serveReplacement serves a call that replaces the content of tenant with that of a point.
func (h *Handler) serveReplacement(
	c *gateway.Call, tenant Tenant, replace func(context.Context, adminapi.RestoreParameters) (adminapi.RestoreResult, error),
) error {
	var body adminapi.RestoreRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	parameters, err := body.ToParameters()
	if err != nil {
		return err
	}
	parameters.MayUseDeleted = c.Identity.Admin
	return h.operations.RunOnce(c, func(ctx context.Context) (_ any, err error) {
		var result adminapi.RestoreResult
		if parameters.IsDryRun {
			result, err = replace(ctx, parameters)
		} else {
			details := gateway.AuditDetails{"request": body}
			err = h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
				result, err = replace(ctx, parameters)
				h.recordPeriod(tenant.ID(), tenant.GetOwnership())
				if err == nil {
					details["receipt"], details["undo_txid"] = result.Receipt, result.UndoTxid
					details["discarded_commit_count"] = result.DiscardedCommitCount
				}
				return err
			})
		}
		if err == nil {
			result.TenantStatus, err = h.getStatusAfterChange(ctx, c.TenantName, tenant)
		}
		return result, err
	})
}

func (h *Handler) serveReset(c *gateway.Call, fork Tenant) error {
	return h.serveReplacement(c, fork, fork.Reset)
}

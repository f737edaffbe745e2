package admin

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// UndoCalls is the part of a Tenant that writes past rows into its live database. The results have no status.
type UndoCalls interface {
	// Revert undoes the commits from first to last.
	Revert(ctx context.Context, first, last chain.Txid, request adminapi.RevertRequest) (adminapi.RevertResult, error)
	RestoreTable(ctx context.Context, point chain.Point, request adminapi.RestoreTableRequest) (adminapi.RestoreTableResult, error)
}

func (h *Handler) serveRevert(c *gateway.Call, tenant Tenant) error {
	var body adminapi.RevertRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	first, last, err := body.GetRange()
	if err != nil {
		return err
	}
	return h.operations.RunOnce(c, func(ctx context.Context) (any, error) {
		var result adminapi.RevertResult
		status, err := h.runAuditedUndo(ctx, c, tenant, body, func(details gateway.AuditDetails) (_ adminapi.UndoOutcome, err error) {
			if result, err = tenant.Revert(ctx, first, last, body); err == nil {
				details["rows"], details["conflict_count"] = result.RevertCounts, result.ConflictCount
			}
			return result.UndoOutcome, h.explainPointError(ctx, c, chain.AtTxid(last), err)
		})
		result.TenantStatus = status
		return result, err
	})
}

func (h *Handler) serveRestoreTable(c *gateway.Call, tenant Tenant) error {
	var body adminapi.RestoreTableRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	point, err := body.ToChain()
	if err = errors.Join(err, body.Validate()); err != nil {
		return err
	}
	return h.operations.RunOnce(c, func(ctx context.Context) (any, error) {
		var result adminapi.RestoreTableResult
		status, err := h.runAuditedUndo(ctx, c, tenant, body, func(details gateway.AuditDetails) (_ adminapi.UndoOutcome, err error) {
			if result, err = tenant.RestoreTable(ctx, point, body); err == nil {
				details["receipt"], details["row_count"] = result.Receipt, result.RowCount
			}
			return result.UndoOutcome, h.explainPointError(ctx, c, point, err)
		})
		result.TenantStatus = status
		return result, err
	})
}

// runAuditedUndo audits a dry run too, since its conflicts show the keys of rows.
func (h *Handler) runAuditedUndo(
	ctx context.Context, c *gateway.Call, tenant Tenant, request any, write func(gateway.AuditDetails) (adminapi.UndoOutcome, error),
) (adminapi.TenantStatus, error) {
	details := gateway.AuditDetails{"request": request}
	err := h.gateway.AuditLog.RunAudited(c, details, func() error {
		outcome, err := write(details)
		h.recordPeriod(tenant.ID(), tenant.GetOwnership())
		if err == nil && outcome.Txid != 0 {
			details["txid"], details["undo_txid"] = outcome.Txid, outcome.UndoTxid
		}
		return err
	})
	if err != nil {
		return adminapi.TenantStatus{}, err
	}
	return h.getStatusAfterChange(ctx, c.TenantName, tenant)
}

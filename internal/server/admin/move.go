package admin

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveMove(c *gateway.Call, tenant Tenant) error {
	var body adminapi.MoveRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	if body.Node == "" {
		return failure.Errorf(failure.InvalidRequest, `field "node" is required`)
	}
	return h.operations.Run(c, func(ctx context.Context) (any, error) {
		if err := h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"request": body}, func() error { return tenant.Move(ctx, body.Node) }); err != nil {
			return nil, err
		}
		return h.fetchStatusAfterChange(ctx, c.TenantName)
	})
}

package admin

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// explainPointError names earlier tenants only to an administrator, since they may be another customer's.
func (h *Handler) explainPointError(ctx context.Context, c *gateway.Call, point chain.Point, err error) error {
	if err == nil || !c.Identity.Admin {
		return err
	}
	return h.backend.ExplainNameReuse(ctx, c.TenantName, point, err)
}

func (h *Handler) servePoint(c *gateway.Call, tenant Tenant) error {
	point, err := c.GetPointParameter()
	if err != nil {
		return err
	}
	position, err := tenant.ResolvePoint(c.GetContext(), point)
	return c.WriteResult(adminapi.NewReceipt(position), h.explainPointError(c.GetContext(), c, point, err))
}

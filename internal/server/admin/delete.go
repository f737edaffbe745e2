package admin

import (
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveDelete(c *gateway.Call, tenant Tenant) error {
	err := h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"tenant_id": tenant.ID()}, func() error { return tenant.Delete(c.GetContext()) })
	return c.WriteResult(adminapi.DeleteResult{Name: c.TenantName, ID: tenant.ID()}, err)
}

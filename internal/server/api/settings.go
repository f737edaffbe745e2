package api

import (
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

func (h *Handler) serveUpdateSettings(c *call, tenant Tenant) error {
	var body adminapi.TenantSettings
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	period, err := time.ParseDuration(body.Retention)
	if err != nil || period < time.Second {
		return failure.Errorf(failure.InvalidRequest, "retention is %.100q, expected a duration of at least 1s, such as 720h", body.Retention)
	}
	ctx := c.getContext()
	if err := h.auditLog.runAudited(c, auditDetails{"request": body}, func() error { return tenant.SetRetention(ctx, period) }); err != nil {
		return err
	}
	return c.writeResult(h.getStatusAfterChange(ctx, c.tenantName, tenant))
}

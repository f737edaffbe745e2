package api

import (
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timestamp"
)

func (h *Handler) serveUpdateSettings(c *call, tenant Tenant) error {
	var body adminapi.TenantSettings
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	period, err := timestamp.ParseRetention(body.Retention)
	if err == nil && period < time.Second {
		err = errors.New("expected a duration of at least 1s, such as 30d")
	}
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "retention is %.100q, %w", body.Retention, err)
	}
	ctx := c.getContext()
	if err := h.auditLog.runAudited(c, auditDetails{"request": body}, func() error { return tenant.SetRetention(ctx, period) }); err != nil {
		return err
	}
	return c.writeResult(h.getStatusAfterChange(ctx, c.tenantName, tenant))
}

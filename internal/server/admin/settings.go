package admin

import (
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timestamp"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveUpdateSettings(c *gateway.Call, tenant Tenant) error {
	var body adminapi.TenantSettings
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	if body == (adminapi.TenantSettings{}) {
		return failure.Errorf(failure.InvalidRequest, "the body has no setting, expected retention or double_quoted_strings")
	}
	period, err := parseRetention(body.Retention)
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "retention is %.100q, %w", body.Retention, err)
	}
	ctx := c.GetContext()
	update := func() error { return tenant.UpdateSettings(ctx, period, body.DoubleQuotedStrings) }
	if err := h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"request": body}, update); err != nil {
		return err
	}
	return c.WriteResult(h.getStatusAfterChange(ctx, c.TenantName, tenant))
}

// parseRetention returns zero for an empty text.
func parseRetention(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	period, err := timestamp.ParseRetention(text)
	if err == nil && period < time.Second {
		err = errors.New("expected a duration of at least 1s, such as 30d")
	}
	return period, err
}

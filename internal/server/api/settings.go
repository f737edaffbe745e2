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
	if body == (adminapi.TenantSettings{}) {
		return failure.Errorf(failure.InvalidRequest, "the body has no setting, expected retention or double_quoted_strings")
	}
	period, err := parseRetention(body.Retention)
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "retention is %.100q, %w", body.Retention, err)
	}
	ctx := c.getContext()
	update := func() error { return tenant.UpdateSettings(ctx, period, body.DoubleQuotedStrings) }
	if err := h.auditLog.runAudited(c, auditDetails{"request": body}, update); err != nil {
		return err
	}
	return c.writeResult(h.getStatusAfterChange(ctx, c.tenantName, tenant))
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

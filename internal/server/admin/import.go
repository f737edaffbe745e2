package admin

import (
	"context"
	"io"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) importTenant(c *gateway.Call) error {
	isDryRun, err := c.GetBoolParameter("dry_run")
	if err != nil {
		return err
	}
	overrides, err := adminapi.ParseImportOverrides(c.Query.Get("allow"))
	if err != nil {
		return err
	}
	settings, err := parseSettingParameters(c)
	if err != nil {
		return err
	}
	input, inputEnded := h.gateway.OpenImport(c)
	options := adminapi.ImportOptions{Format: c.GetImportFormat(), DryRun: isDryRun, Overrides: overrides, Settings: settings}
	work := func(ctx context.Context) (any, error) {
		if isDryRun {
			_, report, err := h.backend.Import(ctx, c.TenantName, input, options)
			return report, err
		}
		return h.runImport(ctx, c, input, options)
	}
	return h.operations.RunWithUpload(c, inputEnded, work)
}

func (h *Handler) runImport(
	ctx context.Context, c *gateway.Call, input io.Reader, options adminapi.ImportOptions,
) (result adminapi.ImportResult, err error) {
	var tenant Tenant
	details := gateway.AuditDetails{"format": options.Format, "settings": options.Settings}
	err = h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
		if tenant, result.Report, err = h.backend.Import(ctx, c.TenantName, input, options); err == nil {
			details["tenant_id"], details["changes"] = tenant.ID(), result.Report.Changes
		}
		return err
	})
	if err == nil {
		result.TenantStatus, err = h.getStatusAfterChange(ctx, c.TenantName, tenant)
	}
	return result, err
}

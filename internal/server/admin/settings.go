package admin

import (
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveUpdateSettings(c *gateway.Call, tenant Tenant) error {
	var body adminapi.TenantSettings
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	if body == (adminapi.TenantSettings{}) {
		return failure.Errorf(failure.InvalidRequest, "the body has no setting, expected any of %s", strings.Join(adminapi.SettingNames, ", "))
	}
	if err := body.Validate(); err != nil {
		return err
	}
	ctx := c.GetContext()
	update := func() error { return tenant.UpdateSettings(ctx, body) }
	if err := h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"request": body}, update); err != nil {
		return err
	}
	return c.WriteResult(h.getStatusAfterChange(ctx, c.TenantName, tenant))
}

// parseSettingParameters returns the settings of an import, whose body is the database.
func parseSettingParameters(c *gateway.Call) (settings adminapi.TenantSettings, err error) {
	parseInteger := func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) }
	for _, name := range adminapi.SettingNames {
		if !c.Query.Has(name) {
			continue
		}
		switch text := c.Query.Get(name); name {
		case "retention":
			settings.Retention = text
		case "max_size_bytes":
			settings.MaxSizeBytes, err = parseNumberParameter(name, text, parseInteger)
		case "max_fork_count":
			settings.MaxForkCount, err = parseNumberParameter(name, text, strconv.Atoi)
		case "double_quoted_strings":
			settings.DoubleQuotedStrings, err = parseSwitchParameter(c, name)
		case "block_writes":
			settings.BlockWrites, err = parseSwitchParameter(c, name)
		case "delete_protection":
			settings.DeleteProtection, err = parseSwitchParameter(c, name)
		}
		if err != nil {
			return settings, err
		}
	}
	return settings, settings.Validate()
}

func parseNumberParameter[Number any](name, text string, parse func(string) (Number, error)) (*Number, error) {
	value, err := parse(text)
	if err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "%s is %.100q, expected an integer", name, text)
	}
	return &value, nil
}

func parseSwitchParameter(c *gateway.Call, name string) (*bool, error) {
	value, err := c.GetBoolParameter(name)
	return &value, err
}

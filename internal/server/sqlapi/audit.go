package sqlapi

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// maxAuditedSQLBytes is refused rather than truncated, so that padding hides no statement.
const maxAuditedSQLBytes = 120 << 10

// isAudited reports whether each statement of c is recorded.
func (h *Handler) isAudited(c *gateway.Call) bool {
	return c.Identity.HasHolder() || c.Identity.Admin && h.gateway.Config.AuditAdminTokenSQL
}

// mayAllowDoubleQuotedStrings is true for a past point, which has the setting of its time.
func mayAllowDoubleQuotedStrings(c *gateway.Call, tenant Tenant) bool {
	status, err := tenant.GetStatus(c.GetContext())
	isAllowed := status.Settings.DoubleQuotedStrings
	return err != nil || c.PointText != nil || isAllowed == nil || *isAllowed
}

// auditStatements records the distinct statements of a request before any runs. The log outlasts
// a purge, and viewers read it, so it has neither their strings and blobs nor their arguments.
func (h *Handler) auditStatements(c *gateway.Call, tenant Tenant, statements []string) error {
	if len(statements) == 0 {
		return nil
	}
	var distinct []string
	isListed, byteCount := map[string]bool{}, 0
	hasQuotedStrings := slices.ContainsFunc(statements, func(sql string) bool { return strings.Contains(sql, `"`) }) && mayAllowDoubleQuotedStrings(c, tenant)
	for _, sql := range statements {
		if sql = sqlscript.RedactLiterals(sql, hasQuotedStrings); isListed[sql] {
			continue
		}
		if byteCount += len(sql); byteCount > maxAuditedSQLBytes {
			return failure.Errorf(failure.InvalidRequest,
				"the request is audited, so its distinct statements may have at most %d bytes without their strings; split it, or pass arguments", maxAuditedSQLBytes)
		}
		isListed[sql], distinct = true, append(distinct, sql)
	}
	details := gateway.AuditDetails{"tenant_id": tenant.ID(), "statements": distinct, "statement_count": len(statements)}
	if c.PointText != nil {
		point, _ := parsePathPoint(*c.PointText) // bindPoint has checked it.
		details["point"] = point.String()
	}
	if err := h.gateway.Limits.CheckAuditRate(c); err != nil {
		return err
	}
	return h.gateway.AuditLog.WriteRecord(c, gateway.OutcomeStarted, details)
}

package admin

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// ReportBackend reads the logs of all nodes.
type ReportBackend interface {
	ReadUsage(ctx context.Context, query adminapi.UsageQuery, cursor string, limit int) (adminapi.UsageReport, error)
	ReadVerifications(ctx context.Context, query adminapi.VerificationQuery, cursor string, limit int) (adminapi.VerificationPage, error)
}

func (h *Handler) listReportEndpoints() []gateway.Endpoint {
	withPeriod := func(names ...string) []string { return append(names, "from_time", "to_time") }
	return []gateway.Endpoint{
		{Pattern: "GET /v1/usage", Name: "list_usage", Role: viewer, Query: withPeriod("tenant", "prefix", "cursor", "limit"), Serve: h.serveUsage},
		{Pattern: "GET /v1/tenants/{name}/usage", Name: "get_usage", Role: viewer, Query: withPeriod(), AllowsDeleted: true, AllowsID: true,
			Serve: h.routeToOwner(h.limitOperations(h.serveTenantUsage))},
		{Pattern: "GET /v1/verifications", Name: "list_verifications", Role: viewer, Query: withPeriod("tenant", "cursor", "limit"),
			Serve: func(c *gateway.Call) error {
				if err := checkTenantParameter(c); err != nil {
					return err
				}
				return h.serveVerifications(c, adminapi.VerificationQuery{Name: c.Query.Get("tenant")})
			}},
		{Pattern: "GET /v1/tenants/{name}/verifications", Name: "list_tenant_verifications", Role: viewer, Query: withPeriod("cursor", "limit"),
			AllowsDeleted: true, AllowsID: true, Serve: h.routeToOwner(h.limitOperations(h.serveTenantVerifications))},
	}
}

// parsePeriod returns nil for an absent from_time or to_time.
func parsePeriod(c *gateway.Call) (from, to *time.Time, _ error) {
	parse := func(name string) (*time.Time, error) {
		if !c.Query.Has(name) {
			return nil, nil
		}
		instant := new(time.Time)
		if instant.UnmarshalText([]byte(c.Query.Get(name))) != nil {
			return nil, c.NewParameterError(name, gateway.ExpectedTime+", with a plus sign encoded as %2B")
		}
		return instant, nil
	}
	from, fromErr := parse("from_time")
	to, toErr := parse("to_time")
	return from, to, cmp.Or(fromErr, toErr)
}

// checkTenantParameter refuses a value that no tenant can have as its name, whose report would be empty.
func checkTenantParameter(c *gateway.Call) error {
	if name := c.Query.Get("tenant"); name != "" {
		return catalog.ValidateName(name)
	}
	return nil
}

func (h *Handler) serveUsage(c *gateway.Call) (err error) {
	if err := checkTenantParameter(c); err != nil {
		return err
	}
	query := adminapi.UsageQuery{Name: c.Query.Get("tenant"), Prefix: c.Query.Get("prefix")}
	if query.FromTime, query.ToTime, err = parsePeriod(c); err != nil {
		return err
	}
	limit, err := c.GetLimitParameterUpTo(adminapi.MaxUsagePageSize)
	if err != nil {
		return err
	}
	return c.WriteResult(h.backend.ReadUsage(c.GetContext(), query, c.Query.Get("cursor"), limit))
}

func (h *Handler) serveTenantUsage(c *gateway.Call, tenant Tenant) (err error) {
	query := adminapi.UsageQuery{ID: tenant.ID()}
	if query.FromTime, query.ToTime, err = parsePeriod(c); err != nil {
		return err
	}
	status, err := tenant.GetStatus(c.GetContext())
	if err != nil {
		return err
	}
	report, err := h.backend.ReadUsage(c.GetContext(), query, "", 1)
	result := adminapi.TenantUsageReport{TenantUsage: adminapi.TenantUsage{Name: status.Name, ID: status.ID}, UsagePeriod: report.UsagePeriod}
	if len(report.Tenants) > 0 {
		result.TenantUsage = report.Tenants[0]
	}
	return c.WriteResult(result, err)
}

func (h *Handler) serveTenantVerifications(c *gateway.Call, tenant Tenant) error {
	status, err := tenant.GetStatus(c.GetContext())
	if err != nil {
		return err
	}
	return h.serveVerifications(c, adminapi.VerificationQuery{Name: status.Name, ID: status.ID})
}

func (h *Handler) serveVerifications(c *gateway.Call, query adminapi.VerificationQuery) (err error) {
	if query.FromTime, query.ToTime, err = parsePeriod(c); err != nil {
		return err
	}
	limit, err := c.GetLimitParameter()
	if err != nil {
		return err
	}
	return c.WriteResult(h.backend.ReadVerifications(c.GetContext(), query, c.Query.Get("cursor"), limit))
}

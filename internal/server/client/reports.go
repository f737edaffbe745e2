package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func newPeriodParameters(from, to *time.Time) url.Values {
	parameters := url.Values{}
	for name, instant := range map[string]*time.Time{"from_time": from, "to_time": to} {
		if instant != nil {
			parameters.Set(name, instant.UTC().Format(time.RFC3339Nano))
		}
	}
	return parameters
}

func encodePageParameters(parameters url.Values, cursor string, limit int) string {
	setNonEmpty(parameters, "cursor", cursor)
	parameters.Set("limit", strconv.Itoa(limit))
	return "?" + parameters.Encode()
}

// ListUsage returns one page of the usage of the tenants that the name and prefix of query select.
func (c *Client) ListUsage(ctx context.Context, query adminapi.UsageQuery, cursor string, limit int) (adminapi.UsageReport, error) {
	parameters := newPeriodParameters(query.FromTime, query.ToTime)
	setNonEmpty(parameters, "tenant", query.Name)
	setNonEmpty(parameters, "prefix", query.Prefix)
	return Call[adminapi.UsageReport](ctx, c, http.MethodGet, "/v1/usage"+encodePageParameters(parameters, cursor, limit), nil)
}

// GetUsage returns the usage of one tenant. A nil time selects the default of adminapi.UsageQuery.
func (c *Client) GetUsage(ctx context.Context, name string, from, to *time.Time) (adminapi.TenantUsageReport, error) {
	return Call[adminapi.TenantUsageReport](ctx, c, http.MethodGet, getTenantPath(name)+"/usage?"+newPeriodParameters(from, to).Encode(), nil)
}

// ListVerifications returns one page of the verifications of all tenants, or of those that have had the name of query.
func (c *Client) ListVerifications(ctx context.Context, query adminapi.VerificationQuery, cursor string, limit int) (adminapi.VerificationPage, error) {
	parameters := newPeriodParameters(query.FromTime, query.ToTime)
	setNonEmpty(parameters, "tenant", query.Name)
	return Call[adminapi.VerificationPage](ctx, c, http.MethodGet, "/v1/verifications"+encodePageParameters(parameters, cursor, limit), nil)
}

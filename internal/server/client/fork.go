package client

import (
	"context"
	"net/http"
	"net/url"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

// ForkTenant creates the tenant name from source at point.
func (c *Client) ForkTenant(ctx context.Context, source, name string, point chain.Point) (adminapi.ForkResult, error) {
	return c.ForkTenantWithExpiry(ctx, source, name, point, "")
}

// ForkTenantWithExpiry is ForkTenant for a fork that is deleted after the duration expiresIn, unless that is empty.
func (c *Client) ForkTenantWithExpiry(
	ctx context.Context, source, name string, point chain.Point, expiresIn string,
) (adminapi.ForkResult, error) {
	body := adminapi.ForkRequest{Name: name, Point: adminapi.NewPoint(point), ExpiresIn: expiresIn}
	return Call[adminapi.ForkResult](ctx, c, http.MethodPost, getTenantPath(source)+"/fork", body)
}

// ListForks returns the live forks of source, from every page.
func (c *Client) ListForks(ctx context.Context, source string) ([]adminapi.TenantEntry, error) {
	return c.readTenantPages(ctx, getTenantPath(source)+"/forks", url.Values{"limit": {"1000"}})
}

// ResetFork gives the fork name the content that its source has at point.
func (c *Client) ResetFork(ctx context.Context, name string, point chain.Point) (adminapi.RestoreResult, error) {
	return c.RequestReset(ctx, name, adminapi.RestoreRequest{Point: adminapi.NewPoint(point)})
}

// RequestReset is ResetFork with every option.
func (c *Client) RequestReset(ctx context.Context, name string, request adminapi.RestoreRequest) (adminapi.RestoreResult, error) {
	return Call[adminapi.RestoreResult](ctx, c, http.MethodPost, getTenantPath(name)+"/reset", request)
}

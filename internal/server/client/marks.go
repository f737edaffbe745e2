package client

import (
	"context"
	"net/http"
	"net/url"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// CreateMark names a point of a tenant.
func (c *Client) CreateMark(ctx context.Context, tenant string, request adminapi.MarkRequest) (adminapi.Mark, error) {
	return Call[adminapi.Mark](ctx, c, http.MethodPost, getTenantPath(tenant)+"/marks", request)
}

// ListMarks returns the marks of a tenant, deleted or not.
func (c *Client) ListMarks(ctx context.Context, tenant string) (adminapi.MarkList, error) {
	return Call[adminapi.MarkList](ctx, c, http.MethodGet, getTenantPath(tenant)+"/marks", nil)
}

// DeleteMark removes a mark, unless isDryRun is set, and returns it.
func (c *Client) DeleteMark(ctx context.Context, tenant, name string, isDryRun bool) (adminapi.Mark, error) {
	if err := adminapi.ValidateMarkName(name); err != nil {
		return adminapi.Mark{}, err // A name such as ".." would select another route.
	}
	path := getTenantPath(tenant) + "/marks/" + url.PathEscape(name)
	if isDryRun {
		path += "?dry_run=true"
	}
	return Call[adminapi.Mark](ctx, c, http.MethodDelete, path, nil)
}

package client

import (
	"context"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// PurgeTenant erases the data of a deleted tenant, whose name may have the form id:ID.
func (c *Client) PurgeTenant(ctx context.Context, name string, request adminapi.PurgeRequest) (adminapi.PurgeResult, error) {
	return Call[adminapi.PurgeResult](ctx, c, http.MethodPost, getTenantPath(name)+"/purge", request)
}

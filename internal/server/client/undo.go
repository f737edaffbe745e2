package client

import (
	"context"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// RevertCommits undoes the row changes of one commit or a range of commits.
func (c *Client) RevertCommits(ctx context.Context, name string, request adminapi.RevertRequest) (adminapi.RevertResult, error) {
	return Call[adminapi.RevertResult](ctx, c, http.MethodPost, getTenantPath(name)+"/revert", request)
}

// RestoreTable creates a table as it was at a point.
func (c *Client) RestoreTable(ctx context.Context, name string, request adminapi.RestoreTableRequest) (adminapi.RestoreTableResult, error) {
	return Call[adminapi.RestoreTableResult](ctx, c, http.MethodPost, getTenantPath(name)+"/restore-table", request)
}

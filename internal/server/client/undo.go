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

// RestoreTableOnce is RestoreTable, but a repetition with the same attemptID and request gets the outcome of the first call.
func (c *Client) RestoreTableOnce(
	ctx context.Context, name, attemptID string, body adminapi.RestoreTableRequest,
) (result adminapi.RestoreTableResult, _ error) {
	request, err := c.newRequest(ctx, http.MethodPost, getTenantPath(name)+"/restore-table", body)
	if err != nil {
		return result, err
	}
	request.Header.Set("Prefer", "respond-async, attempt="+attemptID)
	err = c.executeRequest(request, &result)
	return result, err
}

// RestoreTable creates a table as it was at a point.
func (c *Client) RestoreTable(ctx context.Context, name string, request adminapi.RestoreTableRequest) (adminapi.RestoreTableResult, error) {
	return Call[adminapi.RestoreTableResult](ctx, c, http.MethodPost, getTenantPath(name)+"/restore-table", request)
}

package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

const staffTokensPath = "/v1/staff-tokens"

// CreateStaffToken issues a named token with a role.
func (c *Client) CreateStaffToken(ctx context.Context, request adminapi.StaffTokenRequest) (adminapi.StaffToken, error) {
	return Call[adminapi.StaffToken](ctx, c, http.MethodPost, staffTokensPath, request)
}

// ListStaffTokens returns the valid staff tokens.
func (c *Client) ListStaffTokens(ctx context.Context) (adminapi.StaffTokenList, error) {
	return Call[adminapi.StaffTokenList](ctx, c, http.MethodGet, staffTokensPath, nil)
}

// RevokeStaffTokens returns once no node that reaches the store accepts the selected staff tokens.
func (c *Client) RevokeStaffTokens(ctx context.Context, request adminapi.StaffRevokeRequest) (adminapi.RevokeResult, error) {
	return Call[adminapi.RevokeResult](ctx, c, http.MethodPost, staffTokensPath+"/revoke", request)
}

// GetCaller describes the client's admin or staff token.
func (c *Client) GetCaller(ctx context.Context) (adminapi.Caller, error) {
	return Call[adminapi.Caller](ctx, c, http.MethodGet, "/v1/caller", nil)
}

// ReadAuditLog returns the page of the audit log that follows cursor, which is empty for the first.
func (c *Client) ReadAuditLog(ctx context.Context, query adminapi.AuditQuery, cursor string, limit int) (adminapi.AuditPage, error) {
	values := url.Values{"limit": {strconv.Itoa(limit)}}
	for key, instant := range map[string]*time.Time{"from_time": query.FromTime, "to_time": query.ToTime} {
		if instant != nil {
			values.Set(key, instant.UTC().Format(time.RFC3339Nano))
		}
	}
	for key, text := range map[string]string{"tenant": query.Tenant, "holder": query.Holder, "cursor": cursor} {
		if text != "" {
			values.Set(key, text)
		}
	}
	return Call[adminapi.AuditPage](ctx, c, http.MethodGet, "/v1/audit?"+values.Encode(), nil)
}

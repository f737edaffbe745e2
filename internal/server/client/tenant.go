package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

func getTenantPath(name string) string { return "/v1/tenants/" + url.PathEscape(name) }

func encodePointQuery(point chain.Point) string {
	switch {
	case point.Txid != nil:
		return "?txid=" + strconv.FormatUint(uint64(*point.Txid), 10)
	case point.Time != nil:
		return "?timestamp=" + url.QueryEscape(point.Time.String())
	case point.Mark != "":
		return "?mark=" + url.QueryEscape(point.Mark)
	}
	return ""
}

// CreateTenant creates an empty database.
func (c *Client) CreateTenant(ctx context.Context, name string, options adminapi.CreateRequest) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodPut, getTenantPath(name), options)
}

// GetStatus returns the status of a tenant that is not deleted.
func (c *Client) GetStatus(ctx context.Context, name string) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodGet, getTenantPath(name), nil)
}

// GetStatusIncludingDeleted returns the status of a tenant, deleted or not.
func (c *Client) GetStatusIncludingDeleted(ctx context.Context, name string) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodGet, getTenantPath(name)+"?include_deleted=true", nil)
}

// UpdateSettings changes the settings of a tenant, deleted or not.
func (c *Client) UpdateSettings(ctx context.Context, name string, settings adminapi.TenantSettings) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodPatch, getTenantPath(name), settings)
}

// DeleteTenant deletes a tenant. Its backup stays restorable until retention ends.
func (c *Client) DeleteTenant(ctx context.Context, name string) (adminapi.DeleteResult, error) {
	return Call[adminapi.DeleteResult](ctx, c, http.MethodDelete, getTenantPath(name), nil)
}

// ListGenerations returns a tenant's generations, oldest first.
func (c *Client) ListGenerations(ctx context.Context, name string) ([]adminapi.Generation, error) {
	list, err := Call[adminapi.GenerationList](ctx, c, http.MethodGet, getTenantPath(name)+"/generations", nil)
	return list.Generations, err
}

// ResolvePoint returns the state that point selects.
func (c *Client) ResolvePoint(ctx context.Context, name string, point chain.Point) (adminapi.Receipt, error) {
	return Call[adminapi.Receipt](ctx, c, http.MethodGet, getTenantPath(name)+"/point"+encodePointQuery(point), nil)
}

// SyncTenant returns once all commits so far are published.
func (c *Client) SyncTenant(ctx context.Context, name string) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodPost, getTenantPath(name)+"/sync", nil)
}

// RestoreTenant restores a tenant in place.
func (c *Client) RestoreTenant(ctx context.Context, name string, point chain.Point) (adminapi.RestoreResult, error) {
	return c.RequestRestore(ctx, name, adminapi.RestoreRequest{Point: adminapi.NewPoint(point)})
}

// RequestRestore is RestoreTenant with every option.
func (c *Client) RequestRestore(ctx context.Context, name string, request adminapi.RestoreRequest) (adminapi.RestoreResult, error) {
	return Call[adminapi.RestoreResult](ctx, c, http.MethodPost, getTenantPath(name)+"/restore", request)
}

// SnapshotTenant returns once a new generation has its snapshot.
func (c *Client) SnapshotTenant(ctx context.Context, name string) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodPost, getTenantPath(name)+"/snapshot", nil)
}

// CompactTenant returns once everything published is compacted to the top level.
func (c *Client) CompactTenant(ctx context.Context, name string) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodPost, getTenantPath(name)+"/compact", nil)
}

// VerifyTenant checks every retained object and repairs the chain.
func (c *Client) VerifyTenant(ctx context.Context, name string) (adminapi.VerifyResult, error) {
	return Call[adminapi.VerifyResult](ctx, c, http.MethodPost, getTenantPath(name)+"/verify", nil)
}

// VerifySelection is VerifyTenant for what request selects.
func (c *Client) VerifySelection(ctx context.Context, name string, request adminapi.VerifyRequest) (adminapi.VerifyResult, error) {
	return Call[adminapi.VerifyResult](ctx, c, http.MethodPost, getTenantPath(name)+"/verify", request)
}

// MoveTenant makes node the owner of a tenant.
func (c *Client) MoveTenant(ctx context.Context, name, node string) (adminapi.TenantStatus, error) {
	return Call[adminapi.TenantStatus](ctx, c, http.MethodPost, getTenantPath(name)+"/move", adminapi.MoveRequest{Node: node})
}

// CreateToken issues a tenant token.
func (c *Client) CreateToken(ctx context.Context, name string, request adminapi.TokenRequest) (adminapi.Token, error) {
	return Call[adminapi.Token](ctx, c, http.MethodPost, getTenantPath(name)+"/tokens", request)
}

// RevokeTokens revokes one or all tokens of a tenant.
func (c *Client) RevokeTokens(ctx context.Context, name string, request adminapi.RevokeRequest) (adminapi.RevokeResult, error) {
	return Call[adminapi.RevokeResult](ctx, c, http.MethodPost, getTenantPath(name)+"/tokens/revoke", request)
}

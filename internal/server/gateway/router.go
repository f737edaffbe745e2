package gateway

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Router locates tenants and nodes.
type Router interface {
	// Route locates the newest tenant of name, deleted or not. It waits briefly during
	// a move or failover. With refresh it bypasses cached routes.
	Route(ctx context.Context, name string, refresh bool) (Route, error)
	// RouteByID locates the tenant id, even if a later tenant has its name. It reads the store.
	RouteByID(ctx context.Context, id chain.TenantID) (Route, error)
	// ListNodes returns every registered node. The result may come from a cache.
	ListNodes(ctx context.Context) ([]adminapi.Node, error)
}

// Route is the location of a tenant: Local if this node owns it, or else Owner.
type Route struct {
	Local Tenant
	Owner peer.Address
}

// Tenant is a tenant that this node owns. Any method may fail with
// failure.NotOwner before it has an effect; the Gateway then routes the request again.
type Tenant interface {
	ID() chain.TenantID
	IsDeleted() bool
	// AdmitRequest waits out a move or deletion, and returns nil if the tenant's name still refers to it.
	AdmitRequest(ctx context.Context) error
	// GetTokens returns the revocation state, without I/O. The caller does not modify it.
	GetTokens() manifest.Tokens
	GetStatus(ctx context.Context) (adminapi.TenantStatus, error)
	// GetCreator returns the owner token that made this fork, or the zero value.
	GetCreator() manifest.Creator
	// ReadCreatorTokens returns the current revocation state of the creator's tenant, whose name is tenantName.
	ReadCreatorTokens(ctx context.Context, tenantName string) (manifest.Tokens, error)
	// ReadRevocations is an auth.RevocationReader.
	ReadRevocations(ctx context.Context, id chain.TenantID, name string) (manifest.Tokens, error)
	// GetShare returns the tenant against whose limits this one counts.
	GetShare() manifest.Share
}

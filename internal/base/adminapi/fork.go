package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ForkRequest names a new tenant and the point of the source at which it starts.
type ForkRequest struct {
	Name string `json:"name"`
	Point
	// ExpiresIn, if not empty, is the duration after which the fork is deleted.
	ExpiresIn string `json:"expires_in,omitempty"`
}

// ForkResult is the status of a new fork. Token is an owner token for the
// fork, set only if an owner token made the request.
type ForkResult struct {
	TenantStatus
	Receipt Receipt `json:"receipt"`
	Token   string  `json:"token,omitempty"`
}

// ForkStatus is the part of a status or a listing entry that only a fork has.
type ForkStatus struct {
	ForkedFrom *ForkOrigin `json:"forked_from,omitempty"`
	ExpiresAt  *time.Time  `json:"expires_at,omitempty"`
	// Shared is set while the fork reads its source's objects, and stores only what it changes.
	Shared bool `json:"shared,omitempty"`
}

// ForkOrigin is the point at which a fork was made. Tenant is a tenant name.
type ForkOrigin struct {
	Tenant   string         `json:"tenant"`
	TenantID chain.TenantID `json:"tenant_id"`
	Txid     chain.Txid     `json:"txid"`
}

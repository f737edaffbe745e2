package adminapi

import "time"

// Access is the set of rights that a tenant token grants.
type Access string

// The access levels. Each includes the previous one.
const (
	AccessReadOnly  Access = "read_only"
	AccessReadWrite Access = "read_write"
	// AccessOwner may also read the status of the tenant, fork it and restore it.
	AccessOwner Access = "owner"
)

// TokenRequest asks for a tenant token. With neither expiry field the token does not expire.
type TokenRequest struct {
	Access    Access     `json:"access"`
	ExpiresAt *time.Time `json:"expires_at,omitempty"`
	// ExpiresIn is a duration in Go syntax.
	ExpiresIn string `json:"expires_in,omitempty"`
}

// Token is a new tenant token. ID identifies it in a RevokeRequest and in the audit log.
type Token struct {
	Token     string     `json:"token"`
	ID        string     `json:"id"`
	Access    Access     `json:"access"`
	ExpiresAt *time.Time `json:"expires_at"`
}

// RevokeRequest selects the tokens to revoke by exactly one of its fields.
type RevokeRequest struct {
	ID    string `json:"id,omitempty"`
	Token string `json:"token,omitempty"`
	All   bool   `json:"all,omitempty"`
}

// RevokeResult holds the id of the revoked token, or "all".
type RevokeResult struct {
	Revoked string `json:"revoked"`
}

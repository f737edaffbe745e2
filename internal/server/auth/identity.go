package auth

import (
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
)

// accessLevels is in increasing order of rights.
var accessLevels = []adminapi.Access{adminapi.AccessReadOnly, adminapi.AccessReadWrite, adminapi.AccessOwner}

// IsValidAccess reports whether a tenant token can grant access.
func IsValidAccess(access adminapi.Access) bool { return slices.Contains(accessLevels, access) }

// Grant is what a tenant token permits.
type Grant struct {
	// For adminapi.AccessAgent, Tenant is zero and TenantName is the prefix of the permitted names.
	Tenant     chain.TenantID
	TenantName string
	Access     adminapi.Access
	// Epoch is the tenant's manifest.Tokens.Epoch when the token was issued.
	Epoch     uint64
	ExpiresAt *time.Time
	// ShareName and ShareID, if not empty, are those of the tenant against whose request limits the token counts.
	// A token of an earlier release has no ShareID.
	ShareName string
	ShareID   chain.TenantID
	// Ancestors is empty if an administrator has issued the token.
	Ancestors []Ancestor
	// Holder is zero unless the token is a staff token, or was obtained through one.
	Holder Holder
}

// Identity is an authenticated caller: an administrator, or the holder of a tenant or agent token.
type Identity struct {
	// Admin is set for the admin token and for a staff token of any role, which are limited to no tenant. They have no TokenID.
	// It says nothing about what the caller may do: GetRole does.
	Admin   bool
	TokenID string
	Grant
	issuer clusterrecord.Issuer
}

// String names the caller in the audit log.
func (i Identity) String() string {
	switch {
	case i.IsStaff():
		return "staff:" + i.Holder.TokenID
	case i.Admin:
		return AdminActor
	}
	return "token:" + i.TokenID
}

// CheckAccess is the check of the entry node. It needs no tenant state, so its result
// does not reveal whether tenantName exists. An empty required admits only administrators.
// tenantName is empty on a route without one. An owner token passes with any name, which may be one of its forks.
func (i Identity) CheckAccess(tenantName string, required adminapi.Access) error {
	switch {
	case i.Admin:
		return nil
	case i.IsAgent() && required != adminapi.AccessAgent:
		return failure.Errorf(failure.Forbidden, "an agent token only creates and feeds tenants that follow a file")
	case i.IsAgent() && i.IsOfOtherTenant(tenantName):
		return i.NewOtherTenantError()
	case i.IsAgent():
		return nil
	case required == adminapi.AccessAgent:
		return failure.Errorf(failure.Forbidden, "this call requires the admin token or an agent token")
	case !IsValidAccess(required):
		return failure.Errorf(failure.Forbidden, "this call requires the admin token")
	case i.IsOfOtherTenant(tenantName) && i.Access != adminapi.AccessOwner:
		return i.NewOtherTenantError()
	case slices.Index(accessLevels, i.Access) < slices.Index(accessLevels, required):
		return failure.Errorf(failure.Forbidden, "this call requires %s access, but the token has %s access", required, i.Access)
	}
	return nil
}

// IsAgent reports whether the caller has an agent token.
func (i Identity) IsAgent() bool { return i.Access == adminapi.AccessAgent }

// IsOfOtherTenant reports whether the caller has a tenant token that does not carry tenantName.
func (i Identity) IsOfOtherTenant(tenantName string) bool {
	if i.IsAgent() {
		return tenantName != "" && !strings.HasPrefix(tenantName, i.TenantName)
	}
	return !i.Admin && tenantName != "" && i.TenantName != tenantName
}

// NewOtherTenantError refuses a name that is not the token's, whether or not a tenant has it.
func (i Identity) NewOtherTenantError() error {
	if i.IsAgent() {
		return failure.Errorf(failure.Forbidden, "the token is valid only for tenant names that start with %q", i.TenantName)
	}
	if i.Access == adminapi.AccessOwner {
		return failure.Errorf(failure.Forbidden, "the token is valid only for tenant %q and the forks that it made",
			i.TenantName)
	}
	return failure.Errorf(failure.Forbidden, "the token is valid only for tenant %q", i.TenantName)
}

// IsCreator reports whether the caller has the token that creator records.
func (i Identity) IsCreator(creator manifest.Creator) bool {
	return i.Access == adminapi.AccessOwner && creator.Tenant == i.Tenant && creator.TokenID == i.TokenID
}

// CheckTenant is the check of the owner: the token must belong to tenant and not be revoked.
func (i Identity) CheckTenant(tenant chain.TenantID, tokens manifest.Tokens) error {
	if i.Admin {
		return nil
	}
	if i.Tenant != tenant {
		return failure.Errorf(failure.Forbidden, "token %s belongs to an earlier tenant named %q", i.TokenID, i.TenantName)
	}
	if isRevoked(tokens, i.TokenID, i.Epoch) {
		return failure.Errorf(failure.Unauthorized, "token %s is revoked", i.TokenID)
	}
	return nil
}

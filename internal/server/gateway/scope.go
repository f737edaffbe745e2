package gateway

import (
	"cmp"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/server/auth"
)

// Scope is whose limits a call counts against. The administrator's calls, and those of staff and of read-only tokens, have scopes
// of their own, so that no token can lock the administrator out, and no reader the writers.
type Scope struct {
	// Name is that of a tenant, or "" for an administrator's call that addresses none.
	Name string
	// Tenant tells apart the tenants that have had name. It is zero in the scope of a token without a ShareID.
	Tenant              chain.TenantID
	IsToken, IsReadOnly bool
}

// SelectScope returns the scope of a call to tenantName. A token's requests count against
// its own share whatever they address, and so do those of the forks that it made.
func SelectScope(identity auth.Identity, tenantName string) Scope {
	if identity.IsStaff() {
		return Scope{Name: "staff:" + tenantName, IsReadOnly: identity.IsReadOnly()}
	}
	if identity.TokenID == "" {
		return Scope{Name: tenantName}
	}
	selected := Scope{
		Name: cmp.Or(identity.ShareName, identity.TenantName), Tenant: identity.ShareID,
		IsToken: true, IsReadOnly: identity.Access == adminapi.AccessReadOnly,
	}
	if identity.ShareName == "" {
		selected.Tenant = cmp.Or(identity.ShareID, identity.Tenant)
	}
	return selected
}

// getKey names the scope, whatever its access level.
func (s Scope) getKey() string {
	if s.IsToken {
		return s.Name + "/" + s.Tenant.String()
	}
	return s.Name
}

// GetOwner returns whose share of the node's memory and connections the scope uses.
func (s Scope) GetOwner() resource.Owner { return resource.SelectOwner(s.getKey(), s.IsReadOnly) }

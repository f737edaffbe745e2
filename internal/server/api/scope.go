package api

import (
	"cmp"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/server/auth"
)

// scope is whose limits a call counts against. The administrator's calls, and those of read-only tokens, have scopes
// of their own, so that no token can lock the administrator out, and no reader the writers.
type scope struct {
	// name is that of a tenant, or "" for an administrator's call that addresses none.
	name string
	// tenant tells apart the tenants that have had name. It is zero in the scope of a token without a ShareID.
	tenant              chain.TenantID
	isToken, isReadOnly bool
}

// selectScope returns the scope of a call to tenantName. A token's requests count against
// its own share whatever they address, and so do those of the forks that it made.
func selectScope(identity auth.Identity, tenantName string) scope {
	if identity.TokenID == "" {
		return scope{name: tenantName}
	}
	selected := scope{
		name: cmp.Or(identity.ShareName, identity.TenantName), tenant: identity.ShareID,
		isToken: true, isReadOnly: identity.Access == adminapi.AccessReadOnly,
	}
	if identity.ShareName == "" {
		selected.tenant = cmp.Or(identity.ShareID, identity.Tenant)
	}
	return selected
}

// getKey names the scope, whatever its access level.
func (s scope) getKey() string {
	if s.isToken {
		return s.name + "/" + s.tenant.String()
	}
	return s.name
}

// getOwner returns whose share of the node's memory and connections the scope uses.
func (s scope) getOwner() resource.Owner { return resource.SelectOwner(s.getKey(), s.isReadOnly) }

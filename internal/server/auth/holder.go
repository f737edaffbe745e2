package auth

import (
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

// AdminActor names the admin token and the cluster secret in the audit log.
const AdminActor = "admin"

// Holder is a staff token. Every token that is obtained through it carries it too,
// and so ends with it and is audited like it.
type Holder struct {
	TokenID string        `json:"jti"`
	Name    string        `json:"name"`
	Role    adminapi.Role `json:"role"`
}

// HasHolder reports whether the caller has a staff token, or a token that was obtained through one.
func (i Identity) HasHolder() bool { return i.Holder.TokenID != "" }

// IsStaff reports whether the caller has a staff token.
func (i Identity) IsStaff() bool { return i.Access == adminapi.AccessStaff }

// GetRole returns "" for a tenant or agent token.
func (i Identity) GetRole() adminapi.Role {
	switch {
	case i.IsStaff():
		return i.Holder.Role
	case i.Admin:
		return adminapi.RoleRoot
	}
	return ""
}

// CheckRole refuses a staff token whose role does not include required. CheckAccess checks the other tokens.
func (i Identity) CheckRole(required adminapi.Role) error {
	switch {
	case !i.IsStaff() || i.Holder.Role.Includes(required):
		return nil
	case !required.IsStaffRole():
		return failure.Errorf(failure.Forbidden, "this call requires the admin token, and no staff token has its rights")
	}
	return failure.Errorf(failure.Forbidden, "this call requires the role %s, but the token of %s has the role %s", required, i.Holder.Name, i.Holder.Role)
}

// IsReadOnly reports whether the caller's SQL may not write.
func (i Identity) IsReadOnly() bool {
	return i.Access == adminapi.AccessReadOnly || i.IsStaff() && !i.Holder.Role.Includes(adminapi.RoleAdmin)
}

// GetListedID returns the id that must be in the cluster's token list, or "" if the caller's token needs none.
func (i Identity) GetListedID() string {
	if i.IsAgent() {
		return i.TokenID
	}
	return i.Holder.TokenID
}

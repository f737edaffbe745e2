package adminapi

import "slices"

// Role is the set of rights that a staff token grants on every tenant.
type Role string

// The roles. Each includes the previous one.
const (
	// RoleViewer reads states, counts and reports, but no rows.
	RoleViewer Role = "viewer"
	// RoleSupport also reads rows, and makes the changes that can be undone.
	RoleSupport Role = "support"
	// RoleAdmin makes every call, except those that issue a staff or agent token.
	RoleAdmin Role = "admin"
	// RoleRoot is that of admin_token and cluster_secret. No staff token has it.
	RoleRoot Role = "root"
)

var roles = []Role{RoleViewer, RoleSupport, RoleAdmin, RoleRoot}

// IsStaffRole reports whether a staff token can have r.
func (r Role) IsStaffRole() bool { return r != RoleRoot && slices.Contains(roles, r) }

// Includes reports whether r has the rights of required. Only RoleRoot includes an unknown role.
func (r Role) Includes(required Role) bool {
	requiredIndex := slices.Index(roles, required)
	return r == RoleRoot || requiredIndex >= 0 && slices.Index(roles, r) >= requiredIndex
}

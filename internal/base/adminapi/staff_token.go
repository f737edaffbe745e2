package adminapi

import "time"

// AccessStaff is the Access of a staff token, whose rights are those of its Role.
const AccessStaff Access = "staff"

// StaffTokenRequest asks for a staff token. With neither expiry field the token expires after 90 days.
type StaffTokenRequest struct {
	Name      string     `json:"name"`
	Role      Role       `json:"role"`
	ExpiresAt *time.Time `json:"expires_at,omitempty"`
	ExpiresIn string     `json:"expires_in,omitempty"`
}

// StaffToken describes a staff token. Only the reply to its creation has Token.
type StaffToken struct {
	Token     string    `json:"token,omitempty"`
	ID        string    `json:"id"`
	Name      string    `json:"name"`
	Role      Role      `json:"role"`
	CreatedAt time.Time `json:"created_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

// StaffTokenList has staff tokens, oldest first.
type StaffTokenList struct {
	Tokens List[StaffToken] `json:"tokens"`
}

// StaffRevokeRequest selects the staff tokens to revoke by exactly one of its fields.
type StaffRevokeRequest struct {
	RevokeRequest
	// Name selects every token of one holder.
	Name string `json:"name,omitempty"`
}

// Caller describes the admin token or a staff token to its holder.
type Caller struct {
	Name      string     `json:"name"`
	Role      Role       `json:"role"`
	ExpiresAt *time.Time `json:"expires_at"`
}

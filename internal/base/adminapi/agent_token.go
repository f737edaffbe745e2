package adminapi

import "time"

// AccessAgent only creates and feeds followed tenants under a name prefix. It is no level of a tenant token.
const AccessAgent Access = "agent"

// AgentTokenRequest asks for a token with AccessAgent. Its expiry is as in a TokenRequest.
type AgentTokenRequest struct {
	// NamePrefix starts the name of each of the token's tenants. If it is empty, any name is allowed.
	NamePrefix string     `json:"name_prefix,omitempty"`
	ExpiresAt  *time.Time `json:"expires_at,omitempty"`
	ExpiresIn  string     `json:"expires_in,omitempty"`
}

// AgentToken describes a token with AccessAgent. It lacks the secret.
type AgentToken struct {
	ID         string     `json:"id"`
	NamePrefix string     `json:"name_prefix"`
	CreatedAt  time.Time  `json:"created_at"`
	ExpiresAt  *time.Time `json:"expires_at"`
}

// AgentTokenList has the agent tokens that are neither revoked nor expired, oldest first.
type AgentTokenList struct {
	Tokens List[AgentToken] `json:"tokens"`
}

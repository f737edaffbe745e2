package client

import (
	"context"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

const agentTokensPath = "/v1/agent-tokens"

// CreateAgentToken issues a token that creates and feeds followed tenants.
func (c *Client) CreateAgentToken(ctx context.Context, request adminapi.AgentTokenRequest) (adminapi.Token, error) {
	return Call[adminapi.Token](ctx, c, http.MethodPost, agentTokensPath, request)
}

// ListAgentTokens returns the valid agent tokens.
func (c *Client) ListAgentTokens(ctx context.Context) (adminapi.AgentTokenList, error) {
	return Call[adminapi.AgentTokenList](ctx, c, http.MethodGet, agentTokensPath, nil)
}

// RevokeAgentTokens returns once no node that reaches the store accepts the selected agent tokens.
func (c *Client) RevokeAgentTokens(ctx context.Context, request adminapi.RevokeRequest) (adminapi.RevokeResult, error) {
	return Call[adminapi.RevokeResult](ctx, c, http.MethodPost, agentTokensPath+"/revoke", request)
}

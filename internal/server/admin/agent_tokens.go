package admin

import (
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/tokenlist"
)

func describeAgentToken(listed tokenlist.Entry) adminapi.AgentToken {
	return adminapi.AgentToken{ID: listed.ID, NamePrefix: listed.NamePrefix, CreatedAt: listed.CreatedAt, ExpiresAt: listed.ExpiresAt}
}

func (h *Handler) serveCreateAgentToken(c *gateway.Call) error {
	var body adminapi.AgentTokenRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	if body.NamePrefix != "" && catalog.ValidateName(body.NamePrefix) != nil {
		return failure.Errorf(failure.InvalidRequest, "name_prefix is %.200q, expected the start of a tenant name", body.NamePrefix)
	}
	now := h.gateway.Clock.Now().AsTime()
	expiresAt, err := getExpiry(adminapi.TokenRequest{ExpiresAt: body.ExpiresAt, ExpiresIn: body.ExpiresIn}, now)
	if err != nil {
		return err
	}
	token, err := h.gateway.Authenticator.IssueToken(auth.Grant{TenantName: body.NamePrefix, Access: adminapi.AccessAgent, ExpiresAt: expiresAt})
	if err != nil {
		return err
	}
	listed := tokenlist.Entry{ID: token.ID, NamePrefix: body.NamePrefix, CreatedAt: now, ExpiresAt: token.ExpiresAt}
	return c.WriteResult(token, h.addListedToken(c, listed, describeAgentToken(listed)))
}

func (h *Handler) serveAgentTokenList(c *gateway.Call) error {
	tokens, err := h.readValidTokens(c.GetContext())
	var list adminapi.AgentTokenList
	for _, listed := range tokens {
		if !listed.IsStaff() {
			list.Tokens = append(list.Tokens, describeAgentToken(listed))
		}
	}
	return c.WriteResult(list, err)
}

func (h *Handler) serveRevokeAgentTokens(c *gateway.Call) error {
	var body adminapi.RevokeRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	target, err := h.identifyRevokedToken(body, chain.TenantID{})
	if err != nil {
		return err
	}
	return h.revokeListedTokens(c, false, target.TokenID, func(listed tokenlist.Entry) bool {
		return body.All && !listed.IsStaff() || listed.ID == target.TokenID
	})
}

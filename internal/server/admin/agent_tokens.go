package admin

import (
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/agenttoken"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func (h *Handler) readAgentTokens(ctx context.Context) ([]adminapi.AgentToken, error) {
	store, err := h.backend.OpenStore(ctx)
	if err != nil {
		return nil, err
	}
	return agenttoken.Read(ctx, store)
}

func (h *Handler) newAgentTokenCache() *agenttoken.Cache {
	return &agenttoken.Cache{ReadList: func(timeout time.Duration) ([]adminapi.AgentToken, error) {
		ctx, cancel := context.WithTimeout(h.gateway.Lifetime, timeout)
		defer cancel()
		return h.readAgentTokens(ctx)
	}}
}

func omitExpiredTokens(tokens []adminapi.AgentToken, now chain.Time) []adminapi.AgentToken {
	return slices.DeleteFunc(tokens, func(token adminapi.AgentToken) bool {
		return token.ExpiresAt != nil && !token.ExpiresAt.After(now.AsTime())
	})
}

func (h *Handler) updateAgentTokens(ctx context.Context, change func([]adminapi.AgentToken) ([]adminapi.AgentToken, error)) error {
	store, err := h.backend.OpenStore(ctx)
	if err != nil {
		return err
	}
	if !h.backend.IsUpgraded() {
		return failure.Errorf(failure.Conflict, "agent tokens exist only once every node is upgraded")
	}
	var refusal error
	err = agenttoken.Update(ctx, store, func(tokens []adminapi.AgentToken) ([]adminapi.AgentToken, error) {
		tokens, refusal = change(omitExpiredTokens(tokens, h.expiryClock.Now()))
		return tokens, refusal
	})
	if refusal != nil {
		return refusal
	}
	return action.MarkOutcomeUnknown(err)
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
	listed := adminapi.AgentToken{ID: token.ID, NamePrefix: body.NamePrefix, CreatedAt: now, ExpiresAt: token.ExpiresAt}
	err = h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"token": listed}, func() error {
		return h.updateAgentTokens(c.GetContext(), func(tokens []adminapi.AgentToken) ([]adminapi.AgentToken, error) {
			tokens = slices.DeleteFunc(tokens, func(other adminapi.AgentToken) bool { return other.ID == token.ID })
			if len(tokens) >= agenttoken.MaxTokenCount {
				return nil, failure.Errorf(failure.Conflict, "the cluster has %d agent tokens, which is the limit; revoke one", len(tokens))
			}
			return append(tokens, listed), nil
		})
	})
	return c.WriteResult(token, err)
}

func (h *Handler) serveAgentTokenList(c *gateway.Call) error {
	tokens, err := h.readAgentTokens(c.GetContext())
	return c.WriteResult(adminapi.AgentTokenList{Tokens: omitExpiredTokens(tokens, h.gateway.Clock.Now())}, err)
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
	err = h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"token_id": target.TokenID}, func() error {
		return h.updateAgentTokens(c.GetContext(), func(tokens []adminapi.AgentToken) ([]adminapi.AgentToken, error) {
			return slices.DeleteFunc(tokens, func(token adminapi.AgentToken) bool { return body.All || token.ID == target.TokenID }), nil
		})
	})
	if err == nil && !contextutil.Sleep(c.GetContext(), agenttoken.LeaseDuration) {
		err = failure.Errorf(failure.OutcomeUnknown, "the token is revoked, but a node may accept it for %s", agenttoken.LeaseDuration)
	}
	return c.WriteResult(adminapi.RevokeResult{Revoked: target.TokenID}, err)
}

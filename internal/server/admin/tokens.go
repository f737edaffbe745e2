package admin

import (
	"cmp"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveCreateToken(c *gateway.Call, tenant Tenant) error {
	var body adminapi.TokenRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	if !auth.IsValidAccess(body.Access) {
		return failure.Errorf(failure.InvalidRequest, "access is %.100q, expected read_only, read_write or owner", body.Access)
	}
	expiresAt, err := getExpiry(body, h.gateway.Clock.Now().AsTime())
	if err != nil {
		return err
	}
	// A token gives no access beyond its own expiry.
	if limit := c.Identity.ExpiresAt; limit != nil && (expiresAt == nil || expiresAt.After(*limit)) {
		expiresAt = limit
	}
	ancestors, err := c.Identity.BuildAncestors()
	if err != nil {
		return err
	}
	if err := c.ConfirmOwnership(tenant); err != nil {
		return err
	}
	token, err := h.gateway.Authenticator.IssueToken(auth.Grant{
		Tenant: tenant.ID(), TenantName: c.TenantName, Access: body.Access, Epoch: tenant.GetTokens().Epoch, ExpiresAt: expiresAt,
		ShareName: tenant.GetShare().Name, ShareID: tenant.GetShare().Tenant, Ancestors: ancestors, Holder: c.Identity.Holder,
	})
	if err != nil {
		return err
	}
	details := gateway.AuditDetails{"token_id": token.ID, "access": token.Access, "expires_at": token.ExpiresAt}
	return c.WriteResult(token, h.gateway.AuditLog.WriteRecord(c, gateway.OutcomeOK, details))
}

func getExpiry(request adminapi.TokenRequest, now time.Time) (*time.Time, error) {
	switch {
	case request.ExpiresAt != nil && request.ExpiresIn != "":
		return nil, failure.Errorf(failure.InvalidRequest, "expires_at and expires_in are mutually exclusive")
	case request.ExpiresAt != nil && !request.ExpiresAt.After(now):
		return nil, failure.Errorf(failure.InvalidRequest, "expires_at is %s, which is in the past", request.ExpiresAt.Format(time.RFC3339))
	case request.ExpiresAt != nil && request.ExpiresAt.UTC().Year() > 9999:
		return nil, failure.Errorf(failure.InvalidRequest, "expires_at is %s, which is after the year 9999 in UTC", request.ExpiresAt.Format(time.RFC3339))
	case request.ExpiresIn == "":
		return request.ExpiresAt, nil
	}
	lifetime, err := time.ParseDuration(request.ExpiresIn)
	if err != nil || lifetime < time.Second {
		return nil, failure.Errorf(failure.InvalidRequest, "expires_in is %.100q, expected a duration of at least 1s, such as 90m or 720h", request.ExpiresIn)
	}
	return new(now.Add(lifetime)), nil
}

func (h *Handler) serveRevokeTokens(c *gateway.Call, tenant Tenant) error {
	var body adminapi.RevokeRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	target, err := h.identifyRevokedToken(body, tenant.ID())
	if err != nil {
		return err
	}
	err = h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"token_id": target.TokenID}, func() error {
		return tenant.UpdateTokens(c.GetContext(), func(tokens *manifest.Tokens) error {
			if body.All {
				auth.RevokeAllTokens(tokens)
				return nil
			}
			return auth.RevokeToken(tokens, target.TokenID, target.ExpiresAt, h.expiryClock.Now())
		})
	})
	return c.WriteResult(adminapi.RevokeResult{Revoked: target.TokenID}, err)
}

// identifyRevokedToken takes the zero tenant for an agent or staff token.
func (h *Handler) identifyRevokedToken(request adminapi.RevokeRequest, tenant chain.TenantID) (auth.Identity, error) {
	switch request {
	case adminapi.RevokeRequest{}:
	case adminapi.RevokeRequest{All: true}:
		return auth.Identity{TokenID: "all"}, nil
	case adminapi.RevokeRequest{ID: request.ID}:
		return auth.Identity{TokenID: request.ID}, auth.ValidateTokenID(tenant, request.ID)
	case adminapi.RevokeRequest{Token: request.Token}:
		identity, err := h.gateway.Authenticator.ParseToken(request.Token)
		if err != nil || identity.Tenant != tenant {
			return auth.Identity{}, failure.Errorf(failure.InvalidRequest, `field "token" is not a token of %s`, auth.DescribeHolder(tenant))
		}
		identity.TokenID = cmp.Or(identity.TokenID, identity.GetListedID())
		return identity, nil
	}
	return auth.Identity{}, failure.Errorf(failure.InvalidRequest, `exactly one of the fields "id", "token" and "all" is required`)
}

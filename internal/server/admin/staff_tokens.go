package admin

import (
	"cmp"
	"regexp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/tokenlist"
)

const (
	defaultStaffLifetime = 90 * 24 * time.Hour
	maxStaffLifetime     = 366 * 24 * time.Hour
)

// holderPattern has no colon, so that no holder looks like an actor.
var holderPattern = regexp.MustCompile(`^[\pL\pN]([\pL\pM\pN .'@_+-]{0,98}[\pL\pM\pN.])?$`)

func (h *Handler) listStaffEndpoints() []gateway.Endpoint {
	return []gateway.Endpoint{
		{Pattern: "POST /v1/staff-tokens", Name: "create_staff_token", Role: root, Body: gateway.JSONBody, Serve: h.serveCreateStaffToken},
		{Pattern: "GET /v1/staff-tokens", Name: "list_staff_tokens", Role: admin, Serve: h.serveStaffTokenList},
		{Pattern: "POST /v1/staff-tokens/revoke", Name: "revoke_staff_tokens", Role: admin, Body: gateway.JSONBody, Serve: h.serveRevokeStaffTokens},
		{Pattern: "GET /v1/caller", Name: "get_caller", Role: viewer, Serve: serveCaller},
		{Pattern: "GET /v1/audit", Name: "read_audit_log", Role: viewer, Serve: h.serveAuditLog,
			Query: []string{"tenant", "holder", "from_time", "to_time", "cursor", "limit"}},
	}
}

func serveCaller(c *gateway.Call) error {
	caller := adminapi.Caller{Name: cmp.Or(c.Identity.Holder.Name, auth.AdminActor), Role: c.Identity.GetRole(), ExpiresAt: c.Identity.ExpiresAt}
	return c.WriteResult(caller, nil)
}

func describeStaffToken(listed tokenlist.Entry) adminapi.StaffToken {
	return adminapi.StaffToken{ID: listed.ID, Name: listed.Name, Role: listed.Role, CreatedAt: listed.CreatedAt, ExpiresAt: *cmp.Or(listed.ExpiresAt, &time.Time{})}
}

func (h *Handler) serveCreateStaffToken(c *gateway.Call) error {
	var body adminapi.StaffTokenRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	now := h.gateway.Clock.Now().AsTime()
	expiresAt, err := getExpiry(adminapi.TokenRequest{ExpiresAt: body.ExpiresAt, ExpiresIn: body.ExpiresIn}, now)
	expiresAt = cmp.Or(expiresAt, new(now.Add(defaultStaffLifetime)))
	switch {
	case !holderPattern.MatchString(body.Name):
		return failure.Errorf(failure.InvalidRequest, "name is %.200q, expected a person's name or email address of 1 to 100 characters", body.Name)
	case body.Name == auth.AdminActor:
		return failure.Errorf(failure.InvalidRequest, "name is %q, which the audit log uses for the admin token; expected a person's name", body.Name)
	case !body.Role.IsStaffRole():
		return failure.Errorf(failure.InvalidRequest, "role is %.100q, expected viewer, support or admin", body.Role)
	case err != nil:
		return err
	case expiresAt.Sub(now) > maxStaffLifetime:
		return failure.Errorf(failure.InvalidRequest, "the token would expire at %s, expected at most 366 days from now", expiresAt.Format(time.RFC3339))
	}
	token, err := h.gateway.Authenticator.IssueToken(auth.Grant{
		Access: adminapi.AccessStaff, ExpiresAt: expiresAt, Holder: auth.Holder{Name: body.Name, Role: body.Role},
	})
	if err != nil {
		return err
	}
	listed := tokenlist.Entry{ID: token.ID, Name: body.Name, Role: body.Role, CreatedAt: now, ExpiresAt: token.ExpiresAt}
	result := describeStaffToken(listed)
	err = h.addListedToken(c, listed, result)
	result.Token = token.Token
	return c.WriteResult(result, err)
}

func (h *Handler) serveStaffTokenList(c *gateway.Call) error {
	tokens, err := h.readValidTokens(c.GetContext())
	var list adminapi.StaffTokenList
	for _, listed := range tokens {
		if listed.IsStaff() {
			list.Tokens = append(list.Tokens, describeStaffToken(listed))
		}
	}
	return c.WriteResult(list, err)
}

func (h *Handler) serveRevokeStaffTokens(c *gateway.Call) error {
	var body adminapi.StaffRevokeRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	if (body.Name == "") == (body.RevokeRequest == adminapi.RevokeRequest{}) {
		return failure.Errorf(failure.InvalidRequest, `exactly one of the fields "name", "id", "token" and "all" is required`)
	}
	var target auth.Identity
	if body.Name == "" {
		var err error
		if target, err = h.identifyRevokedToken(body.RevokeRequest, chain.TenantID{}); err != nil {
			return err
		}
	} else if tokens, err := h.readValidTokens(c.GetContext()); err != nil {
		return err
	} else if !slices.ContainsFunc(tokens, func(listed tokenlist.Entry) bool { return listed.Name == body.Name }) {
		return failure.Errorf(failure.NotFound, "no valid staff token has the name %.200q, so nothing was revoked", body.Name)
	}
	return h.revokeListedTokens(c, true, cmp.Or(body.Name, target.TokenID), func(listed tokenlist.Entry) bool {
		return body.All && listed.IsStaff() || listed.ID == target.TokenID || body.Name != "" && listed.Name == body.Name
	})
}

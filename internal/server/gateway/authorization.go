package gateway

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/auth"
)

// ForkRule limits a route, for tenant tokens, to the forks that an owner token made.
type ForkRule int

const (
	// AnyTenant sets no limit.
	AnyTenant ForkRule = iota
	// CreatorOrForkToken admits the token that made the fork, and the fork's own tokens.
	CreatorOrForkToken
	// CreatorOnly is for calls that reach beyond the fork's content, or beyond a token's revocation.
	CreatorOnly
)

// admitToTenant is the gate through which every request reaches a tenant.
func (c *Call) admitToTenant(tenant Tenant) error {
	// An open transaction may finish during a pause, so SQL waits only where it opens a session.
	if c.Endpoint.isSQL() && c.authorizeTenant(tenant) == nil {
		return nil
	}
	if c.isAddressedByID() {
		// This confirms the ownership. AdmitRequest would refuse a tenant that has lost its name.
		status, err := tenant.GetStatus(c.GetContext())
		c.resolvedName = status.Name
		return err
	}
	if err := tenant.AdmitRequest(c.GetContext()); err != nil {
		return err
	}
	// A fenced owner may not know that the tenant was undeleted, or that its name was reused.
	if tenant.IsDeleted() || (!c.Identity.Admin && !c.Identity.IsAgent() && c.Identity.Tenant != tenant.ID()) {
		if err := c.ConfirmOwnership(tenant); err != nil {
			return err
		}
	}
	return c.authorizeTenant(tenant)
}

func (c *Call) authorizeTenant(tenant Tenant) error {
	if !c.Identity.Admin && !c.Identity.IsAgent() {
		if err := checkToken(c.GetContext(), c.Identity, c.TenantName, tenant); err != nil {
			return err
		}
		if err := c.checkForkRule(tenant); err != nil {
			return err
		}
		if err := c.Identity.CheckAncestors(c.GetContext(), tenant.ReadRevocations); err != nil {
			return err
		}
	}
	if mayUseDeleted := c.Endpoint.AllowsDeleted && c.Identity.Admin; tenant.IsDeleted() && !mayUseDeleted {
		return NewDeletedError(c.TenantName)
	}
	return nil
}

// checkToken admits a token that is not revoked, and that belongs to tenant or has made it.
func checkToken(ctx context.Context, identity auth.Identity, tenantName string, tenant Tenant) error {
	if !identity.IsOfOtherTenant(tenantName) {
		return identity.CheckTenant(tenant.ID(), tenant.GetTokens())
	}
	if !identity.IsCreator(tenant.GetCreator()) {
		return identity.NewOtherTenantError()
	}
	tokens, err := tenant.ReadCreatorTokens(ctx, identity.TenantName)
	if failure.CodeOf(err) == failure.PointExpired {
		return identity.NewOtherTenantError()
	} else if err != nil {
		return err
	}
	return identity.CheckTenant(identity.Tenant, tokens)
}

func (c *Call) checkForkRule(tenant Tenant) error {
	rule := c.Endpoint.ForkRule
	if rule == AnyTenant {
		return nil
	}
	creator := tenant.GetCreator()
	if c.Identity.IsCreator(creator) || (rule == CreatorOrForkToken && creator != manifest.Creator{}) {
		return nil
	}
	return failure.Errorf(failure.Forbidden,
		"this call requires the admin token or, on a fork, the owner token that made it")
}

// HideUnknownName gives an owner token the same answer for an unused name as for another customer's tenant.
func (c *Call) HideUnknownName(err error) error {
	isUnknown := failure.CodeOf(err) == failure.TenantNotFound && !errors.Is(err, errDeleted)
	if isUnknown && c.Identity.IsOfOtherTenant(c.TenantName) {
		return c.Identity.NewOtherTenantError()
	}
	return err
}

// ConfirmOwnership fails on a fenced owner, whose token revocations may be outdated.
// A call needs it unless it reads or changes tenant in another way.
func (c *Call) ConfirmOwnership(tenant Tenant) error {
	_, err := tenant.GetStatus(c.GetContext())
	return err
}

var errDeleted = errors.New("is deleted; an administrator can restore or fork it until retention ends")

// NewDeletedError returns the refusal of a call to the deleted tenant name.
func NewDeletedError(name string) error {
	return failure.Errorf(failure.TenantNotFound, "tenant %q %w", name, errDeleted)
}

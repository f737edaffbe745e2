package api

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/auth"
)

// forkRule limits a route, for tenant tokens, to the forks that an owner token made.
type forkRule int

const (
	anyTenant forkRule = iota
	// creatorOrForkToken admits the token that made the fork, and the fork's own tokens.
	creatorOrForkToken
	// creatorOnly is for calls that reach beyond the fork's content, or beyond a token's revocation.
	creatorOnly
)

// admitToTenant is the gate through which every request reaches a tenant.
func (c *call) admitToTenant(tenant Tenant) error {
	// An open transaction may finish during a pause, so SQL waits only where it opens a session.
	if c.endpoint.body == hranaBody && c.authorizeTenant(tenant) == nil {
		return nil
	}
	if c.isAddressedByID() {
		return c.confirmOwnership(tenant) // AdmitRequest would refuse a tenant that has lost its name.
	}
	if err := tenant.AdmitRequest(c.getContext()); err != nil {
		return err
	}
	// A fenced owner may not know that the tenant was undeleted, or that its name was reused.
	if tenant.Deleted() || (!c.identity.Admin && c.identity.Tenant != tenant.ID()) {
		if err := c.confirmOwnership(tenant); err != nil {
			return err
		}
	}
	return c.authorizeTenant(tenant)
}

func (c *call) authorizeTenant(tenant Tenant) error {
	if !c.identity.Admin {
		if err := checkToken(c.getContext(), c.identity, c.tenantName, tenant); err != nil {
			return err
		}
		if err := c.checkForkRule(tenant); err != nil {
			return err
		}
		if err := c.identity.CheckAncestors(c.getContext(), tenant.ReadRevocations); err != nil {
			return err
		}
	}
	if mayUseDeleted := c.endpoint.allowsDeleted && c.identity.Admin; tenant.Deleted() && !mayUseDeleted {
		return newDeletedError(c.tenantName)
	}
	return nil
}

// checkToken admits a token that is not revoked, and that belongs to tenant or has made it.
func checkToken(ctx context.Context, identity auth.Identity, tenantName string, tenant Tenant) error {
	if !identity.IsOfOtherTenant(tenantName) {
		return identity.CheckTenant(tenant.ID(), tenant.Tokens())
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

func (c *call) checkForkRule(tenant Tenant) error {
	rule := c.endpoint.forkRule
	if rule == anyTenant {
		return nil
	}
	creator := tenant.GetCreator()
	if c.identity.IsCreator(creator) || (rule == creatorOrForkToken && creator != manifest.Creator{}) {
		return nil
	}
	return failure.Errorf(failure.Forbidden,
		"this call requires the admin token or, on a fork, the owner token that made it")
}

// hideUnknownName gives an owner token the same answer for an unused name as for another customer's tenant.
func (c *call) hideUnknownName(err error) error {
	isUnknown := failure.CodeOf(err) == failure.TenantNotFound && !errors.Is(err, errDeleted)
	if isUnknown && c.identity.IsOfOtherTenant(c.tenantName) {
		return c.identity.NewOtherTenantError()
	}
	return err
}

// confirmOwnership fails on a fenced owner, whose token revocations may be outdated.
// A call needs it unless it reads or changes tenant in another way.
func (c *call) confirmOwnership(tenant Tenant) error {
	_, err := tenant.Status(c.getContext())
	return err
}

var errDeleted = errors.New("is deleted; an administrator can restore or fork it until retention ends")

func newDeletedError(name string) error {
	return failure.Errorf(failure.TenantNotFound, "tenant %q %w", name, errDeleted)
}

package sqlapi

import (
	"context"
	"net/http"

	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// serveSQL builds the Target of every SQL transport.
func (h *Handler) serveSQL(c *gateway.Call, tenant Tenant, serve func(context.Context, hrana.Target) error) (err error) {
	if c.OnlyAuthorizes {
		return h.answerAuthorization(c, tenant)
	}
	readOnly := c.Identity.IsReadOnly()
	if err := h.gateway.Limits.CheckRate(tenant.GetShare().Tenant, readOnly); err != nil && !h.gateway.Limits.AdmitTransactionEnd(c) {
		return err
	}
	ctx, err := applyQueryTimeout(c.GetContext(), c)
	if err != nil {
		return err
	}
	defer func() {
		if !gateway.IsMisrouted(err) { // The owner counts such a request.
			tenant.CountRequest()
		}
	}()
	target := hrana.Target{
		Memory:     &c.Memory,
		Decoding:   &c.Decoding,
		Owner:      c.GetOwner(),
		Tenant:     tenant.ID(),
		TenantName: c.TenantName,
		Ownership:  tenant.GetOwnership(),
		ReadOnly:   readOnly,
		OpenSession: func(ctx context.Context) (*engine.Session, error) {
			session, err := tenant.OpenSession(ctx, readOnly)
			if err == nil {
				session.SetClientID(c.Identity.TokenID)
			}
			return session, err
		},
	}
	if h.isAudited(c) {
		target.AdmitStatements = func(statements []string) error { return h.auditStatements(c, tenant, statements) }
	}
	if c.PointText != nil {
		if err := h.bindPoint(c, tenant, &target); err != nil {
			return err
		}
		return serve(ctx, target)
	}
	return h.sequential.runRequest(ctx, tenant.ID(), c.IsSequential, func(ctx context.Context) error {
		return serve(ctx, target)
	})
}

// answerAuthorization serves AuthorizeAtOwner, after admitToTenant.
func (h *Handler) answerAuthorization(c *gateway.Call, tenant Tenant) error {
	if err := c.ConfirmOwnership(tenant); err != nil {
		return err
	}
	if c.PointText != nil {
		point, err := parsePathPoint(*c.PointText)
		if err == nil {
			err = h.auditPastAccess(c, tenant, point)
		}
		if err != nil {
			return err
		}
	}
	c.Writer.WriteHeader(http.StatusOK)
	return nil
}

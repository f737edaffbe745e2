package api

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// newSQLEndpoint returns the route that follows /db/NAME/ with path.
func (h *Handler) newSQLEndpoint(path, name string, format hrana.Format) endpoint {
	serve := func(c *call, tenant Tenant) error {
		return h.serveSQL(c, tenant, func(ctx context.Context, target hrana.Target) error {
			c.hasReachedSQLServer, target.Delivery = true, h.beginDelivery(c)
			return h.sqlServer.ServeBody(ctx, &c.writer, c.body, format, target)
		})
	}
	return endpoint{
		pattern: "POST /db/{name}/" + path, name: name, access: adminapi.AccessReadOnly, body: hranaBody,
		sqlFormat: &format, serve: h.routeToOwner(serve),
	}
}

// serveSQL builds the Target of every SQL transport.
func (h *Handler) serveSQL(c *call, tenant Tenant, serve func(context.Context, hrana.Target) error) error {
	if c.onlyAuthorizes {
		return h.answerAuthorization(c, tenant)
	}
	readOnly := c.identity.Access == adminapi.AccessReadOnly
	if err := h.limits.checkRate(tenant.GetShare().Tenant, readOnly); err != nil {
		return err
	}
	ctx, err := c.applyQueryTimeout(c.getContext())
	if err != nil {
		return err
	}
	target := hrana.Target{
		Memory:     &c.memory,
		Decoding:   &c.decoding,
		Owner:      c.getOwner(),
		Tenant:     tenant.ID(),
		TenantName: c.tenantName,
		Ownership:  tenant.GetOwnership(),
		ReadOnly:   readOnly,
		OpenSession: func(ctx context.Context) (*engine.Session, error) {
			session, err := tenant.OpenSession(ctx, readOnly)
			if err == nil {
				session.SetClientID(c.identity.TokenID)
			}
			return session, err
		},
	}
	if c.pointText != nil {
		if err := h.bindPoint(c, tenant, &target); err != nil {
			return err
		}
		return serve(ctx, target)
	}
	return h.sequential.runRequest(ctx, tenant.ID(), c.isSequential, func(ctx context.Context) error {
		return serve(ctx, target)
	})
}

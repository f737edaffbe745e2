package api

import (
	"context"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

type hranaMethod func(context.Context, http.ResponseWriter, []byte, hrana.Target) error

func (h *Handler) servePipeline(c *call, tenant Tenant) error {
	return h.serveSQL(c, tenant, h.sqlServer.ServePipeline)
}

func (h *Handler) serveCursor(c *call, tenant Tenant) error {
	return h.serveSQL(c, tenant, h.sqlServer.ServeCursor)
}

func (h *Handler) serveSQL(c *call, tenant Tenant, serve hranaMethod) error {
	if err := h.limits.checkRate(tenant.GetShare().Tenant); err != nil {
		return err
	}
	readOnly := c.identity.Access == adminapi.AccessReadOnly
	ctx, err := c.applyQueryTimeout(c.getContext())
	if err != nil {
		return err
	}
	return serve(ctx, &c.writer, c.body, hrana.Target{
		Memory:      &c.memory,
		Decoding:    &c.decoding,
		Owner:       c.getOwner(),
		Tenant:      tenant.ID(),
		ReadOnly:    readOnly,
		OpenSession: func(ctx context.Context) (*engine.Session, error) { return tenant.OpenSession(ctx, readOnly) },
	})
}

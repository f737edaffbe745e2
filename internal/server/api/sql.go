package api

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func (h *Handler) servePipeline(c *call, tenant Tenant) error {
	return h.serveSQL(c, tenant, h.sqlServer.ServePipeline)
}

func (h *Handler) serveCursor(c *call, tenant Tenant) error {
	return h.serveSQL(c, tenant, h.sqlServer.ServeCursor)
}

func (h *Handler) serveSQL(c *call, tenant Tenant, serve func(http.ResponseWriter, *http.Request, hrana.Target) error) error {
	if err := h.limits.checkRate(tenant.ID()); err != nil {
		return err
	}
	readOnly := c.identity.Access == adminapi.AccessReadOnly
	ctx, err := c.applyQueryTimeout(c.getContext())
	if err != nil {
		return err
	}
	request := *c.request.WithContext(ctx)
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(c.body)), int64(len(c.body))
	return serve(&c.writer, &request, hrana.Target{
		Tenant:      tenant.ID(),
		ReadOnly:    readOnly,
		OpenSession: func(ctx context.Context) (*engine.Session, error) { return tenant.OpenSession(ctx, readOnly) },
	})
}

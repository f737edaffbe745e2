package api

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const defaultPageSize = 4096

func (h *Handler) serveCreate(c *call) error {
	if limit := h.options.Config.MaxImportBytes; c.isImport() && c.request.ContentLength > limit {
		return newTooLargeError(limit)
	}
	if !c.fromPeer {
		nodeURL, err := h.backend.PlaceTenant(c.getContext())
		if err != nil {
			return err
		}
		if nodeURL != "" {
			if err := h.forwardCall(c, nodeURL); !errors.Is(err, client.ErrNotSent) {
				return err
			}
		}
	}
	if c.isImport() {
		return h.importTenant(c)
	}
	return h.createTenant(c)
}

func (h *Handler) createTenant(c *call) error {
	options := adminapi.CreateRequest{PageSize: defaultPageSize}
	if err := c.decodeBody(&options); err != nil {
		return err
	}
	if err := engine.ValidateFileOptions(options.PageSize, options.AutoVacuum); err != nil {
		return err
	}
	return h.runOperation(c, nil, func(ctx context.Context) (any, error) {
		tenant, err := h.backend.Create(ctx, c.tenantName, options)
		if err != nil {
			return nil, err
		}
		return h.getStatusAfterChange(ctx, c.tenantName, tenant)
	})
}

func (h *Handler) importTenant(c *call) error {
	database := &bodyReader{call: c, limit: h.options.Config.MaxImportBytes, ended: make(chan struct{})}
	work := func(ctx context.Context) (any, error) {
		tenant, err := h.backend.Import(ctx, c.tenantName, database)
		if err != nil {
			return nil, err
		}
		return h.getStatusAfterChange(ctx, c.tenantName, tenant)
	}
	if !c.prefersAsync() {
		return h.runOperation(c, nil, work)
	}
	started, err := h.startOperation(c, nil, work)
	if err != nil {
		return err
	}
	// The body is readable only until this handler returns.
	select {
	case <-database.ended:
	case <-started.done:
	}
	return c.writeAccepted(started)
}

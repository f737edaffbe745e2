package admin

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const defaultPageSize = 4096

func (h *Handler) serveCreate(c *gateway.Call) error {
	if limit := h.gateway.Config.MaxImportBytes; c.IsImport() && c.Request.ContentLength > limit {
		return gateway.NewTooLargeError(limit)
	}
	if c.Query.Has("dry_run") && !c.IsImport() {
		return failure.Errorf(failure.InvalidRequest, "dry_run applies to an import, which has the Content-Type %s or %s",
			adminapi.SQLiteMediaType, adminapi.DumpMediaType)
	}
	if index := slices.IndexFunc(adminapi.SettingNames, c.Query.Has); index >= 0 && !c.IsImport() {
		return failure.Errorf(failure.InvalidRequest, "%s is a query parameter of an import; give it in the JSON body", adminapi.SettingNames[index])
	}
	if c.FromPeer {
		return h.createLocally(c)
	}
	c.MayTryOtherNode = func(target peer.Address) bool {
		return !c.IsBodyConsumed() && h.detector.HasOwnFault(c.GetContext(), target.Node)
	}
	return h.runOnPlacedNode(c.GetContext(), !c.IsImport(), func(target peer.Address) (err error) {
		if target.Node == h.gateway.Config.NodeID {
			err = h.createLocally(c)
		} else {
			err = h.gateway.ForwardCall(c, target)
		}
		if gateway.IsMisrouted(err) && c.IsBodyConsumed() {
			return failure.Errorf(failure.Unavailable, "node %s refused the import, which had no effect: %s", target.Node, err.Error())
		}
		return err
	})
}

func (h *Handler) createLocally(c *gateway.Call) error {
	// The backend refuses too, but inside an operation that is too late for another node to be tried.
	if h.backend.IsDraining() {
		return failure.Errorf(failure.NotOwner, "node %s is draining", h.gateway.Config.NodeID)
	}
	if c.IsImport() {
		return h.importTenant(c)
	}
	return h.createTenant(c)
}

func (h *Handler) createTenant(c *gateway.Call) error {
	options := adminapi.CreateRequest{PageSize: defaultPageSize}
	if err := c.DecodeBody(&options); err != nil {
		return err
	}
	if err := cmp.Or(engine.ValidateFileOptions(options.PageSize, options.AutoVacuum), options.Validate()); err != nil {
		return err
	}
	return h.operations.Run(c, func(ctx context.Context) (any, error) {
		var tenant Tenant
		details := gateway.AuditDetails{"request": options}
		err := h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
			if tenant, err = h.backend.Create(ctx, c.TenantName, options); err == nil {
				details["tenant_id"] = tenant.ID()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		return h.getStatusAfterChange(ctx, c.TenantName, tenant)
	})
}

package api

import (
	"cmp"
	"context"
	"io"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	defaultPageSize = 4096
	// maxPlacementCount is the number of nodes that are asked to take a new tenant.
	maxPlacementCount = 4
)

func (h *Handler) serveCreate(c *call) error {
	if limit := h.options.Config.MaxImportBytes; c.isImport() && c.request.ContentLength > limit {
		return newTooLargeError(limit)
	}
	if c.query.Has("dry_run") && !c.isImport() {
		return failure.Errorf(failure.InvalidRequest, "dry_run applies to an import, which has the Content-Type %s or %s",
			adminapi.SQLiteMediaType, adminapi.DumpMediaType)
	}
	if c.fromPeer {
		return h.createLocally(c)
	}
	c.mayTryOtherNode = func(target peer.Address) bool {
		return !c.isBodyConsumed.Load() && h.options.Membership.HasOwnFault(c.getContext(), target.Node)
	}
	return h.runOnPlacedNode(c.getContext(), !c.isImport(), func(target peer.Address) (err error) {
		if target.Node == h.options.Config.NodeID {
			err = h.createLocally(c)
		} else {
			err = h.forwardCall(c, target)
		}
		if isMisrouted(err) && c.isBodyConsumed.Load() {
			return failure.Errorf(failure.Unavailable, "node %s refused the import, which had no effect: %s", target.Node, err.Error())
		}
		return err
	})
}

// runOnPlacedNode calls create with the node that should own a new tenant. A node may stop or begin
// to drain after it was chosen, so another is tried for as long as the error proves that nothing happened.
// Placement does not know the tenant's size, so a call that isRepeatable also goes on after a lack of space,
// and after a refusal by a node that turns out to have a fault.
func (h *Handler) runOnPlacedNode(ctx context.Context, isRepeatable bool, create func(peer.Address) error) error {
	var excluded []string
	var refusal error
	for {
		target, err := h.backend.PlaceTenant(ctx, excluded)
		if err != nil {
			return cmp.Or(refusal, err)
		}
		err = create(target)
		if code := failure.CodeOf(err); isRepeatable && (code == failure.BacklogFull ||
			code == failure.Unavailable && !isMisrouted(err) && h.options.Membership.HasOwnFault(ctx, target.Node)) {
			refusal = err
		} else if !isMisrouted(err) {
			return err
		}
		if excluded = append(excluded, target.Node); len(excluded) == maxPlacementCount {
			return cmp.Or[error](refusal, failure.Errorf(failure.Unavailable,
				"nodes %q refused the tenant; the request had no effect: %s", excluded, err.Error()))
		}
	}
}

func (h *Handler) createLocally(c *call) error {
	// The backend refuses too, but inside an operation that is too late for another node to be tried.
	if h.backend.IsDraining() {
		return failure.Errorf(failure.NotOwner, "node %s is draining", h.options.Config.NodeID)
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
	return h.runOperation(c, func(ctx context.Context) (any, error) {
		var tenant Tenant
		details := auditDetails{"request": options}
		err := h.auditLog.runAudited(c, details, func() (err error) {
			if tenant, err = h.backend.Create(ctx, c.tenantName, options); err == nil {
				details["tenant_id"] = tenant.ID()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		return h.getStatusAfterChange(ctx, c.tenantName, tenant)
	})
}

func (h *Handler) importTenant(c *call) error {
	isDryRun, err := c.getBoolParameter("dry_run")
	if err != nil {
		return err
	}
	overrides, err := adminapi.ParseImportOverrides(c.query.Get("allow"))
	if err != nil {
		return err
	}
	input := &bodyReader{call: c, limit: h.options.Config.MaxImportBytes, ended: make(chan struct{})}
	options := adminapi.ImportOptions{Format: c.getImportFormat(), DryRun: isDryRun, Overrides: overrides}
	work := func(ctx context.Context) (any, error) {
		if isDryRun {
			_, report, err := h.backend.Import(ctx, c.tenantName, input, options)
			return report, err
		}
		return h.runImport(ctx, c, input, options)
	}
	if !c.prefersAsync() {
		return h.runOperation(c, work)
	}
	started, err := h.startOperation(c, work)
	if err != nil {
		return err
	}
	// The body is readable only until this handler returns.
	select {
	case <-input.ended:
	case <-started.done:
	}
	return c.writeAccepted(started.getState())
}

func (h *Handler) runImport(
	ctx context.Context, c *call, input io.Reader, options adminapi.ImportOptions,
) (result adminapi.ImportResult, err error) {
	var tenant Tenant
	details := auditDetails{"format": options.Format}
	err = h.auditLog.runAudited(c, details, func() (err error) {
		if tenant, result.Report, err = h.backend.Import(ctx, c.tenantName, input, options); err == nil {
			details["tenant_id"], details["changes"] = tenant.ID(), result.Report.Changes
		}
		return err
	})
	if err == nil {
		result.TenantStatus, err = h.getStatusAfterChange(ctx, c.tenantName, tenant)
	}
	return result, err
}

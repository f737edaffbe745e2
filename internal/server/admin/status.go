package admin

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// getStatusAfterChange returns the status from whichever node now owns the tenant.
// Its error is failure.OutcomeUnknown, so that the caller does not repeat the change.
func (h *Handler) getStatusAfterChange(ctx context.Context, name string, tenant Tenant) (adminapi.TenantStatus, error) {
	if status, err := tenant.GetStatus(ctx); err == nil {
		return status, nil
	}
	status, err := h.fetchStatusAfterChange(ctx, name)
	if err == nil && status.ID != tenant.ID() {
		return adminapi.TenantStatus{}, failure.Errorf(failure.OutcomeUnknown, "the call succeeded, but the name %q now refers to another tenant", name)
	}
	return status, err
}

func (h *Handler) fetchStatusAfterChange(ctx context.Context, name string) (status adminapi.TenantStatus, err error) {
	err = h.gateway.RetryRoute(ctx, name, func(route gateway.Route) (err error) {
		if route.Local == nil {
			status, err = h.gateway.NewPeerClient(route.Owner).GetStatusIncludingDeleted(ctx, name)
			return err
		}
		if !gateway.IsTenantID(name) { // AdmitRequest would refuse a tenant that has lost its name.
			if err := route.Local.AdmitRequest(ctx); err != nil {
				return err
			}
		}
		status, err = route.Local.GetStatus(ctx)
		return err
	})
	if err != nil {
		return status, failure.Errorf(failure.OutcomeUnknown, "the call succeeded, but the status of tenant %q is unknown: %s", name, err.Error())
	}
	return status, nil
}

func serveStatus(c *gateway.Call, tenant Tenant) error {
	includeDeleted, err := c.GetBoolParameter("include_deleted")
	if err != nil {
		return err
	}
	if tenant.IsDeleted() && !includeDeleted {
		return gateway.NewDeletedError(c.TenantName)
	}
	return c.WriteResult(tenant.GetStatus(c.GetContext()))
}

func serveGenerations(c *gateway.Call, tenant Tenant) error {
	generations, err := tenant.Generations(c.GetContext())
	return c.WriteResult(adminapi.GenerationList{Generations: generations}, err)
}

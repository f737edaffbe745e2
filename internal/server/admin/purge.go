package admin

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// PurgeBackend purges tenants. Any node does, since a tenant that is dormant or already purged has no owner.
type PurgeBackend interface {
	// FindPurgeableTenant is purge.Service.FindTenant.
	FindPurgeableTenant(ctx context.Context, name string, id chain.TenantID) (*manifest.Manifest, error)
	// PurgeTenant is purge.Service.PurgeTenant.
	PurgeTenant(ctx context.Context, planned *manifest.Manifest, request adminapi.PurgeRequest) (adminapi.PurgeResult, error)
}

func (h *Handler) servePurge(c *gateway.Call) error {
	var request adminapi.PurgeRequest
	if err := c.DecodeBody(&request); err != nil {
		return err
	}
	id, _ := gateway.ParseTenantID(c.TenantName)
	if gateway.IsTenantID(c.TenantName) && id == (chain.TenantID{}) {
		return failure.Errorf(failure.TenantNotFound, "no tenant has the id %s", id)
	}
	planned, err := h.backend.FindPurgeableTenant(c.GetContext(), c.TenantName, id)
	if err != nil {
		return err
	}
	if err := c.CheckExpectedID(planned.Tenant); err != nil {
		return err
	}
	c.SetResolvedName(planned.Name)
	if request.IsDryRun {
		return c.WriteResult(h.backend.PurgeTenant(c.GetContext(), planned, request))
	}
	if request.Confirm != planned.Name && request.Confirm != c.TenantName {
		return failure.Errorf(failure.InvalidRequest,
			`this call erases every backup of the tenant for good; send {"dry_run": true} to see its forks and marks, or {"confirm": %q}`, planned.Name)
	}
	return h.operations.Run(c, func(ctx context.Context) (any, error) {
		details := gateway.AuditDetails{"tenant_id": planned.Tenant}
		err := h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
			details["result"], err = h.backend.PurgeTenant(ctx, planned, request)
			return err
		})
		return details["result"], err
	})
}

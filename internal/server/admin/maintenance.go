package admin

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// newJobHandler returns a handler that runs job and answers with the tenant's status.
func (h *Handler) newJobHandler(job func(Tenant, context.Context) error) tenantHandler {
	return func(c *gateway.Call, tenant Tenant) error {
		return h.operations.Run(c, func(ctx context.Context) (any, error) {
			if err := job(tenant, ctx); err != nil {
				return nil, err
			}
			return h.getStatusAfterChange(ctx, c.TenantName, tenant)
		})
	}
}

func (h *Handler) serveVerify(c *gateway.Call, tenant Tenant) error {
	var body adminapi.VerifyRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	if body.FromTxid != nil && body.ToTxid != nil && *body.FromTxid > *body.ToTxid {
		return failure.Errorf(failure.InvalidRequest, "from_txid is %d, expected at most to_txid %d", *body.FromTxid, *body.ToTxid)
	}
	// With a manifest, the call changes which commits the tenant's history has.
	hasManifest := len(body.Manifest) > 0
	if hasManifest {
		if err := h.gateway.CheckRole(c, admin); err != nil {
			return fmt.Errorf("verify with a manifest: %w", err)
		}
	}
	return h.operations.Run(c, func(ctx context.Context) (_ any, err error) {
		var result adminapi.VerifyResult
		verify := func() (err error) {
			result, err = tenant.Verify(ctx, body)
			return err
		}
		if hasManifest {
			err = h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"tenant_id": tenant.ID(), "manifest_bytes": len(body.Manifest)}, verify)
		} else {
			err = verify()
		}
		for index := range result.Damaged {
			damaged := &result.Damaged[index]
			damaged.Key, damaged.Message = h.gateway.ConvertKey(damaged.Key, damaged.Message)
		}
		return result, err
	})
}

package admin

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// MarkCalls is the part of a Tenant that concerns its marks. Only an administrator may delete an administrator's mark.
type MarkCalls interface {
	// CreateMark keeps point restorable for lifetime, or without a limit if that is zero.
	CreateMark(ctx context.Context, name string, point chain.Point, lifetime time.Duration, isAdmin, isDryRun bool) (adminapi.Mark, error)
	ListMarks(ctx context.Context) (adminapi.MarkList, error)
	DeleteMark(ctx context.Context, name string, isAdmin, isDryRun bool) (adminapi.Mark, error)
}

func (h *Handler) serveCreateMark(c *gateway.Call, tenant Tenant) error {
	var body adminapi.MarkRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	point, pointErr := body.ToChain()
	lifetime, err := adminapi.ParseLifetime(body.ExpiresIn)
	if err = errors.Join(adminapi.ValidateMarkName(body.Name), pointErr, err); err != nil {
		return err
	}
	if lifetime != 0 {
		body.ExpiresIn = lifetime.String() // The client's text has no bound on its length.
	}
	var mark adminapi.Mark
	ctx, details := c.GetContext(), gateway.AuditDetails{"request": body}
	createMark := func() (err error) {
		if mark, err = tenant.CreateMark(ctx, body.Name, point, lifetime, c.Identity.Admin, body.DryRun); err == nil {
			details["receipt"] = mark.Receipt
		}
		return h.explainPointError(ctx, c, point, err)
	}
	if body.DryRun {
		err = createMark()
	} else {
		err = h.gateway.AuditLog.RunAudited(c, details, createMark)
	}
	return c.WriteResult(mark, err)
}

func serveMarkList(c *gateway.Call, tenant Tenant) error {
	return c.WriteResult(tenant.ListMarks(c.GetContext()))
}

func (h *Handler) serveDeleteMark(c *gateway.Call, tenant Tenant) error {
	name := c.Request.PathValue("mark")
	isDryRun, err := c.GetBoolParameter("dry_run")
	if err = errors.Join(adminapi.ValidateMarkName(name), err); err != nil {
		return err
	}
	if isDryRun {
		return c.WriteResult(tenant.DeleteMark(c.GetContext(), name, c.Identity.Admin, true))
	}
	var mark adminapi.Mark
	details := gateway.AuditDetails{"mark": name}
	err = h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
		if mark, err = tenant.DeleteMark(c.GetContext(), name, c.Identity.Admin, false); err == nil {
			details["receipt"] = mark.Receipt
		}
		return err
	})
	return c.WriteResult(mark, err)
}

package admin

import (
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveAuditLog(c *gateway.Call) error {
	query := adminapi.AuditQuery{Tenant: c.Query.Get("tenant"), Holder: c.Query.Get("holder")}
	limit, err := c.GetLimitParameter()
	if err == nil {
		query.FromTime, query.ToTime, err = parsePeriod(c)
	}
	if err != nil {
		return err
	}
	page, err := h.gateway.AuditLog.ReadPage(c.GetContext(), query, c.Query.Get("cursor"), limit)
	if err == nil && !c.Query.Has("cursor") {
		h.gateway.AuditLog.RecordUploads(c.GetContext())
	}
	return c.WriteResult(page, err)
}

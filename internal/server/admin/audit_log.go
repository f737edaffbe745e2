package admin

import (
	"cmp"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveAuditLog(c *gateway.Call) error {
	query := adminapi.AuditQuery{Tenant: c.Query.Get("tenant"), Holder: c.Query.Get("holder")}
	limit, err := c.GetLimitParameter()
	for name, target := range map[string]**time.Time{"from_time": &query.FromTime, "to_time": &query.ToTime} {
		if c.Query.Has(name) {
			*target = new(time.Time)
			if (*target).UnmarshalText([]byte(c.Query.Get(name))) != nil {
				err = cmp.Or(err, c.NewParameterError(name, gateway.ExpectedTime+", with a plus sign encoded as %2B"))
			}
		}
	}
	if err != nil {
		return err
	}
	return c.WriteResult(h.gateway.AuditLog.ReadPage(c.GetContext(), query, c.Query.Get("cursor"), limit))
}

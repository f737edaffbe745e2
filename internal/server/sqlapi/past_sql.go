package sqlapi

import (
	"context"
	"crypto/sha256"
	"strconv"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func parsePathPoint(text string) (chain.Point, error) {
	if txid, err := strconv.ParseUint(text, 10, 64); err == nil {
		return chain.AtTxid(chain.Txid(txid)), nil
	}
	if name, isMark := strings.CutPrefix(text, adminapi.MarkPrefix); isMark {
		return chain.Point{Mark: name}, adminapi.ValidateMarkName(name)
	}
	// RFC 3339 also allows lower case, and a space before the time.
	instant, err := time.Parse(time.RFC3339Nano, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return chain.Point{}, failure.Errorf(failure.InvalidRequest,
			"the point after @ is %.100q, expected mark:NAME, a txid or %s", text, gateway.ExpectedTime)
	}
	return adminapi.Point{Timestamp: &instant}.ToChain()
}

// bindPoint makes target, the live database of tenant, refer to the point in the call's path.
func (h *Handler) bindPoint(c *gateway.Call, tenant Tenant, target *hrana.Target) error {
	point, err := parsePathPoint(*c.PointText)
	if err != nil {
		return err
	}
	// The point has an id of its own, so that its streams cannot be resumed on another database.
	pointID := sha256.Sum256(append(target.Tenant[:], point.String()...))
	target.ReadOnly, target.Tenant, target.Ownership = true, chain.TenantID(pointID[:]), nil
	target.OpenSession = func(ctx context.Context) (*engine.Session, error) { return tenant.OpenPastSession(ctx, point) }
	target.AdmitToSession = func() error { return h.auditPastAccess(c, tenant, point) }
	return nil
}

// auditPastAccess does not record every request, because drivers send one for each statement.
func (h *Handler) auditPastAccess(c *gateway.Call, tenant Tenant, point chain.Point) error {
	if h.isAudited(c) {
		return nil // The record of each statement names the point.
	}
	return h.readAuditor.RecordRead(c, gateway.AuditDetails{"tenant_id": tenant.ID(), "point": point.String()})
}

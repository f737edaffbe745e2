package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// DiffReader is the part of a Tenant that compares points.
type DiffReader interface {
	// ReadDiff calls deliver once with a page, whose memory stays reserved until that returns.
	ReadDiff(ctx context.Context, query adminapi.DiffQuery, deliver func(adminapi.DiffPage) error) error
}

var diffParameters = []string{
	"txid", "from_txid", "from_time", "from_mark", "to_txid", "to_time", "to_mark", "table", "format", "limit", "cursor", "expected_id",
}

func (h *Handler) serveDiff(c *gateway.Call, tenant Tenant) error {
	query, err := parseDiffQuery(c)
	if err != nil {
		return err
	}
	err = tenant.ReadDiff(c.GetContext(), query, func(page adminapi.DiffPage) error {
		details := gateway.AuditDetails{"tenant_id": tenant.ID(), "from_txid": page.From.Txid, "to_txid": page.To.Txid}
		if query.Table != "" {
			details["table"] = fmt.Sprintf("%.200s", query.Table)
		}
		if err := h.readAuditor.RecordRead(c, details); err != nil {
			return err
		}
		return c.WriteJSON(http.StatusOK, page)
	})
	return h.explainPointError(c.GetContext(), c, query.From, err)
}

func parseDiffQuery(c *gateway.Call) (query adminapi.DiffQuery, err error) {
	query = adminapi.DiffQuery{Table: c.Query.Get("table"), IsSQL: c.Query.Get("format") == "sql", Cursor: c.Query.Get("cursor")}
	switch {
	case c.Query.Has("table") && query.Table == "":
		return query, c.NewParameterError("table", "the name of a table")
	case c.Query.Has("format") && !slices.Contains([]string{"json", "sql"}, c.Query.Get("format")):
		return query, c.NewParameterError("format", "json or sql")
	}
	if query.Limit, err = c.GetLimitParameterUpTo(adminapi.MaxDiffLimit); err != nil {
		return query, err
	}
	if query.From, err = c.GetNamedPointParameter("from_txid", "from_time", "from_mark"); err != nil {
		return query, err
	}
	if query.To, err = c.GetNamedPointParameter("to_txid", "to_time", "to_mark"); err != nil {
		return query, err
	}
	commit, err := c.GetPointParameter()
	switch {
	case err != nil:
	case commit.Txid == nil && query.From == (chain.Point{}):
		err = failure.Errorf(failure.InvalidRequest, "a diff needs from_txid, from_time or from_mark, or txid for one commit")
	case commit.Txid == nil:
	case query.From != (chain.Point{}) || query.To != (chain.Point{}):
		err = failure.Errorf(failure.InvalidRequest, "txid selects both points, so it excludes the parameters that start with from_ or to_")
	case *commit.Txid == 0:
		err = c.NewParameterError("txid", "a commit from txid 1")
	default:
		query.From, query.To = chain.AtTxid(*commit.Txid-1), commit
	}
	return query, err
}

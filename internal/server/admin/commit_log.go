package admin

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// CommitLog is the part of Tenant that lists commits.
type CommitLog interface {
	// SearchCommits returns the first page of query.
	SearchCommits(ctx context.Context, query restore.CommitQuery) (adminapi.CommitList, error)
}

var commitLogParameters = []string{
	"from_txid", "to_txid", "from_time", "to_time", "table", "schema_changed", "min_rows", "skip_uncounted",
	"cursor", "limit", "expected_id",
}

func serveCommitLog(c *gateway.Call, tenant Tenant) error {
	query, err := parseCommitQuery(c)
	if err != nil {
		return err
	}
	// The history of a fork's source may name tables that the fork's owner has never seen.
	query.IncludesSources = c.Identity.Admin
	return c.WriteResult(tenant.SearchCommits(c.GetContext(), query))
}

func parseCommitQuery(c *gateway.Call) (query restore.CommitQuery, err error) {
	query.ToTxid, query.ToTime, query.Filter.Table = math.MaxInt64, math.MaxInt64, c.Query.Get("table")
	var cursor chain.Txid
	limit, limitErr := c.GetLimitParameterUpTo(adminapi.MaxCommitLimit)
	isSchemaChanged, schemaErr := c.GetBoolParameter("schema_changed")
	skipsUncounted, skipErr := c.GetBoolParameter("skip_uncounted")
	query.Limit, query.Filter.SkipsUncounted = limit, skipsUncounted
	if err := cmp.Or(limitErr, schemaErr, skipErr,
		parseCountParameter(c, "from_txid", &query.FromTxid), parseCountParameter(c, "to_txid", &query.ToTxid),
		parseTimeParameter(c, "from_time", &query.FromTime), parseTimeParameter(c, "to_time", &query.ToTime),
		parseCountParameter(c, "min_rows", &query.Filter.MinRows)); err != nil {
		return query, err
	}
	switch {
	case parseCountParameter(c, "cursor", &cursor) != nil:
		return query, c.NewParameterError("cursor", "the next_cursor of the previous page")
	case c.Query.Has("table") && query.Filter.Table == "":
		return query, c.NewParameterError("table", "the name of a table")
	case query.FromTxid > query.ToTxid:
		return query, failure.Errorf(failure.InvalidRequest, "from_txid is %d, expected at most to_txid %d", query.FromTxid, query.ToTxid)
	case c.Query.Has("from_time") && query.FromTime > query.ToTime:
		return query, failure.Errorf(failure.InvalidRequest, "from_time is %s, expected at most to_time %s", query.FromTime, query.ToTime)
	case c.Query.Has("schema_changed"):
		query.Filter.IsSchemaChanged = &isSchemaChanged
	}
	query.FromTxid = max(query.FromTxid, cursor)
	return query, nil
}

// parseCountParameter leaves value as it is if the parameter is absent.
func parseCountParameter[Count ~uint64](c *gateway.Call, name string, value *Count) error {
	if !c.Query.Has(name) {
		return nil
	}
	count, err := strconv.ParseUint(c.Query.Get(name), 10, 63)
	if *value = Count(count); err != nil {
		return c.NewParameterError(name, "a non-negative integer below 2^63")
	}
	return nil
}

// parseTimeParameter leaves value as it is if the parameter is absent.
func parseTimeParameter(c *gateway.Call, name string, value *chain.Time) error {
	if !c.Query.Has(name) {
		return nil
	}
	instant, err := time.Parse(time.RFC3339Nano, c.Query.Get(name))
	if *value = chain.TimeOf(instant); err != nil {
		return c.NewParameterError(name, gateway.ExpectedTime+", with a plus sign encoded as %2B")
	}
	return nil
}

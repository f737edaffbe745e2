package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

// ListCommits returns the page of the commit log that follows cursor, which is empty for the first.
func (c *Client) ListCommits(ctx context.Context, name string, query adminapi.CommitQuery, cursor string, limit int) (adminapi.CommitList, error) {
	values := url.Values{"limit": {strconv.Itoa(limit)}}
	for key, txid := range map[string]*chain.Txid{"from_txid": query.FromTxid, "to_txid": query.ToTxid} {
		if txid != nil {
			values.Set(key, fmt.Sprint(*txid))
		}
	}
	for key, instant := range map[string]*time.Time{"from_time": query.FromTime, "to_time": query.ToTime} {
		if instant != nil {
			values.Set(key, instant.UTC().Format(time.RFC3339Nano))
		}
	}
	for key, text := range map[string]string{"table": query.Table, "cursor": cursor} {
		if text != "" {
			values.Set(key, text)
		}
	}
	if query.SchemaChanged != nil {
		values.Set("schema_changed", strconv.FormatBool(*query.SchemaChanged))
	}
	if query.MinRows > 0 {
		values.Set("min_rows", strconv.FormatUint(query.MinRows, 10))
	}
	if query.SkipUncounted {
		values.Set("skip_uncounted", "true")
	}
	return Call[adminapi.CommitList](ctx, c, http.MethodGet, getTenantPath(name)+"/commits?"+values.Encode(), nil)
}

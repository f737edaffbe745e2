package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
)

// diffRetryTimeout outlasts a failover, after which a cursor continues on the new owner.
const diffRetryTimeout = time.Minute

// ReadDiffPage returns the page of a diff that query.Cursor selects.
func (c *Client) ReadDiffPage(ctx context.Context, name string, query adminapi.DiffQuery) (adminapi.DiffPage, error) {
	parameters := url.Values{}
	for prefix, point := range map[string]chain.Point{"from_": query.From, "to_": query.To} {
		switch {
		case point.Txid != nil:
			parameters.Set(prefix+"txid", strconv.FormatUint(uint64(*point.Txid), 10))
		case point.Time != nil:
			parameters.Set(prefix+"time", point.Time.String())
		case point.Mark != "":
			parameters.Set(prefix+"mark", point.Mark)
		}
	}
	if query.Table != "" {
		parameters.Set("table", query.Table)
	}
	if query.IsSQL {
		parameters.Set("format", "sql")
	}
	if query.Cursor != "" {
		parameters.Set("cursor", query.Cursor)
	}
	if query.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(query.Limit))
	}
	return Call[adminapi.DiffPage](ctx, c, http.MethodGet, getTenantPath(name)+"/diff?"+parameters.Encode(), nil)
}

// ReadDiffPages yields the pages of a diff, and ends after an error. It reads the next page while the caller handles one.
func (c *Client) ReadDiffPages(ctx context.Context, name string, query adminapi.DiffQuery) iter.Seq2[adminapi.DiffPage, error] {
	return func(yield func(adminapi.DiffPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		page, err := c.ReadDiffPage(ctx, name, query)
		for err == nil && page.NextCursor != "" {
			nextQuery := query
			nextQuery.Cursor = page.NextCursor
			waitForNext := parallel.Start(func() (adminapi.DiffPage, error) { return c.retryDiffPage(ctx, name, nextQuery) })
			if !yield(page, nil) {
				return
			}
			page, err = waitForNext()
		}
		yield(page, err)
	}
}

func (c *Client) retryDiffPage(ctx context.Context, name string, query adminapi.DiffQuery) (adminapi.DiffPage, error) {
	return backoff.Retry(ctx, func() (adminapi.DiffPage, error) {
		page, err := c.ReadDiffPage(ctx, name, query)
		if code := failure.CodeOf(err); err != nil && code != failure.Unavailable && code != failure.RateLimited {
			err = backoff.Permanent(err)
		}
		return page, err
	}, backoff.WithMaxElapsedTime(diffRetryTimeout))
}

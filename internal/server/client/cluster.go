package client

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// ListTenants returns the tenants of every page.
func (c *Client) ListTenants(ctx context.Context, includeDeleted bool) ([]adminapi.TenantEntry, error) {
	return c.FindTenants(ctx, "", includeDeleted)
}

// FindTenants is ListTenants for the names that start with prefix.
func (c *Client) FindTenants(ctx context.Context, prefix string, includeDeleted bool) ([]adminapi.TenantEntry, error) {
	return c.findStoredTenants(ctx, prefix, url.Values{"include_deleted": {strconv.FormatBool(includeDeleted)}})
}

// FindEveryLiveTenant is FindTenants with a result that a stale listing of the store cannot shorten.
func (c *Client) FindEveryLiveTenant(ctx context.Context, prefix string) ([]adminapi.TenantEntry, error) {
	if list, err := c.QueryTenants(ctx, adminapi.TenantQuery{Prefix: prefix, Sort: "name"}, 0); err != nil || len(list.MissingNodes) == 0 {
		return list.Tenants, err
	}
	return c.findStoredTenants(ctx, prefix, url.Values{"fresh": {"true"}})
}

func (c *Client) findStoredTenants(ctx context.Context, prefix string, query url.Values) ([]adminapi.TenantEntry, error) {
	query.Set("limit", "1000")
	if prefix != "" {
		query.Set("prefix", prefix)
		query.Set("limit", "100") // The node reads this many manifests for a page, however few names match.
	}
	return c.readTenantPages(ctx, "/v1/tenants", query)
}

// maxQueryLimit is the largest page of an adminapi.TenantQuery.
const maxQueryLimit = 10_000

// QueryTenants returns the first maxCount live tenants that match query, or all of them if maxCount is zero.
func (c *Client) QueryTenants(ctx context.Context, query adminapi.TenantQuery, maxCount int) (list adminapi.TenantList, _ error) {
	maxCount = cmp.Or(maxCount, math.MaxInt)
	values := url.Values{
		"search": {query.Search}, "prefix": {query.Prefix}, "node": {query.Node}, "state": {query.State}, "sort": {query.Sort},
	}
	for {
		values.Set("cursor", list.NextCursor)
		values.Set("limit", strconv.Itoa(min(maxQueryLimit, maxCount-len(list.Tenants))))
		page, err := Call[adminapi.TenantList](ctx, c, http.MethodGet, "/v1/tenants?"+values.Encode(), nil)
		list.Tenants, list.NextCursor = append(list.Tenants, page.Tenants...), page.NextCursor
		list.MissingNodes = slices.Compact(slices.Sorted(slices.Values(append(list.MissingNodes, page.MissingNodes...))))
		if err != nil || list.NextCursor == "" || len(list.Tenants) >= maxCount {
			return list, err
		}
	}
}

func (c *Client) readTenantPages(ctx context.Context, path string, query url.Values) ([]adminapi.TenantEntry, error) {
	var tenants []adminapi.TenantEntry
	for cursor := ""; ; {
		query.Set("cursor", cursor)
		page, err := Call[adminapi.TenantList](ctx, c, http.MethodGet, path+"?"+query.Encode(), nil)
		tenants, cursor = append(tenants, page.Tenants...), page.NextCursor
		if err != nil || cursor == "" {
			return tenants, err
		}
	}
}

// ListNodes returns the nodes of every page.
func (c *Client) ListNodes(ctx context.Context) ([]adminapi.Node, error) {
	var nodes []adminapi.Node
	for cursor := ""; ; {
		page, err := Call[adminapi.NodeList](ctx, c, http.MethodGet, "/v1/nodes?limit=1000&cursor="+url.QueryEscape(cursor), nil)
		nodes, cursor = append(nodes, page.Nodes...), page.NextCursor
		if err != nil || cursor == "" {
			return nodes, err
		}
	}
}

// GetPositions returns the positions of the tenants of the client's node.
func (c *Client) GetPositions(ctx context.Context) ([]adminapi.TenantPosition, error) {
	list, err := Call[adminapi.PositionList](ctx, c, http.MethodGet, "/v1/positions", nil)
	return list.Tenants, err
}

// GetFleet returns the summary of all nodes.
func (c *Client) GetFleet(ctx context.Context) (adminapi.Fleet, error) {
	return Call[adminapi.Fleet](ctx, c, http.MethodGet, "/v1/fleet", nil)
}

// GetHealth returns the health of the client's node.
func (c *Client) GetHealth(ctx context.Context) (adminapi.Health, error) {
	return Call[adminapi.Health](ctx, c, http.MethodGet, "/healthz", nil)
}

// DrainNode moves every tenant off node.
func (c *Client) DrainNode(ctx context.Context, node string) (adminapi.DrainResult, error) {
	return Call[adminapi.DrainResult](ctx, c, http.MethodPost, "/v1/nodes/"+url.PathEscape(node)+"/drain", nil)
}

// RemoveNode declares the machine of an unreachable node gone for good.
func (c *Client) RemoveNode(ctx context.Context, node string) (adminapi.RemoveNodeResult, error) {
	path := "/v1/nodes/" + url.PathEscape(node) + "/remove"
	return Call[adminapi.RemoveNodeResult](ctx, c, http.MethodPost, path, adminapi.RemoveNodeRequest{Confirm: node})
}

// AcceptLoss recovers the log of node from fewer than two copies.
func (c *Client) AcceptLoss(ctx context.Context, node string, request adminapi.AcceptLossRequest) (adminapi.AcceptLossResult, error) {
	return Call[adminapi.AcceptLossResult](ctx, c, http.MethodPost, "/v1/nodes/"+url.PathEscape(node)+"/accept-loss", request)
}

package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	defaultRouteTimeout = 5 * time.Second
	minRouteRetryDelay  = 20 * time.Millisecond
	maxRouteRetryDelay  = 400 * time.Millisecond
)

// tenantHandler serves a call on the tenant's owner, after authorisation.
type tenantHandler func(*Call, Tenant) error

// RouteToOwner returns a handler that runs serve if this node owns the tenant, and forwards the call otherwise.
// The local tenants of g.Router must implement T.
func RouteToOwner[T Tenant](g *Gateway, serve func(*Call, T) error) func(*Call) error {
	serveTenant := func(c *Call, tenant Tenant) error { return serve(c, tenant.(T)) }
	return func(c *Call) error { return g.routeCall(c, serveTenant) }
}

func (g *Gateway) routeCall(c *Call, serve tenantHandler) error {
	attempt := func(route Route) error {
		if route.Local == nil {
			return g.ForwardCall(c, route.Owner)
		}
		return g.serveLocally(c, route.Local, serve)
	}
	if !c.FromPeer {
		return g.RetryRoute(c.GetContext(), c.TenantName, attempt)
	}
	// Only the entry node retries. This node refreshes once, because it may be about to become the owner.
	err := g.tryRoute(c.GetContext(), c.TenantName, false, attempt)
	if IsMisrouted(err) {
		err = g.tryRoute(c.GetContext(), c.TenantName, true, attempt)
	}
	return err
}

// stateDependentCodes are those of the refusals that a fenced owner could derive from an outdated tenant.
var stateDependentCodes = []failure.Code{failure.InvalidRequest, failure.Conflict, failure.Forbidden, failure.TenantNotFound}

func (g *Gateway) serveLocally(c *Call, tenant Tenant, serve tenantHandler) error {
	if err := c.admitToTenant(tenant); err != nil {
		return err
	}
	if c.TenantID = tenant.ID(); c.Endpoint.isSQL() {
		return serve(c, tenant)
	}
	// Apart from past SQL, a token's calls are audited unless they only read or continue an agent's session.
	isSessionCall := c.Identity.IsAgent() && c.Request.Method == http.MethodPost
	if c.Request.Method != http.MethodGet && c.Request.Method != http.MethodHead && !isSessionCall {
		if err := g.Limits.CheckAuditRate(c); err != nil {
			return err
		}
	}
	err := c.CheckExpectedID(tenant.ID())
	if err == nil {
		err = serve(c, tenant)
	}
	if err != nil && c.Writer.StatusCode == 0 && slices.Contains(stateDependentCodes, failure.CodeOf(err)) {
		return cmp.Or(c.ConfirmOwnership(tenant), err)
	}
	return err
}

// CheckExpectedID refuses a call whose optional expected_id is not the id of the tenant that has the name now.
func (c *Call) CheckExpectedID(id chain.TenantID) error {
	if expected := c.Query.Get("expected_id"); c.Query.Has("expected_id") && expected != id.String() {
		return failure.Errorf(failure.Conflict, "the name %q belongs to another tenant: its id is %s, expected %.100q",
			c.TenantName, id, expected)
	}
	return nil
}

// IsMisrouted reports whether err proves that a request did not reach the owner.
func IsMisrouted(err error) bool {
	return failure.CodeOf(err) == failure.NotOwner || errors.Is(err, delivery.ErrNotSent)
}

// RetryRoute calls attempt with the tenant's route, and with refreshed routes for as long as it is misrouted.
func (g *Gateway) RetryRoute(ctx context.Context, name string, attempt func(Route) error) error {
	deadline := time.Now().Add(g.RouteTimeout)
	err := g.tryRoute(ctx, name, false, attempt)
	if !IsMisrouted(err) {
		return err
	}
	delays := &backoff.ExponentialBackOff{
		InitialInterval: minRouteRetryDelay, MaxInterval: maxRouteRetryDelay, Multiplier: backoff.DefaultMultiplier,
	}
	// Only the last attempt's error says whether the request had an effect, and Retry may replace it with that of ctx.
	_, _ = backoff.Retry(ctx, func() (struct{}, error) {
		if err = g.tryRoute(ctx, name, true, attempt); !IsMisrouted(err) {
			return struct{}{}, nil
		}
		return struct{}{}, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(max(time.Until(deadline), minRouteRetryDelay)))
	if IsMisrouted(err) {
		return failure.Errorf(failure.Unavailable, "tenant %q has no reachable owner; the request had no effect: %s", name, err.Error())
	}
	return err
}

func (g *Gateway) tryRoute(ctx context.Context, name string, refresh bool, attempt func(Route) error) error {
	route, err := g.findRoute(ctx, name, refresh)
	if err != nil {
		return err
	}
	return attempt(route)
}

// ParseTenantID parses the form id:ID of a tenant's name. No name contains a colon.
func ParseTenantID(name string) (id chain.TenantID, isID bool) {
	text, isID := strings.CutPrefix(name, "id:")
	return id, isID && id.UnmarshalText([]byte(text)) == nil
}

func (c *Call) isAddressedByID() bool {
	return c.Endpoint.AllowsID && c.Identity.Admin && IsTenantID(c.TenantName)
}

// IsTenantID reports whether name has the form id:ID.
func IsTenantID(name string) bool {
	_, isID := ParseTenantID(name)
	return isID
}

// findRoute looks up a second time if the first lookup fails early: the backend shares
// a lookup among concurrent requests, and this one may have joined just before its timeout.
func (g *Gateway) findRoute(ctx context.Context, name string, refresh bool) (Route, error) {
	if id, isID := ParseTenantID(name); isID {
		return g.Router.RouteByID(ctx, id)
	}
	deadline := time.Now().Add(g.RouteTimeout)
	route, err := g.Router.Route(ctx, name, refresh)
	if failure.CodeOf(err) != failure.Unavailable || !time.Now().Before(deadline) {
		return route, err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if route, secondError := g.Router.Route(ctx, name, true); secondError == nil {
		return route, nil
	}
	return Route{}, err
}

// RouteToNode runs serve if this node has the given id, and forwards the call otherwise.
func (g *Gateway) RouteToNode(c *Call, id string, serve func() error) error {
	if id == g.Config.NodeID {
		return serve()
	}
	node, err := g.FindNode(c.GetContext(), id)
	if err == nil {
		err = g.ForwardCall(c, GetAddress(node))
	}
	if failure.CodeOf(err) == failure.NotOwner {
		return failure.Errorf(failure.Unavailable, "another node answers at %s, the URL of node %q", node.URL, id)
	}
	return err
}

// GetAddress returns the address at which node answers its peers.
func GetAddress(node adminapi.Node) peer.Address { return peer.Address{Node: node.ID, URL: node.URL} }

// FindNode returns the registered node with the given id.
func (g *Gateway) FindNode(ctx context.Context, id string) (adminapi.Node, error) {
	nodes, err := g.Router.ListNodes(ctx)
	if err != nil {
		return adminapi.Node{}, err
	}
	for _, node := range nodes {
		if node.ID == id {
			return node, nil
		}
	}
	return adminapi.Node{}, failure.Errorf(failure.NotFound, "node %.100q is not registered", id)
}

package api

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
	// defaultRouteTimeout bounds the search for an owner that accepts a request.
	defaultRouteTimeout = 5 * time.Second
	minRouteRetryDelay  = 20 * time.Millisecond
	maxRouteRetryDelay  = 400 * time.Millisecond
)

// tenantHandler serves a call on the tenant's owner, after authorisation.
type tenantHandler func(*call, Tenant) error

// routeToOwner returns a handler that runs serve if this node owns the tenant, and forwards the call otherwise.
func (h *Handler) routeToOwner(serve tenantHandler) func(*call) error {
	return func(c *call) error {
		attempt := func(route Route) error {
			if route.Local == nil {
				return h.forwardCall(c, route.Owner)
			}
			return h.serveLocally(c, route.Local, serve)
		}
		if !c.fromPeer {
			return h.retryRoute(c.getContext(), c.tenantName, attempt)
		}
		// Only the entry node retries. This node refreshes once, because it may be about to become the owner.
		err := h.tryRoute(c.getContext(), c.tenantName, false, attempt)
		if isMisrouted(err) {
			err = h.tryRoute(c.getContext(), c.tenantName, true, attempt)
		}
		return err
	}
}

// stateDependentCodes are those of the refusals that a fenced owner could derive from an outdated tenant.
var stateDependentCodes = []failure.Code{failure.InvalidRequest, failure.Conflict, failure.Forbidden, failure.TenantNotFound}

func (h *Handler) serveLocally(c *call, tenant Tenant, serve tenantHandler) error {
	if err := c.admitToTenant(tenant); err != nil {
		return err
	}
	if c.endpoint.body == hranaBody {
		return serve(c, tenant)
	}
	// Apart from past SQL, a token's calls are audited unless they only read.
	if c.request.Method != http.MethodGet && c.request.Method != http.MethodHead {
		if err := h.limits.checkAuditRate(c); err != nil {
			return err
		}
	}
	err := c.checkExpectedID(tenant)
	if err == nil {
		err = serve(c, tenant)
	}
	if err != nil && c.writer.statusCode == 0 && slices.Contains(stateDependentCodes, failure.CodeOf(err)) {
		return cmp.Or(c.confirmOwnership(tenant), err)
	}
	return err
}

// checkExpectedID refuses a call whose optional expected_id is not the id of the tenant that has the name now.
func (c *call) checkExpectedID(tenant Tenant) error {
	if expected := c.query.Get("expected_id"); c.query.Has("expected_id") && expected != tenant.ID().String() {
		return failure.Errorf(failure.Conflict, "the name %q belongs to another tenant: its id is %s, expected %.100q",
			c.tenantName, tenant.ID(), expected)
	}
	return nil
}

// isMisrouted reports whether err proves that a request did not reach the owner.
func isMisrouted(err error) bool {
	return failure.CodeOf(err) == failure.NotOwner || errors.Is(err, delivery.ErrNotSent)
}

// retryRoute calls attempt with the tenant's route, and with refreshed routes for as long as it is misrouted.
func (h *Handler) retryRoute(ctx context.Context, name string, attempt func(Route) error) error {
	deadline := time.Now().Add(h.routeTimeout)
	err := h.tryRoute(ctx, name, false, attempt)
	if !isMisrouted(err) {
		return err
	}
	delays := &backoff.ExponentialBackOff{
		InitialInterval: minRouteRetryDelay, MaxInterval: maxRouteRetryDelay, Multiplier: backoff.DefaultMultiplier,
	}
	// Only the last attempt's error says whether the request had an effect, and Retry may replace it with that of ctx.
	_, _ = backoff.Retry(ctx, func() (struct{}, error) {
		if err = h.tryRoute(ctx, name, true, attempt); !isMisrouted(err) {
			return struct{}{}, nil
		}
		return struct{}{}, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(max(time.Until(deadline), minRouteRetryDelay)))
	if isMisrouted(err) {
		return failure.Errorf(failure.Unavailable, "tenant %q has no reachable owner; the request had no effect: %s", name, err.Error())
	}
	return err
}

func (h *Handler) tryRoute(ctx context.Context, name string, refresh bool, attempt func(Route) error) error {
	route, err := h.findRoute(ctx, name, refresh)
	if err != nil {
		return err
	}
	return attempt(route)
}

// parseTenantID parses the form id:ID of a tenant's name. No name contains a colon.
func parseTenantID(name string) (id chain.TenantID, isID bool) {
	text, isID := strings.CutPrefix(name, "id:")
	return id, isID && id.UnmarshalText([]byte(text)) == nil
}

func (c *call) isAddressedByID() bool {
	if !c.endpoint.allowsID || !c.identity.Admin {
		return false
	}
	_, isID := parseTenantID(c.tenantName)
	return isID
}

// findRoute looks up a second time if the first lookup fails early: the backend shares
// a lookup among concurrent requests, and this one may have joined just before its timeout.
func (h *Handler) findRoute(ctx context.Context, name string, refresh bool) (Route, error) {
	if id, isID := parseTenantID(name); isID {
		return h.backend.RouteByID(ctx, id)
	}
	deadline := time.Now().Add(h.routeTimeout)
	route, err := h.backend.Route(ctx, name, refresh)
	if failure.CodeOf(err) != failure.Unavailable || !time.Now().Before(deadline) {
		return route, err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if route, secondError := h.backend.Route(ctx, name, true); secondError == nil {
		return route, nil
	}
	return Route{}, err
}

// getStatusAfterChange returns the status from whichever node now owns the tenant.
// Its error is failure.OutcomeUnknown, so that the caller does not repeat the change.
func (h *Handler) getStatusAfterChange(ctx context.Context, name string, tenant Tenant) (adminapi.TenantStatus, error) {
	if status, err := tenant.Status(ctx); err == nil {
		return status, nil
	}
	status, err := h.fetchStatusAfterChange(ctx, name)
	if err == nil && status.ID != tenant.ID() {
		return adminapi.TenantStatus{}, failure.Errorf(failure.OutcomeUnknown, "the call succeeded, but the name %q now refers to another tenant", name)
	}
	return status, err
}

func (h *Handler) fetchStatusAfterChange(ctx context.Context, name string) (status adminapi.TenantStatus, err error) {
	err = h.retryRoute(ctx, name, func(route Route) (err error) {
		if route.Local == nil {
			status, err = h.newPeerClient(route.Owner).GetStatusIncludingDeleted(ctx, name)
		} else if err = route.Local.AdmitRequest(ctx); err == nil {
			status, err = route.Local.Status(ctx)
		}
		return err
	})
	if err != nil {
		return status, failure.Errorf(failure.OutcomeUnknown, "the call succeeded, but the status of tenant %q is unknown: %s", name, err.Error())
	}
	return status, nil
}

// routeToNode runs serve if this node has the given id, and forwards the call otherwise.
func (h *Handler) routeToNode(c *call, id string, serve func() error) error {
	if id == h.options.Config.NodeID {
		return serve()
	}
	node, err := h.findNode(c.getContext(), id)
	if err == nil {
		err = h.forwardCall(c, getAddress(node))
	}
	if failure.CodeOf(err) == failure.NotOwner {
		return failure.Errorf(failure.Unavailable, "another node answers at %s, the URL of node %q", node.URL, id)
	}
	return err
}

func getAddress(node adminapi.Node) peer.Address { return peer.Address{Node: node.ID, URL: node.URL} }

func (h *Handler) findNode(ctx context.Context, id string) (adminapi.Node, error) {
	nodes, err := h.backend.ListNodes(ctx)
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

package api

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func (h *Handler) serveTenantList(c *call) error {
	limit, err := c.getLimitParameter()
	if err != nil {
		return err
	}
	includeDeleted, err := c.getBoolParameter("include_deleted")
	if err != nil {
		return err
	}
	cursor, prefix := c.query.Get("cursor"), c.query.Get("prefix")
	if prefix != "" && catalog.ValidateName(prefix) != nil { // Every prefix of a name is a valid name.
		return c.writeJSON(http.StatusOK, adminapi.TenantList{})
	}
	tenants, next, err := tenantLister(func(after string) ([]adminapi.TenantEntry, string, error) {
		return h.backend.ListTenants(c.getContext(), after, limit, includeDeleted)
	}).listWithPrefix(cursor, prefix)
	tenants = slices.DeleteFunc(tenants, func(tenant adminapi.TenantEntry) bool { return tenant.DeletedAt != nil && !includeDeleted })
	return c.writeResult(adminapi.TenantList{Tenants: tenants, NextCursor: next}, err)
}

func (h *Handler) serveNodeList(c *call) error {
	limit, err := c.getLimitParameter()
	if err != nil {
		return err
	}
	nodes, err := h.listSortedNodes(c.getContext())
	page := adminapi.NodeList{Nodes: slices.DeleteFunc(nodes, func(node adminapi.Node) bool { return node.ID <= c.query.Get("cursor") })}
	if len(page.Nodes) > limit {
		page.Nodes, page.NextCursor = page.Nodes[:limit], page.Nodes[limit-1].ID
	}
	return c.writeResult(page, err)
}

func (h *Handler) listSortedNodes(ctx context.Context) ([]adminapi.Node, error) {
	nodes, err := h.backend.ListNodes(ctx)
	return slices.SortedFunc(slices.Values(nodes), func(first, second adminapi.Node) int { return strings.Compare(first.ID, second.ID) }), err
}

func (h *Handler) servePositions(c *call) error {
	return c.writeJSON(http.StatusOK, adminapi.PositionList{Tenants: h.backend.Positions()})
}

func (h *Handler) serveDrain(c *call) error {
	node := c.request.PathValue("node")
	if node != h.options.Config.NodeID {
		h.options.Membership.RefreshNode(c.getContext(), node)
	}
	return h.routeToNode(c, node, func() error {
		return h.runOperation(c, func(ctx context.Context) (result any, err error) {
			err = h.auditLog.runAudited(c, nil, func() (err error) {
				result, err = h.backend.Drain(ctx)
				return err
			})
			return result, err
		})
	})
}

func (h *Handler) serveRemoveNode(c *call) error {
	var body adminapi.RemoveNodeRequest
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	node := c.request.PathValue("node")
	if body.Confirm != node {
		return failure.Errorf(failure.InvalidRequest,
			`this call declares a machine gone for good; if it will not return, send {"confirm": %.100q}`, node)
	}
	err := h.auditLog.runAudited(c, auditDetails{"node": node}, func() error {
		return h.backend.RemoveNode(c.getContext(), node)
	})
	return c.writeResult(adminapi.RemoveNodeResult{Node: node}, err)
}

func (h *Handler) serveAcceptLoss(c *call) error {
	var body adminapi.AcceptLossRequest
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	node := c.request.PathValue("node") // It may be removed, and so in no listing.
	switch {
	case body.DryRun:
		return c.writeResult(h.backend.AcceptLoss(c.getContext(), node, true))
	case body.Confirm != node:
		return failure.Errorf(failure.InvalidRequest,
			`this call can discard acknowledged writes; send {"dry_run": true} to see what is at risk, or {"confirm": %.100q}`, node)
	}
	return h.runOperation(c, func(ctx context.Context) (any, error) {
		details := auditDetails{"node": node}
		err := h.auditLog.runAudited(c, details, func() (err error) {
			details["result"], err = h.backend.AcceptLoss(ctx, node, false)
			return err
		})
		return details["result"], err
	})
}

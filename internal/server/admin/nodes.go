package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func (h *Handler) serveNodeList(c *gateway.Call) error {
	limit, err := c.GetLimitParameter()
	if err != nil {
		return err
	}
	nodes, err := h.listSortedNodes(c.GetContext())
	page := adminapi.NodeList{Nodes: slices.DeleteFunc(nodes, func(node adminapi.Node) bool { return node.ID <= c.Query.Get("cursor") })}
	if len(page.Nodes) > limit {
		page.Nodes, page.NextCursor = page.Nodes[:limit], page.Nodes[limit-1].ID
	}
	return c.WriteResult(page, err)
}

func (h *Handler) listSortedNodes(ctx context.Context) ([]adminapi.Node, error) {
	nodes, err := h.gateway.Router.ListNodes(ctx)
	return slices.SortedFunc(slices.Values(nodes), func(first, second adminapi.Node) int { return strings.Compare(first.ID, second.ID) }), err
}

func (h *Handler) servePositions(c *gateway.Call) error {
	return c.WriteJSON(http.StatusOK, adminapi.PositionList{Tenants: h.backend.Positions()})
}

func (h *Handler) serveDrain(c *gateway.Call) error {
	node := c.Request.PathValue("node")
	if node != h.gateway.Config.NodeID {
		h.gateway.Membership.RefreshNode(c.GetContext(), node)
	}
	return h.gateway.RouteToNode(c, node, func() error {
		return h.operations.Run(c, func(ctx context.Context) (result any, err error) {
			err = h.gateway.AuditLog.RunAudited(c, nil, func() (err error) {
				result, err = h.backend.Drain(ctx)
				return err
			})
			return result, err
		})
	})
}

func (h *Handler) serveRemoveNode(c *gateway.Call) error {
	var body adminapi.RemoveNodeRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	node := c.Request.PathValue("node")
	if body.Confirm != node {
		return failure.Errorf(failure.InvalidRequest,
			`this call declares a machine gone for good; if it will not return, send {"confirm": %.100q}`, node)
	}
	err := h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"node": node}, func() error {
		return h.backend.RemoveNode(c.GetContext(), node)
	})
	return c.WriteResult(adminapi.RemoveNodeResult{Node: node}, err)
}

func (h *Handler) serveAcceptLoss(c *gateway.Call) error {
	var body adminapi.AcceptLossRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	node := c.Request.PathValue("node") // It may be removed, and so in no listing.
	switch {
	case body.DryRun:
		return c.WriteResult(h.backend.AcceptLoss(c.GetContext(), node, true))
	case body.Confirm != node:
		return failure.Errorf(failure.InvalidRequest,
			`this call can discard acknowledged writes; send {"dry_run": true} to see what is at risk, or {"confirm": %.100q}`, node)
	}
	return h.operations.Run(c, func(ctx context.Context) (any, error) {
		details := gateway.AuditDetails{"node": node}
		err := h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
			details["result"], err = h.backend.AcceptLoss(ctx, node, false)
			return err
		})
		return details["result"], err
	})
}

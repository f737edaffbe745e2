package admin

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/copyrecord"
)

const (
	startCopyMethod  peer.Method[follow.CopyRequest, sourceapi.State] = "start-copy"
	copyStatusMethod peer.Method[string, adminapi.TenantStatus]       = "copy-status"

	// copySearchTimeout bounds what the search for a copy adds to the status of an unused name.
	copySearchTimeout = time.Second
)

func (h *Handler) handleSourcePeers(server *peer.Server) {
	startCopyMethod.Handle(server, h.backend.StartCopy)
	copyStatusMethod.Handle(server, h.getLocalCopyStatus)
	reportsMethod.Handle(server, h.acceptReports)
	watermarksMethod.Handle(server, h.recordStoredWatermarks)
}

// callNode runs serve if node is this one, and otherwise method on that node.
func callNode[Request, Response any](
	ctx context.Context, h *Handler, node string, method peer.Method[Request, Response], request Request,
	serve func(context.Context, Request) (Response, error),
) (Response, error) {
	if node == h.gateway.Config.NodeID {
		return serve(ctx, request)
	}
	return cluster.Call(ctx, h.gateway.Membership, node, method, request)
}

func (h *Handler) readCopyNode(ctx context.Context, name string) (string, error) {
	store, err := h.backend.OpenStore(ctx)
	if err != nil {
		return "", err
	}
	return copyrecord.ReadNode(ctx, store, name)
}

// startCopy prefers the node that has the pages of an earlier session.
func (h *Handler) startCopy(ctx context.Context, request follow.CopyRequest) (state sourceapi.State, err error) {
	node, err := h.readCopyNode(ctx, request.Name)
	if err != nil {
		return state, err
	}
	if node != "" {
		state, err = callNode(ctx, h, node, startCopyMethod, request, h.backend.StartCopy)
		if err == nil || failure.CodeOf(err) == failure.TenantExists {
			return state, err
		}
	}
	err = h.runOnPlacedNode(ctx, true, func(target peer.Address) (err error) {
		state, err = callNode(ctx, h, target.Node, startCopyMethod, request, h.backend.StartCopy)
		return err
	})
	return state, err
}

// routeToCopy fails with failure.NotFound if node cannot continue the copy, so that the agent registers again.
func (h *Handler) routeToCopy(c *gateway.Call, node string, serve func(*gateway.Call, Receiver) error) error {
	err := h.gateway.RouteToNode(c, node, func() error {
		running, err := h.backend.FindCopy(c.TenantName)
		if err == nil {
			err = serve(c, running)
		}
		if failure.CodeOf(err) == failure.NotOwner {
			err = newCopyEndedError(c.TenantName, node, err)
		}
		return err
	})
	if gateway.IsMisrouted(err) {
		return newCopyEndedError(c.TenantName, node, err)
	}
	return err
}

func newCopyEndedError(name, node string, cause error) error {
	return failure.Errorf(failure.NotFound, "node %s cannot continue the copy for tenant %q; register again: %s", node, name, cause.Error())
}

func (h *Handler) getLocalCopyStatus(_ context.Context, name string) (adminapi.TenantStatus, error) {
	running, err := h.backend.FindCopy(name)
	if err != nil {
		return adminapi.TenantStatus{}, err
	}
	return running.GetStatus()
}

func (h *Handler) findCopyStatus(ctx context.Context, name string) (_ adminapi.TenantStatus, isFound bool) {
	ctx, cancel := context.WithTimeout(ctx, copySearchTimeout)
	defer cancel()
	node, err := h.readCopyNode(ctx, name)
	if err != nil || node == "" {
		return adminapi.TenantStatus{}, false
	}
	status, err := callNode(ctx, h, node, copyStatusMethod, name, h.getLocalCopyStatus)
	return status, err == nil
}

package sqlapi

import (
	"context"
	"net/http"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// serveSocket keeps a WebSocket on this node, wherever its tenant is. Each of its messages becomes a call.
func (h *Handler) serveSocket(c *gateway.Call) error {
	if err := c.CheckSQLQuery(); err != nil {
		return err
	}
	end, ok := h.gateway.Hijacked.Admit()
	if !ok {
		return failure.Errorf(failure.Unavailable, "node %s is stopping", h.gateway.Config.NodeID)
	}
	defer end()
	defer inbound.KeepAfterHijack(c.GetContext())()
	ctx, cancel := context.WithCancel(c.GetContext())
	defer cancel()
	defer context.AfterFunc(h.gateway.Lifetime, cancel)()
	err := h.sqlServer.ServeSocket(&c.Writer, c.Request.WithContext(ctx), hrana.SocketOptions{
		MaxMessageBytes: h.gateway.Config.MaxRequestBytes,
		Stopping:        h.gateway.Hijacked.Context(),
		BeginMessage:    h.gateway.Running.AddCall,
		Authenticate:    func(token string) (*hrana.SocketCaller, error) { return h.gateway.AuthenticateSocket(c.Request, token) },
	})
	if err == nil {
		c.Writer.StatusCode = http.StatusSwitchingProtocols
	}
	return err
}

func (h *Handler) serveMessage(c *gateway.Call, tenant Tenant) error {
	if c.Message == nil && !c.FromPeer {
		return failure.Errorf(failure.NotFound, "no route for %.200q", c.Request.URL.Path)
	}
	return h.serveSQL(c, tenant, func(ctx context.Context, target hrana.Target) error {
		if c.FromPeer {
			return h.sqlServer.ServeForwardedMessage(ctx, &c.Writer, c.Body, target)
		}
		return h.sqlServer.ServeMessage(ctx, &c.Writer, c.Message, target)
	})
}

// serveHranaVersion tells a driver that the protocol version in the path is supported.
func serveHranaVersion(c *gateway.Call) error {
	c.Writer.WriteHeader(http.StatusOK)
	return nil
}

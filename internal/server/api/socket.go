package api

import (
	"context"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// messageRoute follows /db/NAME/ in the route by which a WebSocket's node forwards a message to the owner.
const messageRoute = "socket-message"

func (h *Handler) newMessageEndpoint() endpoint {
	return endpoint{
		pattern: "POST /db/{name}/" + messageRoute, name: "socket_message", access: adminapi.AccessReadOnly, body: hranaBody,
		serve: h.routeToOwner(h.serveMessage),
	}
}

// serveSocket keeps a WebSocket on this node, wherever its tenant is. Each of its messages becomes a call.
func (h *Handler) serveSocket(c *call) error {
	if err := c.checkSQLQuery(); err != nil {
		return err
	}
	end, ok := h.hijacked.Admit()
	if !ok {
		return failure.Errorf(failure.Unavailable, "node %s is stopping", h.options.Config.NodeID)
	}
	defer end()
	defer inbound.KeepAfterHijack(c.getContext())()
	ctx, cancel := context.WithCancel(c.getContext())
	defer cancel()
	defer context.AfterFunc(h.lifetime, cancel)()
	err := h.sqlServer.ServeSocket(&c.writer, c.request.WithContext(ctx), hrana.SocketOptions{
		MaxMessageBytes: h.options.Config.MaxRequestBytes,
		Stopping:        h.hijacked.Context(),
		BeginMessage:    h.running.addCall,
		Authenticate:    func(token string) (*hrana.SocketCaller, error) { return h.authenticateSocket(c.request, token) },
	})
	c.isUpgraded = err == nil
	return err
}

func (h *Handler) authenticateSocket(upgrade *http.Request, token string) (*hrana.SocketCaller, error) {
	route, database := h.newMessageEndpoint(), upgrade.PathValue("name")
	template := newMessageRequest(upgrade.Context(), database, token, upgrade.RemoteAddr)
	hello := newCall(nil, template, &route)
	if err := h.authenticateCall(hello); err != nil {
		return nil, err
	}
	if err := h.checkHello(upgrade.Context(), hello.credentials); err != nil {
		return nil, err
	}
	routeMessage := func(ctx context.Context, writer http.ResponseWriter, message *hrana.Message) error {
		c, startTime := newCall(writer, template.WithContext(ctx), &route), time.Now()
		c.message, c.isSequential = message, message.IsSequential
		err := c.hideUnknownName(h.serveCall(c))
		if err != nil {
			c.writer.statusCode = hrana.GetStatusCode(err)
		}
		if c.writer.statusCode == http.StatusInternalServerError {
			c.logError(err)
		}
		h.observeCall(c, startTime)
		return err
	}
	return &hrana.SocketCaller{
		Owner: hello.getOwner(), CPUShare: h.limits.getCPUShare(hello.getScope()), RouteMessage: routeMessage,
		Authorize: func(ctx context.Context) error { return h.authorizeAtOwner(ctx, hello.credentials, database) },
		FindRefusal: func(ctx context.Context) error {
			if err := h.checkHolder(ctx, hello.credentials); isTokenRefusal(err) {
				return err
			}
			return nil
		},
	}, nil
}

func (h *Handler) serveMessage(c *call, tenant Tenant) error {
	if c.message == nil && !c.fromPeer {
		return failure.Errorf(failure.NotFound, "no route for %.200q", c.request.URL.Path)
	}
	return h.serveSQL(c, tenant, func(ctx context.Context, target hrana.Target) error {
		if c.fromPeer {
			return h.sqlServer.ServeForwardedMessage(ctx, &c.writer, c.body, target)
		}
		return h.sqlServer.ServeMessage(ctx, &c.writer, c.message, target)
	})
}

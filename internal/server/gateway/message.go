package gateway

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// messageRoute follows /db/NAME/ in the route by which a WebSocket's node forwards a message to the owner.
const messageRoute = "socket-message"

// RegisterMessageEndpoint sets the handler of the messages of WebSockets, and of those of AuthorizeAtOwner.
func (g *Gateway) RegisterMessageEndpoint(serve func(*Call) error, answerFailure func(*Call, error) bool) {
	g.messageEndpoint = Endpoint{
		Pattern: "POST /db/{name}/" + messageRoute, Name: "socket_message", Role: adminapi.RoleSupport, Access: adminapi.AccessReadOnly,
		Body: SQLMessageBody, Serve: serve, AnswerFailure: answerFailure,
	}
	g.RegisterEndpoint(g.messageEndpoint)
}

// AuthenticateSocket checks the token in the hello of a WebSocket. Each later message becomes a call.
func (g *Gateway) AuthenticateSocket(upgrade *http.Request, token string) (*hrana.SocketCaller, error) {
	database := upgrade.PathValue("name")
	template := newMessageRequest(upgrade.Context(), database, token, upgrade.RemoteAddr)
	hello := newCall(nil, template, &g.messageEndpoint)
	if err := g.AuthenticateCall(hello); err != nil {
		return nil, err
	}
	if err := g.checkHello(upgrade.Context(), hello.Credentials); err != nil {
		return nil, err
	}
	routeMessage := func(ctx context.Context, writer http.ResponseWriter, message *hrana.Message) error {
		c, startTime := newCall(writer, template.WithContext(ctx), &g.messageEndpoint), time.Now()
		c.Message, c.IsSequential = message, message.IsSequential
		err := c.HideUnknownName(g.serveCall(c))
		if err != nil {
			c.Writer.StatusCode = hrana.GetStatusCode(err)
		}
		if c.Writer.StatusCode == http.StatusInternalServerError {
			c.logError(err)
		}
		g.observeCall(c, startTime)
		return err
	}
	return &hrana.SocketCaller{
		Owner: hello.GetOwner(), CPUShare: g.Limits.getCPUShare(hello.GetScope()), RouteMessage: routeMessage,
		Authorize: func(ctx context.Context) error { return g.AuthorizeAtOwner(ctx, hello.Credentials, database) },
		FindRefusal: func(ctx context.Context) error {
			if err := g.checkHolder(ctx, hello.Credentials); IsTokenRefusal(err) {
				return err
			}
			return nil
		},
	}, nil
}

// newMessageRequest returns the request that carries the messages of a client with token to /db/database/.
func newMessageRequest(ctx context.Context, database, token, clientAddress string) *http.Request {
	target := &url.URL{Path: "/db/" + database + "/" + messageRoute, RawPath: "/db/" + url.PathEscape(database) + "/" + messageRoute}
	request := &http.Request{
		Method: http.MethodPost, URL: target, Body: http.NoBody,
		Header: http.Header{"Authorization": {"Bearer " + token}}, RemoteAddr: clientAddress,
	}
	request.SetPathValue("name", database)
	return request.WithContext(ctx)
}

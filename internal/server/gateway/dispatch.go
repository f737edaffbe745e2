package gateway

import (
	"net/http"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// RegisterEndpoint serves route, after the checks that it declares.
func (g *Gateway) RegisterEndpoint(route Endpoint) {
	g.mux.HandleFunc(route.Pattern, func(writer http.ResponseWriter, request *http.Request) {
		startTime := time.Now()
		c := newCall(writer, request, &route)
		if err := g.serveCall(c); err != nil && (route.AnswerFailure == nil || !route.AnswerFailure(c, err)) {
			g.writeError(c, c.HideUnknownName(err))
		}
		g.observeCall(c, startTime)
	})
}

func (g *Gateway) observeCall(c *Call, startTime time.Time) {
	if g.Metrics != nil && !c.FromPeer && c.Writer.StatusCode != http.StatusSwitchingProtocols {
		g.Metrics.ObserveRequest(c.Endpoint.Name, c.Writer.StatusCode, time.Since(startTime))
	}
}

// serveCall applies the checks that every route shares, then runs the route.
func (g *Gateway) serveCall(c *Call) error {
	if c.Endpoint.Public {
		return c.Endpoint.Serve(c)
	}
	if err := g.AuthenticateCall(c); err != nil {
		return err
	}
	if c.TenantName != "" && !c.isAddressedByID() {
		if err := catalog.ValidateName(c.TenantName); err != nil && !c.Identity.Admin {
			return c.Identity.NewOtherTenantError()
		} else if err != nil {
			return err
		}
	}
	if err := c.parseQuery(); err != nil {
		return err
	}
	if c.OnlyAuthorizes {
		return c.Endpoint.Serve(c)
	}
	if err := g.recheckRefusedToken(c.GetContext(), c.Credentials); err != nil {
		return err
	}
	releaseConnection, err := inbound.Protect(c.GetContext(), c.GetOwner())
	if inbound.ShouldClose(c.GetContext()) {
		c.Writer.Header().Set("Connection", "close")
	}
	if err == nil {
		defer releaseConnection()
	}
	defer g.Running.AddCall()()
	defer c.releaseReservations()
	if err == nil {
		err = g.Limits.admitCall(c)
	}
	if err != nil && !g.Limits.AdmitTransactionEnd(c) {
		return c.Endpoint.convertRefusal(c, err)
	}
	if err := g.bufferBody(c); err != nil {
		return err
	}
	if c.FromPeer {
		c.IsSequential = c.Request.Header.Get(sequentialHeader) != ""
	} else if cadence := inbound.GetCadence(c.GetContext()); cadence != nil {
		c.IsSequential = cadence.BeginRequest(time.Now()) || c.IsSequential
		defer func() { cadence.EndRequest(time.Now()) }()
	}
	return c.Endpoint.Serve(c)
}

// AuthenticateCall sets the credentials of c, and checks them against the access and role of its endpoint.
func (g *Gateway) AuthenticateCall(c *Call) (err error) {
	if secret := c.Request.Header.Get(peer.SecretHeader); secret != "" {
		if !g.Authenticator.IsClusterSecret(secret) {
			return failure.Errorf(failure.Unauthorized, "the forwarding node's cluster_secret differs from this node's")
		}
		c.FromPeer = true
		c.OnlyAuthorizes = c.Endpoint.isSQL() && c.Request.Header.Get(authorizeOnlyHeader) != ""
	}
	scheme, token, _ := strings.Cut(c.Request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	c.Token, c.ClientAddress = strings.TrimSpace(token), c.getClientAddress()
	if c.Identity, err = g.Authenticator.Authenticate(c.Token); err != nil {
		return err
	}
	if err = c.Identity.CheckAccess(c.TenantName, c.Endpoint.Access); err != nil {
		return err
	}
	if id := c.Identity.GetListedID(); id != "" {
		if err = g.CheckListedToken(c.GetContext(), id); err != nil {
			return err
		}
	}
	return g.CheckRole(c, c.Endpoint.Role)
}

// CheckRole refuses a staff token whose role does not include required, and records that in the audit log.
func (g *Gateway) CheckRole(c *Call, required adminapi.Role) error {
	err := c.Identity.CheckRole(required)
	if err != nil {
		g.AuditLog.recordRefusal(c, err)
	}
	return err
}

func (g *Gateway) serveUnknownRoute(c *Call) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete} {
		if _, pattern := g.mux.Handler(&http.Request{Method: method, URL: c.Request.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	switch {
	case len(allowed) > 0:
		c.Writer.Header().Set("Allow", strings.Join(allowed, ", "))
		return c.WriteJSON(http.StatusMethodNotAllowed, failure.Errorf(failure.InvalidRequest,
			"method %s is not allowed here, expected %s", c.Request.Method, strings.Join(allowed, " or ")))
	case strings.HasPrefix(c.Request.URL.Path, "/db/"):
		return failure.Errorf(failure.NotFound,
			"no route for %.200q; give a libSQL driver the URL http(s)://HOST/db/TENANT/ with its trailing slash", c.Request.URL.Path)
	}
	return failure.Errorf(failure.NotFound, "no route for %.200q; /v1/openapi.yaml lists the routes", c.Request.URL.Path)
}

// AdaptHandler returns an Endpoint.Serve that runs handler.
func AdaptHandler(handler http.Handler) func(*Call) error {
	return func(c *Call) error {
		handler.ServeHTTP(&c.Writer, c.Request)
		return nil
	}
}

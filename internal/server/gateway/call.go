package gateway

import (
	"context"
	"mime"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// Credentials describes the sender of a call.
type Credentials struct {
	Identity             auth.Identity
	Token, ClientAddress string
}

// bodyState is how far the body of a SQL request has come.
type bodyState int

const (
	bodyPartlyRead bodyState = iota
	// bodyFailed follows a body that was truncated or too large. Another read could report a regular end.
	bodyFailed
	bodyRead
	// bodyDelivered follows the passing of the body to this node's hrana.Server.
	bodyDelivered
)

// Call is the state of one request.
type Call struct {
	Writer   StatusWriter
	Request  *http.Request
	Endpoint *Endpoint
	// TenantName is the name in the path, if the route has one.
	TenantName string
	// TenantID is set once the tenant's owner serves the call.
	TenantID chain.TenantID
	// resolvedName is the name of the tenant whose id TenantName has.
	resolvedName string
	// PointText is what follows NAME@ in the path of a SQL route, or nil.
	PointText *string
	Credentials
	// FromPeer is set if another node sent the request. Such a request is never forwarded.
	FromPeer bool
	Query    url.Values
	// IsSequential is the verdict of the Cadence of the client's connection.
	IsSequential bool
	// Message replaces body if the call is a message of a WebSocket.
	Message *hrana.Message
	// OnlyAuthorizes is set for a call of AuthorizeAtOwner.
	OnlyAuthorizes bool
	// Body is the whole request body, except for an import, which streams.
	Body []byte
	// refusedPiece is what was read after body, if the memory for it was refused.
	refusedPiece []byte
	bodyState    bodyState
	// isAdmittedAsEnd is set by Limits.AdmitTransactionEnd.
	isAdmittedAsEnd bool
	// isBodyConsumed is set once reading an import has begun, after which it cannot go to another node.
	isBodyConsumed atomic.Bool
	// MayTryOtherNode, if set, reports whether a refusal by the node at an address is no answer to the client yet.
	MayTryOtherNode func(peer.Address) bool
	// isUploadInterrupted fails the reads of the body.
	isUploadInterrupted atomic.Bool
	reservations        []Reservation
	// owner caches GetOwner.
	owner resource.Owner
	// Memory counts what a SQL request holds until its response is written.
	Memory resource.Allowance
	// Decoding schedules the copying and decoding of a large SQL request.
	Decoding timeslice.Task
}

func newCall(writer http.ResponseWriter, request *http.Request, route *Endpoint) *Call {
	c := &Call{
		Writer: StatusWriter{ResponseWriter: writer}, Request: request, Endpoint: route,
		TenantName: request.PathValue("name"), bodyState: bodyPartlyRead,
	}
	c.cutPoint()
	return c
}

// GetContext returns the context of the request.
func (c *Call) GetContext() context.Context { return c.Request.Context() }

// GetScope returns whose limits the call counts against.
func (c *Call) GetScope() Scope { return SelectScope(c.Identity, c.TenantName) }

// GetOwner returns whose share of the node's resources the call uses. The call must be authenticated.
func (c *Call) GetOwner() resource.Owner {
	if c.owner == "" {
		if c.owner = c.GetScope().GetOwner(); c.OnlyAuthorizes {
			c.owner += "/authorization" // The requests that it checks may have used up their share.
		}
	}
	return c.owner
}

func (c *Call) getClientAddress() string {
	if c.FromPeer {
		return c.Request.Header.Get(clientAddressHeader)
	}
	return c.Request.RemoteAddr
}

var importFormats = map[string]adminapi.ImportFormat{
	adminapi.SQLiteMediaType: adminapi.FormatDatabase, adminapi.DumpMediaType: adminapi.FormatDump,
}

// IsImport reports whether the body is a database or a dump.
func (c *Call) IsImport() bool { return c.GetImportFormat() != "" }

// GetImportFormat returns "" for a call that is no import.
func (c *Call) GetImportFormat() adminapi.ImportFormat {
	if c.Endpoint.Body != JSONOrDatabaseBody {
		return ""
	}
	mediaType, _, _ := mime.ParseMediaType(c.Request.Header.Get("Content-Type"))
	return importFormats[mediaType]
}

// PrefersAsync reports whether the client asks for an operation instead of its result.
func (c *Call) PrefersAsync() bool { return c.HasPreference("respond-async") }

// HasPreference reports whether the Prefer header has name.
func (c *Call) HasPreference(name string) bool {
	for preference := range strings.SplitSeq(strings.Join(c.Request.Header.Values("Prefer"), ","), ",") {
		if strings.EqualFold(strings.TrimSpace(preference), name) {
			return true
		}
	}
	return false
}

// reserve takes amount from limiter until the call ends.
func (c *Call) reserve(limiter *Limiter, amount int64) error {
	reserved, err := limiter.Reserve(c.GetScope(), amount)
	if err == nil {
		c.reservations = append(c.reservations, reserved)
	}
	return err
}

func (c *Call) releaseReservations() {
	c.Decoding.Finish()
	c.Memory.Release()
	for _, reserved := range c.reservations {
		reserved.Release()
	}
}

// DeliverBody returns the body of a SQL request, which the caller passes to this node's hrana.Server.
func (c *Call) DeliverBody() []byte {
	c.bodyState = bodyDelivered
	return c.Body
}

// IsBodyDelivered reports whether DeliverBody was called.
func (c *Call) IsBodyDelivered() bool { return c.bodyState == bodyDelivered }

// IsBodyConsumed reports whether reading an import has begun, after which it cannot go to another node.
func (c *Call) IsBodyConsumed() bool { return c.isBodyConsumed.Load() }

// cutPoint splits the NAME@POINT of a SQL route. No name contains that sign.
func (c *Call) cutPoint() {
	if name, point, found := strings.Cut(c.TenantName, "@"); found && strings.HasPrefix(c.Request.URL.Path, "/db/") {
		// History holds deleted data, so it needs the access of a restore.
		route := *c.Endpoint
		route.Name, route.Access, route.AllowsDeleted = "past_sql", adminapi.AccessOwner, true
		c.TenantName, c.PointText, c.Endpoint = name, new(point), &route
	}
}

// SetResolvedName gives the audit records of a call that no owner serves the name of its tenant, which the path may lack.
func (c *Call) SetResolvedName(name string) { c.resolvedName = name }

package api

import (
	"context"
	"mime"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// credentials describes the sender of a call.
type credentials struct {
	identity             auth.Identity
	token, clientAddress string
}

// call is the state of one request.
type call struct {
	writer   responseWriter
	request  *http.Request
	endpoint *endpoint
	// tenantName is the name in the path, if the route has one.
	tenantName string
	// pointText is what follows NAME@ in the path of a SQL route, or nil.
	pointText *string
	credentials
	// fromPeer is set if another node sent the request. Such a request is never forwarded.
	fromPeer bool
	query    url.Values
	// isSequential is the verdict of the Cadence of the client's connection.
	isSequential bool
	// message replaces body if the call is a message of a WebSocket.
	message *hrana.Message
	// onlyAuthorizes is set for a call of authorizeAtOwner.
	onlyAuthorizes bool
	// isUpgraded is set once the call has served a WebSocket.
	isUpgraded bool
	// body is the whole request body, except for an import, which streams.
	body []byte
	// refusedPiece is what was read after body, if the memory for it was refused.
	refusedPiece []byte
	// hasWholeBody is set once the body of a SQL request has been read.
	hasWholeBody bool
	// hasBodyFailed is set if that body was truncated or too large. Another read could report a regular end.
	hasBodyFailed bool
	// hasReachedSQLServer is set once the body has been passed to this node's hrana.Server.
	hasReachedSQLServer bool
	// isBodyConsumed is set once reading an import has begun, after which it cannot go to another node.
	isBodyConsumed atomic.Bool
	// mayTryOtherNode, if set, reports whether a refusal by the node at an address is no answer to the client yet.
	mayTryOtherNode func(peer.Address) bool
	// isUploadInterrupted fails the reads of the body.
	isUploadInterrupted atomic.Bool
	reservations        []reservation
	// memory counts what a SQL request holds until its response is written.
	memory resource.Allowance
	// decoding schedules the copying and decoding of a large SQL request.
	decoding timeslice.Task
}

func newCall(writer http.ResponseWriter, request *http.Request, route *endpoint) *call {
	c := &call{
		writer: responseWriter{ResponseWriter: writer}, request: request, endpoint: route, tenantName: request.PathValue("name"),
	}
	c.cutPoint()
	return c
}

func (c *call) getContext() context.Context { return c.request.Context() }

func (c *call) getScope() scope { return selectScope(c.identity, c.tenantName) }

// getOwner returns whose share of the node's resources the call uses.
func (c *call) getOwner() resource.Owner {
	if c.onlyAuthorizes {
		return c.getScope().getOwner() + "/authorization" // The requests that it checks may have used up their share.
	}
	return c.getScope().getOwner()
}

func (c *call) getClientAddress() string {
	if c.fromPeer {
		return c.request.Header.Get(clientAddressHeader)
	}
	return c.request.RemoteAddr
}

var importFormats = map[string]adminapi.ImportFormat{
	adminapi.SQLiteMediaType: adminapi.FormatDatabase, adminapi.DumpMediaType: adminapi.FormatDump,
}

func (c *call) isImport() bool { return c.getImportFormat() != "" }

// getImportFormat returns "" for a call that is no import.
func (c *call) getImportFormat() adminapi.ImportFormat {
	if c.endpoint.body != jsonOrDatabaseBody {
		return ""
	}
	mediaType, _, _ := mime.ParseMediaType(c.request.Header.Get("Content-Type"))
	return importFormats[mediaType]
}

func (c *call) prefersAsync() bool { return c.hasPreference("respond-async") }

func (c *call) hasPreference(name string) bool {
	for preference := range strings.SplitSeq(strings.Join(c.request.Header.Values("Prefer"), ","), ",") {
		if strings.EqualFold(strings.TrimSpace(preference), name) {
			return true
		}
	}
	return false
}

// reserve takes amount from limiter until the call ends.
func (c *call) reserve(limiter *limiter, amount int64) error {
	reserved, err := limiter.reserve(c.getScope(), amount)
	if err == nil {
		c.reservations = append(c.reservations, reserved)
	}
	return err
}

func (c *call) releaseReservations() {
	c.decoding.Finish()
	c.memory.Release()
	for _, reserved := range c.reservations {
		reserved.release()
	}
}

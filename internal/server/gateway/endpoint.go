package gateway

import (
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// BodyKind is the request body that an endpoint accepts.
type BodyKind int

// The kinds of request bodies.
const (
	NoBody BodyKind = iota
	JSONBody
	JSONOrDatabaseBody
	// ManifestBody is optional JSON that may include a manifest.
	ManifestBody
	// SourceBody is a binary body of package sourceapi.
	SourceBody
	// SQLRequestBody is a Hrana request over HTTP.
	SQLRequestBody
	// SQLMessageBody is a message of a WebSocket.
	SQLMessageBody
)

// Endpoint declares a route. The zero values are the most restrictive:
// admin token only, no query parameter and no body.
type Endpoint struct {
	Pattern string
	// Name identifies the route in metrics, operations, the audit log and openapi.yaml.
	Name string
	// Public routes need no token and are exempt from the request limits.
	Public bool
	// Role is the least that a staff token needs. Every route that is not Public states it.
	Role adminapi.Role
	// Access is the least that a tenant token needs.
	Access   adminapi.Access
	ForkRule ForkRule
	Query    []string
	Body     BodyKind
	// SQLFormat is the format of a SQLRequestBody.
	SQLFormat hrana.Format
	// AllowsDeleted lets an administrator use the route on a deleted tenant.
	AllowsDeleted bool
	// AllowsID lets an administrator address the tenant as id:ID, which reaches one whose name was reused.
	AllowsID bool
	Serve    func(*Call) error

	// ConvertRefusal, if set, replaces the error of a call that a limit refuses before its body is read.
	ConvertRefusal func(c *Call, refusal error) error
	// AnswerFailure, if set, follows a failed call, and reports whether it has written the response.
	AnswerFailure func(c *Call, err error) (isAnswered bool)
	// AddForwardedHeaders, if set, adds to the header of a call that goes to another node.
	AddForwardedHeaders func(c *Call, header http.Header)
}

func (e *Endpoint) isSQL() bool { return e.Body == SQLRequestBody || e.Body == SQLMessageBody }

func (e *Endpoint) convertRefusal(c *Call, refusal error) error {
	if e.ConvertRefusal == nil {
		return refusal
	}
	return e.ConvertRefusal(c, refusal)
}

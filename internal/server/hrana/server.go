// Package hrana serves libSQL's Hrana protocol over HTTP and WebSocket, with JSON or Protobuf.
//
// A response is built in memory and sent only after engine.Session.Confirm has
// succeeded, so neither rows nor error messages reveal unconfirmed state.
package hrana

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// contentTypes has no charset for JSON, because @libsql/client compares it exactly.
var contentTypes = map[Encoding][]string{JSON: {"application/json"}, Protobuf: {"application/x-protobuf"}}

// Options configures a Server. Zero selects the default.
type Options struct {
	// NodeID names this node in its batons. RedeemAtIssuer, if not nil, calls RedeemBaton on another node.
	NodeID         string
	RedeemAtIssuer func(ctx context.Context, issuer string, id BatonID) BatonStatus
	// QueryFormerOwners, if not nil, reports whether AnswerPeriodQuery is true on any other node.
	QueryFormerOwners func(ctx context.Context, query PeriodQuery) bool
	// QueryEntryNode calls FailureLog.AnswerQuery on another node. It is required if a Target has that node's Delivery.
	QueryEntryNode func(ctx context.Context, query FailureQuery) (Failure, error)
	// BatonKeys verify the sender in a baton, and the first signs it.
	BatonKeys []string
	// UnusedBatons is the result of Close in the node's previous process. No other Server may get it.
	UnusedBatons UnusedBatons
	// StreamTimeout is how long a stream keeps its session without a request. Default 30 s.
	StreamTimeout time.Duration
	// MaxResponseBytes bounds the results in a response. Default 32 MiB.
	MaxResponseBytes int
	// Memory, if not nil, provides the memory of the streams that wait for their next request.
	Memory *resource.Pool
}

// Target is the authorized database of one request.
type Target struct {
	Tenant   chain.TenantID
	ReadOnly bool
	// Memory is charged for the decoded request and its response. The caller releases it after the call.
	Memory *resource.Allowance
	// Decoding schedules the decoding of the body. The zero Task never waits.
	Decoding *timeslice.Task
	// Owner is charged for the stream between its requests.
	Owner resource.Owner
	// Ownership is shared by the sessions of the database until its owner changes. It is nil for one that cannot change.
	Ownership *engine.Ownership
	// OpenSession opens a session that enforces ReadOnly.
	OpenSession func(ctx context.Context) (*engine.Session, error)
	// AdmitToSession, if not nil, may refuse a request once it has a session, new or resumed.
	AdmitToSession func() error
	// AdmitStatements, if not nil, does the same given the text of each statement that the request may run.
	AdmitStatements func(statements []string) error
	// Delivery and TenantName are those of a request over HTTP.
	Delivery   Delivery
	TenantName string
}

// Stats holds a Server's gauges.
type Stats struct {
	// IdleStreams counts the streams that are waiting for their next request.
	IdleStreams int
}

// Server serves the streams of all tenants of a node. It is safe for concurrent use.
type Server struct {
	// Failures must get every request over HTTP that fails as a whole on this node.
	Failures *FailureLog
	options  Options
	batons   *batonTable
	periods  *periodTable
}

// NewServer returns a Server.
func NewServer(options Options) *Server {
	options.MaxResponseBytes = cmp.Or(options.MaxResponseBytes, 32<<20)
	batons := newBatonTable(cmp.Or(options.StreamTimeout, 30*time.Second), options.UnusedBatons)
	periods := loadPeriods(options.UnusedBatons[SavedPeriods])
	options.UnusedBatons = nil
	return &Server{Failures: newFailureLog(), options: options, batons: batons, periods: periods}
}

// ServeBody serves a pipeline or a cursor over HTTP.
//
// If the request fails as a whole, ServeBody writes nothing, closes the
// stream and returns the error, for the caller to retry or pass to WriteError.
// Neither it nor an earlier delivery with its baton committed anything then,
// unless the error's code is failure.OutcomeUnknown.
func (s *Server) ServeBody(ctx context.Context, writer http.ResponseWriter, data []byte, format Format, target Target) error {
	body, err := decodeBody(data, format, target.Memory, target.Decoding)
	if err != nil {
		return err
	}
	return s.serveDecoded(ctx, writer, &body, format, target)
}

// Stats returns the current gauges.
func (s *Server) Stats() Stats { return Stats{IdleStreams: s.batons.countStreams()} }

// Close closes the idle streams, and each other stream when its request ends. It returns the unused batons.
func (s *Server) Close() UnusedBatons {
	unused := s.batons.close()
	if saved := savePeriods(s.periods); len(saved) > 0 {
		unused[SavedPeriods] = saved
	}
	s.periods.Purge()
	return unused
}

func (s *Server) serveDecoded(
	ctx context.Context, writer http.ResponseWriter, body *requestBody, format Format, target Target,
) error {
	var mark refusalMark
	body.baton, mark = cutRefusalMark(body.baton)
	current, rejection, err := s.openStream(ctx, body, target)
	if body.runningBaton != nil {
		defer s.batons.endRequest(*body.runningBaton)
	}
	if err != nil {
		return err
	}
	if body.message == nil {
		if mark == markNone && s.hasFailedRequest(ctx, current, body.baton, target.Delivery) {
			mark = markAborted
		}
		s.recordDelivery(current, target.Delivery)
	}
	current.replaceEndedSession(ctx, body, target, mark)
	current.applyMark(ctx, mark, body)
	if target.AdmitToSession != nil {
		rejection = cmp.Or(rejection, target.AdmitToSession())
	}
	if target.AdmitStatements != nil && rejection == nil {
		rejection = target.AdmitStatements(body.listStatements(&current.sqlStore))
	}
	output := newEncoder(s.options.MaxResponseBytes, format.IsCursor, target.Memory, body.resultCount*resultBytes)
	defer output.release()
	wire := output.selectEncoding(format.Encoding)
	if output.message = body.message; body.message == nil && !format.IsCursor {
		wire.beginPipeline()
	}
	handler := requestHandler{stream: current, output: output, wire: wire, rejection: rejection}
	if err := handler.runBody(ctx, body); err != nil {
		current.close()
		s.confirmAbandonedCommit(ctx, current)
		return err
	}
	s.recordConfirmed(current)
	// A stream whose session has failed keeps a baton too. Given none,
	// @libsql/client would continue its transaction on a new stream.
	var next string
	if !current.isClosed {
		suspended := s.suspendStream(current, body, target)
		next = suspended.encode(current.scope)
		if body.message != nil && suspended.kind == streamInTransaction {
			writer.Header().Set(noBoundaryHeader, "true")
		}
		if body.message != nil && (suspended.kind == streamInTransaction || suspended.kind == streamFailed) {
			fallback := baton{kind: streamPortable, issuer: s.options.NodeID, state: current.session.AppendStateAfterRollback(nil)}
			writer.Header().Set(fallbackHeader, fallback.encode(current.scope))
		}
	}
	if body.message == nil {
		wire.writeBaton(next)
	} else if writer.Header().Set(batonHeader, next); handler.hasUnstartedTransaction {
		writer.Header().Set(unstartedHeader, "true")
	}
	writeResponse(writer, http.StatusOK, format.Encoding, &output.responseBuffer)
	return nil
}

func writeResponse(writer http.ResponseWriter, status int, encoding Encoding, body *responseBuffer) {
	header := writer.Header()
	header["Content-Type"] = contentTypes[encoding]
	header["Content-Length"] = []string{strconv.Itoa(body.getLength())}
	writer.WriteHeader(status)
	if body.writeTo(writer) != nil {
		*body = responseBuffer{} // The client has disconnected, but HTTP/2 may still be reading a chunk.
	}
}

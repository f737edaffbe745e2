// Package hrana serves versions 2 and 3 of libSQL's Hrana protocol over HTTP with JSON.
//
// A response is built in memory and sent only after engine.Session.Confirm has
// succeeded, so neither rows nor error messages reveal unconfirmed state.
package hrana

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// maxPreallocatedBodyBytes bounds what is allocated on the word of a Content-Length header.
const maxPreallocatedBodyBytes = 64 << 10

// jsonContentType has no charset, because @libsql/client compares it exactly.
var jsonContentType = []string{"application/json"}

// Options configures a Server. Zero selects the default.
type Options struct {
	// StreamTimeout is how long a stream stays open without a request. Default 30 s.
	StreamTimeout time.Duration
	// MaxRequestBytes bounds a request body. Default 16 MiB.
	MaxRequestBytes int64
	// MaxResponseBytes bounds the results in a response. Default 32 MiB.
	MaxResponseBytes int
}

// Target is the authorized database of one request.
type Target struct {
	Tenant   chain.TenantID
	ReadOnly bool
	// OpenSession opens a session that enforces ReadOnly. It is called only for a request without a baton.
	OpenSession func(ctx context.Context) (*engine.Session, error)
}

// Stats holds a Server's gauges.
type Stats struct {
	// IdleStreams counts the streams that are waiting for their next request.
	IdleStreams int
}

// Server serves the streams of all tenants of a node. It is safe for concurrent use.
type Server struct {
	options Options
	streams *streamTable
}

// NewServer returns a Server.
func NewServer(options Options) *Server {
	options.MaxRequestBytes = cmp.Or(options.MaxRequestBytes, 16<<20)
	options.MaxResponseBytes = cmp.Or(options.MaxResponseBytes, 32<<20)
	return &Server{options: options, streams: newStreamTable(cmp.Or(options.StreamTimeout, 30*time.Second))}
}

// ServePipeline serves v2/pipeline and v3/pipeline.
//
// If the request fails as a whole, ServePipeline writes nothing, closes the
// stream and returns the error, for the caller to retry or pass to WriteError.
// Neither it nor an earlier delivery with its baton committed anything then,
// unless the error's code is failure.OutcomeUnknown.
func (s *Server) ServePipeline(writer http.ResponseWriter, request *http.Request, target Target) error {
	return s.serve(writer, request, target, false)
}

// ServeCursor serves v3/cursor. It reports errors as ServePipeline does.
func (s *Server) ServeCursor(writer http.ResponseWriter, request *http.Request, target Target) error {
	return s.serve(writer, request, target, true)
}

// Stats returns the current gauges.
func (s *Server) Stats() Stats { return Stats{IdleStreams: s.streams.countStreams()} }

// Close closes the idle streams, and each other stream when its request ends.
func (s *Server) Close() { s.streams.close() }

func (s *Server) serve(writer http.ResponseWriter, request *http.Request, target Target, isCursor bool) error {
	data, err := s.readBody(writer, request)
	if err != nil {
		return err
	}
	body, err := decodeBody(data, isCursor)
	if err != nil {
		return err
	}
	current, err := s.openStream(request.Context(), &body, target)
	if err != nil {
		return err
	}
	output := newEncoder(s.options.MaxResponseBytes, isCursor)
	defer output.release()
	handler := requestHandler{stream: current, output: output}
	if err := handler.runBody(request.Context(), &body); err != nil {
		current.close()
		return err
	}
	// A stream whose session has failed keeps a baton too. Given none,
	// @libsql/client would continue its transaction on a new stream.
	baton := "null"
	if !current.isClosed {
		baton = `"` + s.streams.suspendStream(current, target) + `"`
	}
	if isCursor {
		output.buffer = slices.Insert(output.buffer, 0, []byte(`{"baton":`+baton+`,"base_url":null}`+"\n")...)
	} else {
		output.writeRaw(`,"baton":` + baton + `,"base_url":null}`)
	}
	writeResponse(writer, http.StatusOK, output.buffer)
	return nil
}

func (s *Server) openStream(ctx context.Context, body *requestBody, target Target) (*stream, error) {
	if body.baton != "" {
		return s.streams.resumeStream(body, target)
	}
	session, err := target.OpenSession(ctx)
	return &stream{session: session}, err
}

func (s *Server) readBody(writer http.ResponseWriter, request *http.Request) (data []byte, err error) {
	limit := s.options.MaxRequestBytes
	if length := request.ContentLength; length > 0 && length <= min(limit, maxPreallocatedBodyBytes) {
		data = make([]byte, length)
		_, err = io.ReadFull(request.Body, data)
	} else {
		data, err = io.ReadAll(http.MaxBytesReader(writer, request.Body, limit))
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, failure.Errorf(failure.TooLarge, "the request body exceeds the limit of %d bytes", limit)
	}
	if err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "read the request body: %w", err)
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return nil, newProtocolError(codeProtocolError, "the request body is empty")
	}
	return data, nil
}

func writeResponse(writer http.ResponseWriter, status int, body []byte) {
	header := writer.Header()
	header["Content-Type"] = jsonContentType
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // fails only if the client has disconnected
}

package hrana

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

const (
	helloTimeout        = 10 * time.Second
	defaultStallTimeout = time.Minute
	maxHelloBytes       = 8 << 10
	// maxSocketStreams bounds the open streams of a socket. At maxUnansweredCount it is not read any further.
	maxSocketStreams   = 1024
	maxUnansweredCount = 1024
	maxIdleWorkers     = 32
	// bulkMessageBytes is the memory above which a message is refused earlier than smaller ones.
	bulkMessageBytes = 1 << 20
)

// SocketOptions connects a WebSocket to its node.
type SocketOptions struct {
	MaxMessageBytes int64
	// Authenticate checks the token of a hello.
	Authenticate func(token string) (*SocketCaller, error)
	// StallTimeout bounds a pause inside a message or between the fetches of a cursor, and the time
	// for which a socket stays open without a valid token. Default 1 min.
	StallTimeout time.Duration
	// When Stopping ends, the socket answers the messages that it has read, and closes.
	Stopping context.Context
	// BeginMessage, if not nil, is called when a message is queued on its stream, and end, unless nil, when it is answered.
	BeginMessage func() (end func())
}

// SocketCaller is the sender of a hello, and of the messages that follow it.
type SocketCaller struct {
	// Owner is charged for their memory, and CPUShare for decoding large ones.
	Owner    resource.Owner
	CPUShare *timeslice.Group
	// RouteMessage passes message to ServeMessage on the tenant's owner. That may write an error, or return it.
	RouteMessage RouteFunc
	// Authorize, if not nil, returns nil if the owner would now accept a message.
	Authorize func(ctx context.Context) error
	// FindRefusal, if not nil, returns the owner's refusal of the token, or nil if there is none or no answer.
	FindRefusal func(ctx context.Context) error
}

// RouteFunc delivers message to the owner of its tenant.
type RouteFunc func(ctx context.Context, writer http.ResponseWriter, message *Message) error

// socket is the state of one WebSocket. Except for the first group of fields, only its reader uses it.
type socket struct {
	SocketOptions
	// ctx ends when the client disconnects.
	ctx        context.Context
	connection *socketConn
	workers    *parallel.Workers
	unanswered chan struct{}
	// latestCaller is a copy of caller.
	latestCaller atomic.Pointer[SocketCaller]

	pool             *resource.Pool
	caller           *SocketCaller
	memory           resource.Allowance
	stored           sqlStore
	streams, cursors map[int32]*socketStream
}

// ServeSocket serves Hrana over WebSocket until the connection ends. It returns an error only if it has written nothing.
func (s *Server) ServeSocket(writer http.ResponseWriter, request *http.Request, options SocketOptions) error {
	connection, err := upgradeConnection(writer, request)
	if connection == nil {
		return err
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	options.StallTimeout = cmp.Or(options.StallTimeout, defaultStallTimeout)
	current := &socket{
		SocketOptions: options, ctx: ctx, connection: connection, pool: s.options.Memory,
		workers: parallel.NewWorkers(maxIdleWorkers), unanswered: make(chan struct{}, maxUnansweredCount),
		streams: map[int32]*socketStream{}, cursors: map[int32]*socketStream{},
	}
	context.AfterFunc(ctx, connection.abort)
	go current.watchToken()
	defer context.AfterFunc(options.Stopping, func() {
		connection.stopReading(failure.Errorf(failure.Unavailable, "the node is stopping"))
	})()
	if err = current.readMessages(); errors.Is(err, errDisconnected) {
		cancel()
	}
	for _, stream := range current.streams {
		stream.enqueueMessage(&Message{request: streamRequest{kind: "close_stream"}, caller: current.caller})
	}
	current.workers.Close()
	current.memory.Release()
	connection.closeWithError(err)
	return nil
}

// watchToken closes the socket, and so frees its memory, once two consecutive checks have refused the same hello.
func (s *socket) watchToken() {
	var refused *SocketCaller
	for contextutil.Sleep(s.ctx, s.StallTimeout/2) {
		caller := s.latestCaller.Load()
		if caller == nil || caller.FindRefusal == nil {
			continue
		}
		switch err := caller.FindRefusal(s.ctx); {
		case err == nil:
			refused = nil
		case refused == caller:
			s.connection.stopReading(err)
			return
		default:
			refused = caller
		}
	}
}

func (s *socket) readMessages() error {
	helloTimer := time.AfterFunc(helloTimeout, func() {
		s.connection.stopReading(newProtocolError(codeProtocolError, "no hello arrived within %s", helloTimeout))
	})
	defer helloTimer.Stop()
	for {
		message := &Message{encoding: s.connection.encoding, caller: s.caller}
		err := s.readMessage(message)
		switch {
		case err == nil && message.isHello:
			helloTimer.Stop()
			err = s.handleHello(message.token)
		case err == nil && s.caller == nil:
			err = newProtocolError(codeProtocolError, "the first message must be a hello")
		case err == nil:
			s.dispatchRequest(message)
			continue
		}
		if message.memory.Release(); err != nil {
			return err
		}
	}
}

func (s *socket) readMessage(message *Message) (err error) {
	maxBytes := int64(maxHelloBytes)
	if s.caller != nil {
		maxBytes, message.memory = s.MaxMessageBytes, s.pool.NewAllowance(s.caller.Owner, bulkMessageBytes)
	}
	if message.data, err = s.connection.readMessage(maxBytes, &message.memory, s.StallTimeout); err != nil {
		return err
	}
	message.pongCount, message.arrivalTime = s.connection.pongCount, time.Now()
	var decoding timeslice.Task
	if len(message.data) > maxShortMessageBytes {
		decoding.Start(s.ctx, s.caller.CPUShare)
		decoding.MarkLong()
		defer decoding.Finish()
	}
	return decodeMessage(message, &message.memory, &decoding)
}

func (s *socket) handleHello(token string) error {
	caller, err := s.Authenticate(token)
	s.connection.sendEncoded(nil, func(wire wireEncoder) { wire.writeHello(err) })
	if err != nil {
		return err
	}
	if s.caller == nil {
		s.memory = s.pool.NewAllowance(caller.Owner, bulkMessageBytes)
	}
	s.caller = caller
	s.latestCaller.Store(caller)
	return nil
}

// dispatchRequest answers message, or queues it on its stream.
func (s *socket) dispatchRequest(message *Message) {
	stream, err := s.applyRequest(message)
	if stream == nil {
		s.connection.sendOutcome(message, err)
		message.memory.Release()
		return
	}
	message.resolveStoredSQL(s.stored.storedSQL)
	stream.enqueueMessage(message)
}

// applyRequest changes the ids that are in use. It returns the stream that answers message, or nil if it is done.
func (s *socket) applyRequest(message *Message) (*socketStream, error) {
	stream, sql := s.streams[message.streamID], message.request.statement.sql
	switch kind := message.request.kind; {
	case kind == "store_sql":
		if err := s.reserveMemory(len(sql.text)); err != nil {
			return nil, err
		}
		return nil, s.stored.storeSQL(sql)
	case kind == "close_sql":
		s.stored.removeSQL(sql.id)
		return nil, nil
	case kind == "open_stream":
		return nil, s.openStream(message.streamID)
	case kind == "fetch_cursor", kind == "close_cursor":
		return s.findCursor(message.cursorID, kind == "close_cursor")
	case stream == nil:
		return nil, newProtocolError(codeProtocolError, "stream_id %d is not open", message.streamID)
	case kind == "close_stream":
		delete(s.streams, message.streamID)
		s.forgetCursor(stream)
	case kind == "open_cursor" && s.cursors[message.cursorID] != nil:
		return nil, newProtocolError(codeProtocolError, "cursor_id %d is already in use", message.cursorID)
	case kind == "open_cursor":
		s.forgetCursor(stream)
		stream.cursorID, s.cursors[message.cursorID] = message.cursorID, stream
	}
	return stream, nil
}

// reserveMemory charges the streams and the stored SQL, and addedBytes more.
func (s *socket) reserveMemory(addedBytes int) error {
	return s.memory.Resize(s.stored.measureMemory() + int64(len(s.streams)*streamBytes+addedBytes))
}

func (s *socket) openStream(id int32) error {
	if s.streams[id] != nil {
		return newProtocolError(codeProtocolError, "stream_id %d is already in use", id)
	}
	if len(s.streams) >= maxSocketStreams {
		return failure.Errorf(failure.RateLimited, "the WebSocket is at its limit of %d open streams", maxSocketStreams)
	}
	err := s.reserveMemory(streamBytes)
	if err == nil {
		s.streams[id] = &socketStream{socket: s, socketTransaction: socketTransaction{fallbackBaton: new("")}}
	}
	return err
}

func (s *socket) findCursor(id int32, isClosing bool) (*socketStream, error) {
	stream := s.cursors[id]
	if isClosing {
		delete(s.cursors, id)
	} else if stream == nil {
		return nil, newProtocolError(codeProtocolError, "cursor_id %d is not open", id)
	}
	return stream, nil
}

func (s *socket) forgetCursor(stream *socketStream) {
	if s.cursors[stream.cursorID] == stream {
		delete(s.cursors, stream.cursorID)
	}
}

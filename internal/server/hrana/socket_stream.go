package hrana

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	// maxFetchBytes ends a response to fetch_cursor before its max_count.
	maxFetchBytes = 32 << 10
	// closeStreamTimeout bounds the rollback that follows a disconnection.
	closeStreamTimeout = 5 * time.Second
)

// socketStream runs the messages of one stream of a socket, in order.
type socketStream struct {
	socket *socket
	// cursorID belongs to the socket's reader.
	cursorID int32

	mutex     sync.Mutex
	queue     []*Message
	isRunning bool

	// The goroutine that runs the queue owns the rest.
	cadence inbound.Cadence
	socketTransaction
	cursor socketCursor
}

// socketCursor holds the entries that have not been fetched, or why the batch did not run.
type socketCursor struct {
	entries []byte
	err     error
	memory  resource.Allowance
}

func (s *socketStream) enqueueMessage(message *Message) {
	s.socket.unanswered <- struct{}{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue = append(s.queue, message); !s.isRunning {
		s.isRunning = true
		s.socket.workers.Start(s.runQueue)
	}
}

func (s *socketStream) dequeueMessage() (next *Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning = len(s.queue) > 0; s.isRunning {
		next = s.queue[0]
		s.queue = slices.Delete(s.queue, 0, 1)
	}
	return next
}

func (s *socketStream) runQueue() {
	for message := s.dequeueMessage(); message != nil; message = s.dequeueMessage() {
		switch message.request.kind {
		case "close_stream":
			s.closeStream(message)
		case "open_cursor":
			s.openCursor(message)
		case "fetch_cursor":
			s.fetchCursor(message)
		case "close_cursor":
			s.replaceCursor(socketCursor{})
			s.socket.connection.sendOutcome(message, nil)
		default:
			if response, err := s.runSQL(message); err != nil {
				s.socket.connection.sendOutcome(message, err)
			} else {
				s.socket.connection.sendMessage(response)
			}
		}
		message.memory.Release()
		<-s.socket.unanswered
	}
}

func (s *socketStream) routeMessage(ctx context.Context, message *Message) (*messageResponse, error) {
	message.baton, message.IsSequential = s.baton, s.cadence.BeginRequest(time.Now())
	defer func() { s.cadence.EndRequest(time.Now()) }()
	response := &messageResponse{header: http.Header{}, memory: &message.memory}
	if err := message.caller.RouteMessage(ctx, response, message); err != nil || response.statusCode == http.StatusOK {
		return response, err
	}
	remote := new(engine.Error)
	if json.Unmarshal(response.body, remote) != nil || remote.Code == "" {
		return response, failure.Errorf(failure.OutcomeUnknown, "the owner answered with status %d", response.statusCode)
	}
	return response, remote
}

func (s *socketStream) closeStream(message *Message) {
	s.replaceCursor(socketCursor{})
	if _, hasSession := inspectBaton(s.baton); hasSession {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.socket.ctx), closeStreamTimeout)
		defer cancel()
		_, _ = s.routeMessage(ctx, message) // Otherwise the session ends by its own timeout.
	}
	if len(message.data) > 0 {
		s.socket.connection.sendOutcome(message, nil)
	}
}

func (s *socketStream) replaceCursor(next socketCursor) {
	s.cursor.memory.Release()
	s.cursor = next
}

// openCursor runs the whole batch, because no row may be sent before the session is confirmed.
func (s *socketStream) openCursor(message *Message) {
	entries, err := s.runSQL(message)
	s.replaceCursor(socketCursor{entries, err, message.memory})
	message.memory = resource.Allowance{}
	s.socket.connection.sendOutcome(message, err)
}

func (s *socketStream) fetchCursor(message *Message) {
	if s.cursor.err != nil {
		s.socket.connection.sendOutcome(message, s.cursor.err)
		return
	}
	s.socket.connection.sendEncoded(message, func(wire wireEncoder) {
		wire.beginResponse(message.request.kind)
		s.cursor.entries = wire.writeEntries(s.cursor.entries, message.maxCount)
		wire.endResponse()
	})
}

// messageResponse is the http.ResponseWriter that receives the owner's response.
type messageResponse struct {
	header     http.Header
	statusCode int
	body       []byte
	memory     *resource.Allowance
}

func (r *messageResponse) Header() http.Header { return r.header }

// WriteHeader cannot refuse the memory of the body, because the request may have committed.
func (r *messageResponse) WriteHeader(statusCode int) {
	length, _ := strconv.Atoi(r.header.Get("Content-Length"))
	r.memory.ForceResize(r.memory.GetUsedBytes() + int64(length))
	r.statusCode, r.body = statusCode, make([]byte, 0, length)
}

func (r *messageResponse) Write(data []byte) (int, error) {
	r.body = append(r.body, data...)
	return len(data), nil
}

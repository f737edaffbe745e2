package hrana

import (
	"context"
	"encoding/json"
	"errors"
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

// closeStreamTimeout bounds the rollback that follows a disconnection.
const closeStreamTimeout = 5 * time.Second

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
	refusedBegin refusedBegin
	cursor       *socketCursor
}

func (s *socketStream) enqueueMessage(message *Message) {
	if s.socket.BeginMessage != nil {
		message.end = s.socket.BeginMessage()
	}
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
			s.closeCursor()
			s.socket.connection.sendOutcome(message, nil)
		default:
			if response, err := s.runRequest(message); err != nil {
				s.socket.connection.sendOutcome(message, err)
			} else {
				s.socket.connection.sendMessage(response)
			}
		}
		message.memory.Release()
		<-s.socket.unanswered
		if message.end != nil {
			message.end()
		}
	}
}

func (s *socketStream) routeMessage(ctx context.Context, message *Message, mark refusalMark) (*messageResponse, error) {
	message.baton, message.IsSequential = s.baton+string(mark), s.cadence.BeginRequest(time.Now())
	defer func() { s.cadence.EndRequest(time.Now()) }()
	return sendMessage(ctx, message.caller.RouteMessage, message)
}

// SendEmptyMessage passes a message without any effect to route, and returns its error as a failure.Error.
func SendEmptyMessage(ctx context.Context, route RouteFunc) error {
	_, err := sendMessage(ctx, route, &Message{request: streamRequest{kind: "close_stream"}})
	if remote, ok := errors.AsType[*engine.Error](err); ok {
		return failure.Errorf(failure.Code(remote.Code), "%s", remote.Message)
	}
	return err
}

func sendMessage(ctx context.Context, route RouteFunc, message *Message) (*messageResponse, error) {
	response := &messageResponse{header: http.Header{}, memory: &message.memory}
	if err := route(ctx, response, message); err != nil || response.statusCode == http.StatusOK {
		return response, err
	}
	remote := new(engine.Error)
	if json.Unmarshal(response.body, remote) != nil || remote.Code == "" {
		return response, failure.Errorf(failure.OutcomeUnknown, "the owner answered with status %d", response.statusCode)
	}
	return response, remote
}

func (s *socketStream) closeStream(message *Message) {
	s.closeCursor()
	if _, hasSession := inspectBaton(s.baton); hasSession {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.socket.ctx), closeStreamTimeout)
		defer cancel()
		_, _ = s.routeMessage(ctx, message, markNone) // Otherwise the session ends by its own timeout.
	}
	if len(message.data) > 0 {
		s.socket.connection.sendOutcome(message, nil)
	}
}

// messageResponse is the http.ResponseWriter that receives the owner's response.
type messageResponse struct {
	header     http.Header
	statusCode int
	body       []byte
	memory     *resource.Allowance
}

func (r *messageResponse) Header() http.Header { return r.header }

// SetWriteDeadline does nothing, because Write never waits.
func (*messageResponse) SetWriteDeadline(time.Time) error { return nil }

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

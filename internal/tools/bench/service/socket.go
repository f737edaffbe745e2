package service

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/gorilla/websocket"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

// socket is a Hrana WebSocket. All clients of one tenant at one node share it, as those of one application do.
type socket struct {
	writeMutex sync.Mutex
	connection *websocket.Conn
	// closed is closed once err is set.
	closed chan struct{}
	err    error

	mutex sync.Mutex
	// streams is indexed by the id of each, which is also the id of its one request.
	streams, idle []*socketStream
}

type socketKey struct {
	entry  *Node
	tenant string
}

type socketStream struct {
	socket  *socket
	id      int
	message []byte
	results chan socketResult
}

type socketResult struct {
	txid uint64
	err  error
}

func (s *Service) getSocket(ctx context.Context, entry *Node, tenant string) (*socket, error) {
	s.socketMutex.Lock()
	defer s.socketMutex.Unlock()
	key := socketKey{entry, tenant}
	if s.sockets[key] != nil {
		return s.sockets[key], nil
	}
	address := "ws" + strings.TrimPrefix(entry.pool.address.JoinPath("db", tenant).String(), "http") + "/"
	dialer := websocket.Dialer{Subprotocols: []string{"hrana3"}}
	connection, response, err := dialer.DialContext(ctx, address, nil)
	if err == nil {
		_ = response.Body.Close() // It is empty.
		err = connection.WriteJSON(map[string]string{"type": "hello", "jwt": s.info.AdminToken})
	}
	if err != nil {
		return nil, failure.Errorf(measure.CodeNotSent, "connect to %s: %w", address, err)
	}
	s.sockets[key] = &socket{connection: connection, closed: make(chan struct{})}
	go s.sockets[key].readResponses()
	return s.sockets[key], nil
}

func (s *Service) closeSockets() {
	s.socketMutex.Lock()
	defer s.socketMutex.Unlock()
	for _, open := range s.sockets {
		_ = open.connection.Close() // Its reader reports the end.
	}
}

func (s *Service) openSocketStream(ctx context.Context, entry *Node, tenant string) (*socketStream, error) {
	shared, err := s.getSocket(ctx, entry, tenant)
	if err != nil {
		return nil, err
	}
	shared.mutex.Lock()
	if last := len(shared.idle) - 1; last >= 0 {
		defer shared.mutex.Unlock()
		stream := shared.idle[last]
		shared.idle = shared.idle[:last]
		return stream, nil
	}
	stream := &socketStream{socket: shared, id: len(shared.streams), results: make(chan socketResult, 1)}
	shared.streams = append(shared.streams, stream)
	shared.mutex.Unlock()
	// If this fails on the node, so does the stream's first request.
	const format = `{"type":"request","request_id":-1,"request":{"type":"open_stream","stream_id":%d}}`
	return stream, shared.writeMessage(fmt.Appendf(nil, format, stream.id))
}

func (s *socket) writeMessage(message []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.connection.WriteMessage(websocket.TextMessage, message)
}

func (s *socket) readResponses() {
	defer close(s.closed)
	for {
		_, message, err := s.connection.ReadMessage()
		if s.err = err; err != nil {
			return
		}
		_, rest, _ := bytes.Cut(message, []byte(`"request_id":`))
		digits := rest[:len(rest)-len(bytes.TrimLeft(rest, "0123456789"))]
		if id, err := strconv.Atoi(string(digits)); err == nil {
			s.mutex.Lock()
			stream := s.streams[id]
			s.mutex.Unlock()
			txid, err := parseCommitResponse(message)
			stream.results <- socketResult{txid, err}
		}
	}
}

// sendRequest returns the last txid in the response to the object that appendRequest encodes.
func (s *socketStream) sendRequest(ctx context.Context, appendRequest func([]byte) []byte) (uint64, error) {
	s.message = appendRequest(fmt.Appendf(s.message[:0], `{"type":"request","request_id":%d,"request":`, s.id))
	s.message = fmt.Appendf(s.message[:len(s.message)-1], `,"stream_id":%d}}`, s.id)
	err := s.socket.writeMessage(s.message)
	if err == nil {
		select {
		case result := <-s.results:
			return result.txid, result.err
		case <-s.socket.closed:
			err = s.socket.err
		case <-ctx.Done():
			err = ctx.Err()
			_ = s.socket.connection.Close() // The late response would be taken for that of the next request.
		}
	}
	return 0, failure.Errorf(failure.OutcomeUnknown, "no response on the WebSocket: %w", err)
}

func (s *socketStream) release() {
	s.socket.mutex.Lock()
	defer s.socket.mutex.Unlock()
	s.socket.idle = append(s.socket.idle, s)
}

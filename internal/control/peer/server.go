package peer

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"io"
	"net"
	"net/http"

	"bilberry.dev/bilberry/internal/base/failure"
)

const maxRequestBytes = 1 << 20

// Server answers other nodes. It is an http.Handler for PathPrefix.
type Server struct {
	node          string
	authorization []byte
	mux           http.ServeMux
}

// NewServer returns a Server that accepts callers who present secret and address node.
func NewServer(node, secret string) *Server {
	return &Server{node: node, authorization: []byte("Bearer " + secret)}
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch target := request.Header.Get(nodeHeader); {
	case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), s.authorization) != 1:
		writeJSON(writer, http.StatusUnauthorized, failure.Errorf(failure.Unauthorized, "the request does not carry this node's cluster_secret"))
	case target != s.node:
		writeJSON(writer, http.StatusMisdirectedRequest, failure.Errorf(failure.Unavailable, "this address belongs to node %q, expected %q", s.node, target))
	default:
		s.mux.ServeHTTP(writer, request)
	}
}

// Handle makes server answer the method with handler.
func (m Method[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	server.mux.HandleFunc("POST "+PathPrefix+string(m), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
		if err == nil {
			err = json.Unmarshal(body, &request)
		}
		if err != nil {
			writeJSON(writer, http.StatusBadRequest, failure.Errorf(failure.InvalidRequest, "decode the %s request: %w", m, err))
			return
		}
		response, err := handler(httpRequest.Context(), request)
		if err != nil {
			writeJSON(writer, http.StatusUnprocessableEntity, failure.From(err))
			return
		}
		writeJSON(writer, http.StatusOK, response)
	})
}

// HandleConnections passes each connection made by Client.Dial to handler, which closes it.
func (s *Server) HandleConnections(handler func(net.Conn)) {
	s.mux.HandleFunc("POST "+connectionPath, func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			writeJSON(writer, http.StatusInternalServerError, failure.From(err))
			return
		}
		// After a failed write, the handler's first read fails too.
		_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+upgradeProtocol+"\r\n\r\n")
		handler(connection)
	})
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The caller sees a truncated reply.
}

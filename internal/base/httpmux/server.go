package httpmux

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
)

const maxIdleWorkers = 256

// ServeConn passes the requests of a Client to handler until connection or ctx ends, and then closes it.
// begin precedes each request. If it returns false, the request is refused and the Client retires.
func ServeConn(ctx context.Context, connection net.Conn, handler http.Handler, begin func() (end func(), ok bool)) {
	workers := parallel.NewWorkers(maxIdleWorkers)
	defer workers.Close()
	s := &server{connection: newFramedConn(connection), handler: handler, running: map[uint64]*responseWriter{}}
	defer s.close()
	defer context.AfterFunc(ctx, func() { _ = s.connection.Close() })()
	ctx = context.WithoutCancel(ctx) // Each request would otherwise lock ctx twice.
	for next, err := s.connection.readFrame(); err == nil; next, err = s.connection.readFrame() {
		if next.kind != frameRequest {
			s.applySignal(next)
		} else if end, ok := begin(); !ok {
			s.connection.sendSignal(frameRefusal, next.id)
		} else {
			writer, payload := s.addRequest(ctx, next.id), next.payload
			workers.Start(func() {
				defer end()
				s.serveRequest(writer, payload)
			})
		}
	}
}

type server struct {
	connection framedConn
	handler    http.Handler

	mutex   sync.Mutex
	running map[uint64]*responseWriter
}

func (s *server) close() {
	s.mutex.Lock()
	for _, writer := range s.running {
		writer.cancel()
	}
	s.mutex.Unlock()
	go s.connection.Close() // The closing alert of TLS can wait for the network.
}

func (s *server) addRequest(ctx context.Context, id uint64) *responseWriter {
	writer := &responseWriter{connection: s.connection, id: id, header: http.Header{}}
	writer.window = make(chan struct{}, windowFrameCount)
	writer.ctx, writer.cancel = context.WithCancel(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.running[id] = writer
	return writer
}

func (s *server) removeRequest(writer *responseWriter) {
	writer.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.running, writer.id)
}

func (s *server) applySignal(signal frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch writer := s.running[signal.id]; {
	case writer == nil:
	case signal.kind == frameCancel:
		writer.cancel()
	case signal.kind == frameCredit && len(writer.window) > 0:
		<-writer.window
	}
}

func (s *server) serveRequest(writer *responseWriter, payload []byte) {
	defer s.removeRequest(writer)
	writer.memory = frameMemories.Get().(*frameMemory)
	defer frameMemories.Put(writer.memory)
	defer func() {
		recovered := recover()
		if recovered != nil {
			s.connection.sendSignal(frameAbort, writer.id)
		}
		if recovered != nil && recovered != any(http.ErrAbortHandler) {
			slog.Error("a multiplexed request panicked", "panic", recovered, "stack", string(debug.Stack()))
		}
	}()
	if request, err := decodeRequest(payload); err == nil {
		s.handler.ServeHTTP(writer, request.WithContext(writer.ctx))
	} else {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
	writer.WriteHeader(http.StatusOK)
	_ = s.connection.sendBuffer(frameEnd, writer.id, writer.buffer) // The Client sees the connection close.
}

func decodeRequest(payload []byte) (request http.Request, err error) {
	decoder := chain.NewDecoder(payload)
	request.Method, request.RequestURI = decoder.ReadString(), decoder.ReadString()
	header, body, err := cutHeader(decoder.ReadBytes(decoder.Len()))
	if err = cmp.Or(decoder.Err(), err); err != nil {
		return request, err
	}
	request.Header, request.ContentLength, request.Body = header, int64(len(body)), io.NopCloser(bytes.NewReader(body))
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	return request, err
}

type responseWriter struct {
	connection framedConn
	id         uint64
	ctx        context.Context
	cancel     context.CancelFunc
	header     http.Header
	// window has an element for each frame that the Client has not read.
	window chan struct{}
	// buffer is the next frame. It is nil before WriteHeader.
	buffer []byte
	memory *frameMemory
}

func (w *responseWriter) Header() http.Header { return w.header }

// SetReadDeadline does nothing, because the whole body has arrived.
func (*responseWriter) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing, because the Client's caller cancels a request whose reader makes no progress.
func (*responseWriter) SetWriteDeadline(time.Time) error { return nil }

func (w *responseWriter) WriteHeader(statusCode int) {
	if w.buffer == nil {
		w.buffer = appendHeader(binary.AppendUvarint(w.memory.beginFrame(), uint64(statusCode)), w.header)
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	for piece := range slices.Chunk(data, MaxBodyBytes) {
		if len(w.buffer)+len(piece) > frameHeaderBytes+MaxBodyBytes {
			if err := w.FlushError(); err != nil {
				return 0, err
			}
		}
		w.buffer = append(w.buffer, piece...)
	}
	return len(data), nil
}

// FlushError sends what has been written, once the window allows it. http.ResponseController calls it too.
func (w *responseWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	select {
	case w.window <- struct{}{}:
	case <-w.ctx.Done():
		return w.ctx.Err()
	}
	err := w.connection.sendBuffer(frameData, w.id, w.buffer)
	w.buffer = w.buffer[:frameHeaderBytes]
	return err
}

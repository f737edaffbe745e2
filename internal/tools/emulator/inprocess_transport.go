package emulator

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// inProcessTransport passes requests to a service as an HTTP server would.
type inProcessTransport struct {
	service  *service
	clientID string
}

func (t inProcessTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	// The whole body is buffered, as by a socket, so that an abandoned request can still take effect.
	body, err := readAndCloseBody(request)
	if err != nil {
		return nil, err
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	ctx, disconnect := context.WithCancel(request.Context())
	received := request.Clone(ctx)
	received.Body, received.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	if t.clientID != "" {
		received.Header.Set(objectstore.ClientIDHeader, t.clientID)
	}
	writer := &pipeResponseWriter{request: request, header: http.Header{}, response: make(chan *http.Response, 1)}
	writer.readClock = t.service.readClock
	writer.bodyReader, writer.bodyWriter = io.Pipe()
	go t.serveRequest(writer, received, disconnect)
	select {
	case response, isSent := <-writer.response:
		if !isSent {
			return nil, errDisconnect
		}
		return response, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func readAndCloseBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, max(0, request.ContentLength)+bytes.MinRead))
	_, err := body.ReadFrom(request.Body)
	return body.Bytes(), err
}

func (t inProcessTransport) serveRequest(writer *pipeResponseWriter, request *http.Request, disconnect context.CancelFunc) {
	defer disconnect()
	defer close(writer.response)
	defer context.AfterFunc(t.service.lifetime, disconnect)()
	// Only the first close of a pipe sets its error.
	abortBody := func() { writer.bodyWriter.CloseWithError(io.ErrUnexpectedEOF) }
	defer abortBody()
	defer context.AfterFunc(request.Context(), abortBody)()
	t.service.runUnlessClosed(func() {
		if t.service.serveS3(writer, request) == nil {
			writer.bodyWriter.Close()
		}
	})
}

// pipeResponseWriter hands a response to the client as soon as its header is written.
type pipeResponseWriter struct {
	request    *http.Request
	readClock  func() time.Time
	header     http.Header
	response   chan *http.Response
	bodyReader *io.PipeReader
	bodyWriter *io.PipeWriter
}

func (w *pipeResponseWriter) Header() http.Header { return w.header }

func (w *pipeResponseWriter) WriteHeader(status int) {
	w.header.Set("Date", w.readClock().UTC().Format(http.TimeFormat))
	contentLength, err := strconv.ParseInt(w.header.Get("Content-Length"), 10, 64)
	if err != nil {
		contentLength = -1
	}
	w.response <- &http.Response{
		StatusCode: status, Status: http.StatusText(status), Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: w.header, ContentLength: contentLength, Body: w.bodyReader, Request: w.request,
	}
}

func (w *pipeResponseWriter) Write(data []byte) (int, error) {
	if w.request.Method == http.MethodHead {
		return len(data), nil
	}
	return w.bodyWriter.Write(data)
}

// Flush has nothing to do, because the pipe has no buffer.
func (w *pipeResponseWriter) Flush() {}

package api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/client"
)

const (
	clientAddressHeader = "Bilberry-Client-Address"
	// firstReadBytes holds a typical SQL result, which then leaves in one write.
	firstReadBytes = 1 << 10
)

// forwardedHeaders must not include Idempotency-Key, with which http.Transport repeats a POST.
var forwardedHeaders = []string{"Authorization", "Content-Type", "Prefer"}

var proxyErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)

// forwardCall sends the call to the node at target, once, and relays the response.
// A call from a peer is refused instead, so a request makes at most one hop.
func (h *Handler) forwardCall(c *call, target peer.Address) error {
	if c.fromPeer {
		return failure.Errorf(failure.NotOwner, "node %s is not the owner", h.options.Config.NodeID)
	}
	targetURL, err := url.Parse(target.URL)
	if err != nil {
		return err
	}
	proxy := httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(targetURL)
			h.setForwardedContent(c, request.Out)
		},
		Transport:      onceTransport{h.forwarder.NewTransport(target)},
		ModifyResponse: acceptResponse,
		ErrorHandler:   func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cause },
		BufferPool:     copyBuffers{},
		ErrorLog:       proxyErrorLog,
	}
	// The proxy closes the body that it is given, which another attempt may need.
	inbound := *c.request
	inbound.Body = http.NoBody
	proxy.ServeHTTP(&c.writer, &inbound)
	if incomplete, ok := errors.AsType[bodyError](err); ok {
		return incomplete // The peer received an incomplete body, so the request had no effect.
	}
	return err
}

func (h *Handler) setForwardedContent(c *call, request *http.Request) {
	request.Header = http.Header{clientAddressHeader: {c.getClientAddress()}}
	for _, name := range forwardedHeaders {
		if values, found := c.request.Header[name]; found {
			request.Header[name] = values
		}
	}
	if c.isImport() {
		request.Body = io.NopCloser(&bodyReader{call: c, limit: h.options.Config.MaxImportBytes})
		request.Header.Set("Expect", "100-continue")
		return
	}
	request.GetBody = func() (io.ReadCloser, error) {
		if len(c.body) == 0 {
			return http.NoBody, nil
		}
		return io.NopCloser(bytes.NewReader(c.body)), nil
	}
	request.Body, _ = request.GetBody()
	request.ContentLength, request.TransferEncoding = int64(len(c.body)), nil
}

// acceptResponse waits for the first byte of the body, so that a failure before then can still be reported as an error.
func acceptResponse(response *http.Response) error {
	if response.StatusCode == http.StatusMisdirectedRequest {
		_, _ = io.Copy(io.Discard, response.Body) // Lets the transport reuse the connection.
		return failure.Errorf(failure.NotOwner, "the node at %s is not the owner", response.Request.URL.Host)
	}
	buffered := bufio.NewReaderSize(response.Body, firstReadBytes)
	if _, err := buffered.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return delivery.NewLostResponseError(response.Request, err)
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{buffered, response.Body}
	return nil
}

// onceTransport gives its errors the codes of delivery.SendRequest.
type onceTransport struct{ transport http.RoundTripper }

func (t onceTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return delivery.SendRequest(t.transport, request)
}

type copyBuffer [64 << 10]byte

type copyBuffers struct{}

var copyBufferPool = sync.Pool{New: func() any { return new(copyBuffer) }}

func (copyBuffers) Get() []byte { return copyBufferPool.Get().(*copyBuffer)[:] }

func (copyBuffers) Put(buffer []byte) { copyBufferPool.Put((*copyBuffer)(buffer)) }

// newPeerClient returns a client with which this node calls the public API of the node at target.
func (h *Handler) newPeerClient(target peer.Address) *client.Client {
	return client.New(target.URL, h.options.Config.ClusterSecret, client.Options{Transport: h.forwarder.NewTransport(target)})
}

package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/client"
)

const (
	clientAddressHeader = "Bilberry-Client-Address"
	// sequentialHeader tells the owner that the entry node's connection has a sequential client.
	sequentialHeader = "Bilberry-Sequential"
)

// forwardedHeaders must not include Idempotency-Key, with which http.Transport repeats a POST.
var forwardedHeaders = []string{"Authorization", "Content-Type", "Prefer", client.QueryTimeoutHeader}

// forwardedHeaderCount covers the headers of a forwarded request, with those that package peer adds.
const forwardedHeaderCount = 12

// maxSocketBufferBytes is how much of a relayed response Linux may hold for this node, by default.
const maxSocketBufferBytes = 6 << 20

type copyBuffer [64 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// ForwardCall sends the call to the node at target, once, and relays the response.
// A call from a peer is refused instead, so a request makes at most one hop.
// httputil.ReverseProxy makes a forwarded query slower, and is no shorter: see journal/request-forwarding.md.
func (g *Gateway) ForwardCall(c *Call, target peer.Address) error {
	if c.FromPeer {
		return failure.Errorf(failure.NotOwner, "node %s is not the owner", g.Config.NodeID)
	}
	descriptor, err := g.Resources.Descriptors.Reserve(c.GetOwner(), 1)
	if err != nil {
		return err
	}
	defer descriptor.Release()
	// The response is charged first, because a refusal after the request was sent could hide a commit.
	usedBytes := c.Memory.GetUsedBytes()
	if err := c.Memory.Charge(int64(len(copyBuffer{}))); err != nil {
		return err
	}
	defer c.Memory.ForceResize(usedBytes)
	if c.Message != nil {
		c.Body = c.Message.Encode()
		c.Memory.ForceResize(c.Memory.GetUsedBytes() + int64(len(c.Body)))
	}
	request, err := g.newForwardedRequest(c, target.URL)
	if err != nil {
		return err
	}
	response, err := delivery.SendRequest(g.Forwarder.NewTransport(target), request)
	if incomplete, ok := errors.AsType[bodyError](err); ok {
		return incomplete // The peer received an incomplete body, so the request had no effect.
	}
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusMisdirectedRequest {
		_, _ = io.Copy(io.Discard, response.Body) // Lets the transport reuse the connection.
		return failure.Errorf(failure.NotOwner, "node %s is not the owner", target.Node)
	}
	if response.StatusCode == http.StatusServiceUnavailable && c.MayTryOtherNode != nil && c.MayTryOtherNode(target) {
		return failure.Errorf(failure.NotOwner, "node %s has a fault", target.Node)
	}
	if err := c.relayResponse(response); err != nil {
		return delivery.NewLostResponseError(request, err)
	}
	return nil
}

func (g *Gateway) newForwardedRequest(c *Call, nodeURL string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(c.GetContext(), c.Request.Method, nodeURL+c.Request.URL.RequestURI(), bytes.NewReader(c.Body))
	if err != nil {
		return nil, err
	}
	request.Header = make(http.Header, forwardedHeaderCount)
	for _, name := range forwardedHeaders {
		if values, found := c.Request.Header[name]; found {
			request.Header[name] = values
		}
	}
	request.Header.Set(clientAddressHeader, c.getClientAddress())
	if c.OnlyAuthorizes {
		request.Header.Set(authorizeOnlyHeader, "true")
	}
	if c.IsSequential {
		request.Header.Set(sequentialHeader, "true")
	}
	if c.Endpoint.AddForwardedHeaders != nil {
		c.Endpoint.AddForwardedHeaders(c, request.Header)
	}
	if c.IsImport() {
		request.Body = io.NopCloser(&bodyReader{call: c, limit: g.Config.MaxImportBytes})
		request.ContentLength, request.GetBody = c.Request.ContentLength, nil
		request.Header.Set("Expect", "100-continue")
	}
	return request, nil
}

// relayResponse starts the response only with the first bytes of its body, so
// that a failure before then can still be reported as an error.
func (c *Call) relayResponse(response *http.Response) error {
	if err := c.chargeResponse(max(0, response.ContentLength)); err != nil {
		return err
	}
	buffer, _ := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	writer := relayWriter{&c.Writer, response}
	if _, err := io.CopyBuffer(writer, response.Body, buffer[:]); err != nil {
		return err
	}
	writer.startResponse()
	return nil
}

// chargeResponse can refuse only a large response to a WebSocket's message, which is held whole until the client reads.
func (c *Call) chargeResponse(byteCount int64) error {
	if c.Message != nil && byteCount > int64(len(copyBuffer{})) {
		return c.Memory.Charge(byteCount)
	}
	c.Memory.ForceResize(c.Memory.GetUsedBytes() + min(byteCount, maxSocketBufferBytes))
	return nil
}

type relayWriter struct {
	writer   *StatusWriter
	response *http.Response
}

func (w relayWriter) startResponse() {
	if w.writer.StatusCode != 0 {
		return
	}
	for name, values := range w.response.Header {
		if name != "Connection" {
			w.writer.Header()[name] = values
		}
	}
	w.writer.WriteHeader(w.response.StatusCode)
}

func (w relayWriter) Write(data []byte) (int, error) {
	w.startResponse()
	byteCount, err := w.writer.Write(data)
	if err == nil && w.response.ContentLength < 0 {
		err = http.NewResponseController(w.writer).Flush() // The rows of a cursor arrive as they are produced.
	}
	return byteCount, err
}

// NewPeerClient returns a client with which this node calls the public API of the node at target.
func (g *Gateway) NewPeerClient(target peer.Address) *client.Client {
	return client.New(target.URL, g.Config.ClusterSecret, client.Options{Transport: g.Forwarder.NewTransport(target)})
}

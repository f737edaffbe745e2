package node

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// echoingTransport never answers a probe. It flips a bit of the first pack, and echoes its checksum.
type echoingTransport struct {
	base        http.RoundTripper
	damagedPath atomic.Pointer[string]
	isReplaced  atomic.Bool
}

func (e *echoingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	const checksumHeader = "X-Amz-Checksum-Crc32c"
	switch path := request.URL.Path; {
	case request.Method != http.MethodPut:
	case strings.Contains(path, "/probes/"):
		<-request.Context().Done()
	case !strings.Contains(path, "/packs/"):
	case e.damagedPath.CompareAndSwap(nil, &path):
		body, _ := io.ReadAll(request.Body)
		body[0] ^= 1
		forwarded := request.Clone(request.Context())
		forwarded.Body = io.NopCloser(bytes.NewReader(body))
		forwarded.Header.Del(checksumHeader)
		response, err := e.base.RoundTrip(forwarded)
		if err == nil {
			response.Header.Set(checksumHeader, request.Header.Get(checksumHeader))
		}
		return response, err
	case path == *e.damagedPath.Load() && request.Header.Get("If-Match") != "":
		e.isReplaced.Store(true)
	}
	return e.base.RoundTrip(request)
}

func TestRestartingNodeReadsUploadsBackUntilItHasCheckedTheStore(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node-1", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	node.stop()

	transport := &echoingTransport{base: node.store.NewTransport("")}
	node.beforeRequest = func(*http.Request) { node.transport.Store(new(http.RoundTripper(transport))) }
	node.start()
	network.waitUntil(func() error {
		if !transport.isReplaced.Load() {
			return errors.New("the damaged pack was not replaced")
		}
		return nil
	})
}

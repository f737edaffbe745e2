package cluster

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var errProcessEnded = &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ENETDOWN}

// storeTransport carries the store requests of one process.
type storeTransport struct {
	process      *process
	source       string
	next         http.RoundTripper
	requestCount atomic.Int64
}

type roundTripResult struct {
	response *http.Response
	err      error
}

func (t *storeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	machine, ctx := t.process.machine, request.Context()
	request, err := bufferBody(request)
	if err == nil {
		err = machine.storePartition.waitUntilOpen(ctx)
	}
	if err != nil {
		return nil, err
	}
	// Cancelling a request that has left the machine does not always keep it from landing.
	isMutation := request.Method != http.MethodGet && request.Method != http.MethodHead
	if isMutation && (machine.paused.isClosed() || t.requestCount.Add(1)%2 == 0) {
		request = request.WithContext(context.WithoutCancel(ctx))
	}
	results := make(chan roundTripResult)
	go func() {
		response, err := t.sendRequest(request, isMutation)
		select {
		case results <- roundTripResult{response, err}:
		case <-ctx.Done():
			if err == nil {
				_ = response.Body.Close()
			}
		}
	}()
	select {
	case result := <-results:
		return result.response, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// bufferBody returns a copy of request that can be sent after its caller has reused the body's memory.
func bufferBody(request *http.Request) (*http.Request, error) {
	buffered := request.Clone(request.Context())
	if request.Body == nil || request.Body == http.NoBody {
		return buffered, nil
	}
	defer request.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, max(0, request.ContentLength)+bytes.MinRead))
	_, err := body.ReadFrom(request.Body)
	buffered.Body = io.NopCloser(body)
	return buffered, err
}

func (t *storeTransport) sendRequest(request *http.Request, isMutation bool) (*http.Response, error) {
	machine, lifetime := t.process.machine, t.process.lifetime
	if machine.paused.waitUntilOpen(lifetime) != nil {
		return nil, errProcessEnded
	}
	startTime := time.Now()
	response, err := t.next.RoundTrip(request)
	_, key, _ := strings.Cut(request.URL.Path, KeyPrefix)
	if output := machine.cluster.options.Trace; isMutation && err != nil {
		output.Printf(t.source, "store %s %s failed after %s: %v", request.Method, key, time.Since(startTime), err)
	} else if isMutation {
		output.Printf(t.source, "store %s %s size=%d status=%d", request.Method, key, request.ContentLength,
			response.StatusCode)
	}
	if lifetime.Err() == nil {
		machine.cluster.options.AfterStoreRequest(machine, request.Method, key)
		if hook := machine.cluster.options.AfterStoreResponse; hook != nil && err == nil {
			hook(machine, request.Method, key, response.StatusCode)
		}
	}
	if machine.paused.waitUntilOpen(lifetime) != nil && err == nil {
		_ = response.Body.Close()
		return nil, errProcessEnded
	}
	return response, err
}

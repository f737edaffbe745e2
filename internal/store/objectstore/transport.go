package objectstore

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sys/unix"
)

// maxIdleConnections per endpoint exceeds the parallelism of a restore, so connections are reused.
const maxIdleConnections = 256

// maxUnsentByteCount bounds what an upload can write to its socket ahead of the link. It does not limit the bytes in flight.
const maxUnsentByteCount = 128 << 10

// limitUnsentBytes makes the progress of an upload visible. A socket would accept megabytes at once,
// and the time that a slow link takes for them would count as a stall.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentByteCount) // A sandbox may lack it.
	})
}

func newHTTPClient() *awshttp.BuildableClient {
	client := awshttp.NewBuildableClient().WithDialerOptions(func(dialer *net.Dialer) { dialer.Control = limitUnsentBytes })
	return client.WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConns = 0
		transport.MaxIdleConnsPerHost = maxIdleConnections
		transport.DisableCompression = true
		transport.DialContext = bindDialToAttempt(transport.DialContext)
		// Bandwidth is limited per connection, and a hedge needs a connection of its own.
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP1(true)
	})
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// bindDialToAttempt ends a dial with the attempt that started it. http.Transport lets it continue
// for a later request, so on a store that accepts no connection the dials would accumulate.
func bindDialToAttempt(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		current, ok := ctx.Value(attemptContextKey{}).(*attempt)
		if !ok {
			return dial(ctx, network, address)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			select {
			case <-current.done:
				cancel()
			case <-ctx.Done():
			}
		}()
		connection, err := dial(ctx, network, address)
		if latency := time.Since(current.startedAt); err == nil && latency > maxUsefulLatency {
			// A full accept queue may be the only sign that the store is overloaded, and not unreachable.
			current.budget.recordLatency(latency)
		}
		return connection, err
	}
}

// selectHTTPClient applies options.Transport and options.OnServerTime to the network client.
func selectHTTPClient(client aws.HTTPClient, options Options) aws.HTTPClient {
	if options.Transport != nil {
		client = smithyhttp.ClientDoFunc(options.Transport.RoundTrip)
	}
	if options.OnServerTime == nil {
		return client
	}
	return smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
		sent := time.Now()
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		// A cache adds Age, and repeats the Date of the response that it stored.
		ageSeconds, _ := strconv.Atoi(response.Header.Get("Age"))
		if serverTime, err := http.ParseTime(response.Header.Get("Date")); err == nil && ageSeconds == 0 {
			options.OnServerTime(sent, time.Now(), serverTime)
		}
		return response, nil
	})
}

type attemptContextKey struct{}

// setAttemptByteCount counts the bytes that earlier attempts have received for the attempt of ctx, which continues after them.
func setAttemptByteCount(ctx context.Context, byteCount int) {
	if current, ok := ctx.Value(attemptContextKey{}).(*attempt); ok {
		current.byteCount.Store(int64(byteCount))
	}
}

// progressClient reports the body bytes of each request and response to its attempt.
type progressClient struct{ base aws.HTTPClient }

func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	current, ok := request.Context().Value(attemptContextKey{}).(*attempt)
	if !ok {
		return c.base.Do(request)
	}
	if request.ContentLength > 0 {
		// The SDK closes the original body after Do, which ends all reads of the caller's buffer.
		request = request.WithContext(request.Context())
		request.Body = progressReader{request.Body, current, &current.counters.bytesSent, request.ContentLength}
	}
	response, err := c.base.Do(request)
	if err != nil {
		return nil, err
	}
	current.responseSize.Store(response.ContentLength)
	current.recordProgress(0)
	if response.ContentLength > maxHedgedResponseSize {
		current.recordBulkProgress()
	}
	response.Body = progressReader{response.Body, current, &current.counters.bytesReceived, response.ContentLength}
	if needsCompleteBodies(request.Context()) {
		response.Body = &completeBody{ReadCloser: response.Body, contentRange: response.Header.Get("Content-Range")}
	}
	return response, nil
}

type progressReader struct {
	io.ReadCloser
	attempt   *attempt
	byteTotal *atomic.Int64
	bodySize  int64
}

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if byteCount > 0 {
		r.byteTotal.Add(int64(byteCount))
		r.attempt.recordProgress(byteCount)
		if r.bodySize > maxHedgedResponseSize {
			r.attempt.recordBulkProgress()
		}
	}
	return byteCount, err
}

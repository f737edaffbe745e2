package objectstore_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// proxyFunc handles a request in place of base.
type proxyFunc func(base http.RoundTripper, request *http.Request) (*http.Response, error)

type proxyTransport struct {
	base  http.RoundTripper
	proxy proxyFunc
}

func (t proxyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.proxy(t.base, request)
}

// openProxiedBucket returns a client behind proxy and one without it, for a bucket that holds data at otherKey and targetKey.
func openProxiedBucket(t *testing.T, data []byte, proxy proxyFunc) (proxied, direct *objectstore.Client) {
	server := emulatortest.StartInProcess(t, emulator.InProcessOptions{})
	direct = emulatortest.OpenInProcessClient(t, server, objectstore.Options{})
	putObject(t, direct, targetKey, data)
	putObject(t, direct, otherKey, data)
	store := emulatortest.Store{URL: emulator.FormatStoreURL(emulatortest.InProcessBucketAndPrefix, server.Endpoint())}
	return store.OpenClient(t, objectstore.Options{Transport: proxyTransport{server.NewTransport(""), proxy}}), direct
}

// responseFault replaces a response.
type responseFault func(ctx context.Context, response *http.Response) (*http.Response, error)

func injectFault(fault responseFault, isAffected func(*http.Request, *http.Response) bool) proxyFunc {
	return func(base http.RoundTripper, request *http.Request) (*http.Response, error) {
		response, err := base.RoundTrip(request)
		if err != nil || request.Method != http.MethodGet || !isAffected(request, response) {
			return response, err
		}
		defer response.Body.Close()
		return fault(request.Context(), response)
	}
}

func cutResponse(byteCount int64) responseFault {
	return func(_ context.Context, response *http.Response) (*http.Response, error) {
		content, err := io.ReadAll(io.LimitReader(response.Body, min(byteCount, response.ContentLength-1)))
		response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF)))
		return response, err
	}
}

func refuseResponse(status int) responseFault {
	return func(context.Context, *http.Response) (*http.Response, error) {
		return &http.Response{StatusCode: status, Header: http.Header{}, Body: http.NoBody}, nil
	}
}

// undeliveredResponseFaults deliver no byte of a body.
var undeliveredResponseFaults = map[string]responseFault{
	"cut after the headers": cutResponse(0),
	"status 502":            refuseResponse(http.StatusBadGateway),
	"status 403":            refuseResponse(http.StatusForbidden),
	"withheld": func(ctx context.Context, _ *http.Response) (*http.Response, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	},
}

func TestFailureOfAllLargeResponsesIsNotDamage(t *testing.T) {
	checkReads := func(name string, sizeLimit int64, fault responseFault) {
		t.Run(fmt.Sprint(name, " above ", sizeLimit), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				data := generateBytes(int(32 * sizeLimit))
				client, _ := openProxiedBucket(t, data, injectFault(fault, func(_ *http.Request, response *http.Response) bool {
					return response.ContentLength > sizeLimit
				}))
				_, err := objectstore.GetVerified(t.Context(), client, chain.NewObjectRef(targetKey, data))
				require.NoError(t, err)
				buffer := make([]byte, len(data)-20)
				require.NoError(t, client.ReadRange(t.Context(), targetKey, 10, buffer))
				require.True(t, bytes.Equal(data[10:len(data)-10], buffer))
			})
		})
	}
	for _, sizeLimit := range []int64{1400, 64 << 10} {
		checkReads("cut", sizeLimit, cutResponse(sizeLimit))
		checkReads("cut without Content-Length", sizeLimit, func(_ context.Context, response *http.Response) (*http.Response, error) {
			content, err := io.ReadAll(io.LimitReader(response.Body, sizeLimit))
			response.Header.Del("Content-Length")
			response.ContentLength, response.Body = -1, io.NopCloser(bytes.NewReader(content))
			return response, err
		})
		for name, fault := range undeliveredResponseFaults {
			checkReads(name, sizeLimit, fault)
		}
	}
}

func TestFailureOfEachResponseWithOneByteIsDamage(t *testing.T) {
	const damagedOffset = 700_001
	for name, fault := range undeliveredResponseFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				data := generateBytes(1 << 20)
				client, _ := openProxiedBucket(t, data, injectFault(fault, func(request *http.Request, response *http.Response) bool {
					var offset int64
					_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
					return strings.HasSuffix(request.URL.Path, targetKey) && offset <= damagedOffset && damagedOffset < offset+response.ContentLength
				}))
				_, err := objectstore.GetVerified(t.Context(), client, chain.NewObjectRef(targetKey, data))
				requireUnreadable(t, err, failure.ObjectCorrupt, targetKey)
			})
		})
	}
}

func TestResumedReadReturnsOneVersion(t *testing.T) {
	for _, newSize := range []int{0, 100, 1000, 2000} {
		synctest.Test(t, func(t *testing.T) {
			var (
				client, direct *objectstore.Client
				isReplaced     atomic.Bool
				expected       = objectstore.Object{Data: bytes.Repeat([]byte("n"), newSize)}
			)
			replaceObject := func(ctx context.Context, response *http.Response) (_ *http.Response, err error) {
				response, _ = cutResponse(500)(ctx, response)
				expected.ETag, err = direct.Put(t.Context(), targetKey, expected.Data, objectstore.PutOptions{})
				return response, err
			}
			client, direct = openProxiedBucket(t, generateBytes(1000), func(base http.RoundTripper, request *http.Request) (*http.Response, error) {
				if !isReplaced.Swap(true) {
					return injectFault(replaceObject, func(*http.Request, *http.Response) bool { return true })(base, request)
				}
				time.Sleep(10 * time.Second) // The first attempt ends before any hedge is answered.
				return base.RoundTrip(request)
			})
			object, err := client.Get(t.Context(), targetKey)
			require.NoError(t, err)
			require.Equal(t, expected, object)
		})
	}
}

// sharedLink gives large bodies turns of linkBlockSize bytes. A cancelled body still uses the turn that it has reserved.
type sharedLink struct {
	mutex  sync.Mutex
	freeAt time.Time
}

const (
	linkBlockSize     = 64 << 10
	linkBlockDuration = 650 * time.Millisecond
)

type sharedLinkBody struct {
	io.ReadCloser
	ctx  context.Context
	link *sharedLink
}

func (b sharedLinkBody) Read(buffer []byte) (int, error) {
	buffer = buffer[:min(len(buffer), linkBlockSize)]
	b.link.mutex.Lock()
	delay := max(0, time.Until(b.link.freeAt)) + linkBlockDuration*time.Duration(len(buffer))/linkBlockSize
	b.link.freeAt = time.Now().Add(delay)
	b.link.mutex.Unlock()
	if !contextutil.Sleep(b.ctx, delay) {
		return 0, b.ctx.Err()
	}
	byteCount, err := io.ReadFull(b.ReadCloser, buffer)
	if byteCount > 0 {
		return byteCount, nil
	}
	return 0, err
}

func (l *sharedLink) forwardRequest(base http.RoundTripper, request *http.Request) (*http.Response, error) {
	if request.ContentLength > linkBlockSize {
		var content bytes.Buffer
		// The wrapper hides Buffer.ReadFrom, which would choose the size of each read.
		_, err := io.CopyBuffer(struct{ io.Writer }{&content}, sharedLinkBody{request.Body, request.Context(), l}, make([]byte, linkBlockSize))
		if err != nil {
			return nil, err
		}
		request = request.WithContext(request.Context())
		request.Body = io.NopCloser(&content)
	}
	response, err := base.RoundTrip(request)
	if err == nil && response.ContentLength > linkBlockSize {
		response.Body = sharedLinkBody{response.Body, request.Context(), l}
	}
	return response, err
}

func TestConcurrentTransfersFinishOnASharedSlowLink(t *testing.T) {
	for method, transferCount := range map[string]int{http.MethodGet: 8, http.MethodPut: 12} {
		t.Run(method, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				data := generateBytes(4 << 20)
				client, _ := openProxiedBucket(t, data, new(sharedLink).forwardRequest)
				var transfers sync.WaitGroup
				for index := range transferCount {
					transfers.Go(func() {
						var err error
						if method == http.MethodGet {
							_, err = objectstore.GetVerified(t.Context(), client, chain.NewObjectRef(targetKey, data))
						} else {
							_, err = client.Put(t.Context(), fmt.Sprint("upload-", index), data, objectstore.PutOptions{})
						}
						assert.NoError(t, err)
					})
				}
				transfers.Wait()
				stats := client.Stats()
				assert.Less(t, stats.BytesReceived+stats.BytesSent, int64(transferCount*len(data)*5/4))
			})
		})
	}
}

func TestUploadCountsOnlyBytesNearTheLinkAsSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		time.Sleep(300 * time.Millisecond) // The client fills its socket meanwhile.
		cancel()
	}))
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		assert.NoError(t, connection.(*net.TCPConn).SetReadBuffer(64<<10))
		return ctx
	}
	server.Start()
	defer server.Close()
	client, err := objectstore.Open(t.Context(), "s3://bucket?endpoint="+server.URL, staticKeys)
	require.NoError(t, err)
	_, err = client.Put(ctx, targetKey, generateBytes(8<<20), objectstore.PutOptions{})
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, client.Stats().BytesSent/client.Stats().Requests[objectstore.MethodPut], int64(1<<20))
}

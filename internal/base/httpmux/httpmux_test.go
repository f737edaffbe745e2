package httpmux

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/task"
)

type fixture struct {
	*Client
	requests     *task.Group
	serverEnd    net.Conn
	runningCount atomic.Int64
}

// ServeHTTP repeats the body as often as the header Count says.
func (f *fixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	f.runningCount.Add(1)
	defer f.runningCount.Add(-1)
	body, _ := io.ReadAll(request.Body)
	count, _ := strconv.Atoi(request.Header.Get("Count"))
	writer.Header().Set("Path", request.URL.Path)
	writer.WriteHeader(http.StatusCreated)
	_, _ = writer.Write(bytes.Repeat(body, count))
	switch string(body) {
	case "wait":
		<-request.Context().Done()
	case "abort":
		panic(http.ErrAbortHandler)
	}
}

// runWithFixture also checks that an unused connection closes, and leaves no goroutine.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		f := &fixture{Client: NewClient(clientEnd), requests: task.NewGroup(t.Context()), serverEnd: serverEnd}
		var server sync.WaitGroup
		server.Go(func() { ServeConn(t.Context(), serverEnd, f, f.requests.Admit) })
		test(t, f)
		server.Wait()
	})
}

func (f *fixture) post(ctx context.Context, body string, count int) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://node/a%20b", strings.NewReader(body))
	request.Header.Set("Count", strconv.Itoa(count))
	return f.RoundTrip(request)
}

func (f *fixture) fetchBody(ctx context.Context, body string, count int) (string, error) {
	response, err := f.post(ctx, body, count)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

// abandonResponse closes a response that has unread frames.
func (f *fixture) abandonResponse(ctx context.Context, body string) {
	if response, err := f.post(ctx, body, 4*MaxBodyBytes/len(body)); err == nil {
		time.Sleep(time.Millisecond) // The frames arrive before simulated time advances.
		_ = response.Body.Close()
	}
}

func TestUnreadResponseDelaysNoOtherRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		unread, err := f.post(t.Context(), "x", 100*MaxBodyBytes)
		require.NoError(t, err)
		require.Equal(t, http.StatusCreated, unread.StatusCode)
		require.Equal(t, "/a b", unread.Header.Get("Path"))
		var callers sync.WaitGroup
		for index := range 50 {
			callers.Go(func() {
				content, err := f.fetchBody(t.Context(), strconv.Itoa(index), index*10_000)
				assert.NoError(t, err)
				assert.Equal(t, strings.Repeat(strconv.Itoa(index), index*10_000), content)
			})
		}
		callers.Wait()
		synctest.Wait()
		require.EqualValues(t, 1, f.runningCount.Load())
		require.NoError(t, unread.Body.Close())
		synctest.Wait()
		require.Zero(t, f.runningCount.Load())
	})
}

// Requests reuse each other's channels and buffers.
func TestResponseReachesOnlyItsRequestDespiteCancellationsAndALostPeer(t *testing.T) {
	const callerCount, requestCount, lastRequestIndex = 6, 72, 60
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var callers sync.WaitGroup
		var completedCount atomic.Int64
		var isPeerLost atomic.Bool
		for caller := range callerCount {
			callers.Go(func() {
				for index := range requestCount {
					if caller == 0 && index == lastRequestIndex {
						isPeerLost.Store(true)
						assert.NoError(t, f.serverEnd.Close())
					}
					// The bodies and responses lie on both sides of frameMemory, of a frame and of the window.
					body := strings.Repeat(fmt.Sprintf("<%02d.%03d>", caller, index), []int{1, 500, 8000}[index%3])
					count, isCancelled := []int{1, 2, 1, 12, 1}[index%5], index%4 == 0
					if count > windowFrameCount && !isCancelled {
						f.abandonResponse(t.Context(), body)
					}
					ctx, cancel := context.WithCancel(t.Context())
					if isCancelled {
						go cancel()
					}
					content, err := f.fetchBody(ctx, body, count)
					cancel()
					expected := strings.Repeat(body, count)
					if err == nil {
						completedCount.Add(1)
						assert.Len(t, content, len(expected))
					} else if !isCancelled && !isPeerLost.Load() {
						assert.NoError(t, err)
					}
					assert.True(t, strings.HasPrefix(expected, content), "request %s got other data", body[:8])
				}
			})
		}
		callers.Wait()
		require.GreaterOrEqual(t, completedCount.Load(), int64(lastRequestIndex*3/4))
	})
}

func TestLongRequestOutlastsRetirementUntilItIsCancelled(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := f.fetchBody(ctx, "wait", 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		require.Zero(t, f.runningCount.Load())
	})
}

func TestOnlyARequestThatReachedNoHandlerMayBeRepeated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, count := range []int{0, MaxBodyBytes} {
			_, err := f.fetchBody(t.Context(), "abort", count)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
		time.AfterFunc(time.Second, func() {
			f.requests.Cancel()
			_, err := f.fetchBody(t.Context(), "wait", 0)
			assert.ErrorIs(t, err, ErrRetired)
			assert.NoError(t, f.serverEnd.Close())
		})
		_, err := f.fetchBody(t.Context(), "wait", 0)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.NotErrorIs(t, err, ErrRetired)
	})
}

package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestStopWaitsForCallsThatTheQueryTimeoutDoesNotBound(t *testing.T) {
	routes := append(new(Handler).listEndpoints(), new(Handler).newMessageEndpoint())
	for _, name := range []string{"verify", "snapshot", "compact", "move", "pipeline_v2", "socket_message"} {
		synctest.Test(t, func(t *testing.T) {
			h, route := &Handler{running: newRunningCalls()}, routes[slices.IndexFunc(routes, func(e endpoint) bool { return e.name == name })]
			end := h.running.addCall(newCall(nil, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), &route))
			timer := time.AfterFunc(time.Minute, end)
			h.WaitForRunningCalls(t.Context())
			if timer.Stop() {
				end()
				t.Errorf("the stop did not wait for the call %s", name)
			}
		})
	}
}

func TestStoppingNodeFinishesAPlacedForkAndRefusesTheNext(t *testing.T) {
	cluster := startCluster(t, 1)
	h, started := cluster.nodes[0].handler, make(chan struct{})
	var hasFinished atomic.Bool
	cluster.setJob(func(context.Context) error {
		close(started)
		<-h.running.others.Context().Done()
		time.Sleep(50 * time.Millisecond)
		hasFinished.Store(true)
		return nil
	})
	forkErrors := make(chan error, 1)
	go func() { forkErrors <- getError(h.forkForPeer(t.Context(), ForkRequest{Name: "first"})) }()
	<-started
	h.WaitForRunningCalls(t.Context())
	wasAwaited := hasFinished.Load()
	require.NoError(t, <-forkErrors)
	require.True(t, wasAwaited)
	requireCode(t, failure.NotOwner, getError(h.forkForPeer(t.Context(), ForkRequest{Name: "second"})))
}

func TestStopWaitsForTheQueuedMessagesOfASocket(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	fixture := node.createTenant("shop").fixture
	writer := fixture.OpenSession(t)
	require.NoError(t, writer.ExecuteScript(t.Context(), "CREATE TABLE queued(value); BEGIN IMMEDIATE"))
	socket, initialTxid := node.dialSocket(t, "shop"), fixture.Store.Position().Txid
	require.Empty(t, socket.sendHello(adminToken))
	require.Empty(t, socket.sendRequest(`"type":"open_stream","stream_id":0`))
	for range 10 {
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"type":"request","request":{"type":"execute",`+
			`"stmt":{"sql":"INSERT INTO queued SELECT count(*) FROM generate_series(1, 100000)"}}}`)))
	}
	// The inserts wait for the write lock, and this reply shows that the node has read them.
	require.Empty(t, socket.sendRequest(`"type":"open_stream","stream_id":1`))
	context.AfterFunc(node.handler.running.transfers.Context(), writer.Close)
	node.handler.WaitForRunningCalls(t.Context())
	require.Equal(t, initialTxid+10, fixture.Store.Position().Txid)
}

func TestStopWaitsForAnExportOnlyWhileItMakesProgress(t *testing.T) {
	const writeInterval, writeCount = 30 * time.Second, 40
	for name, testCase := range map[string]struct {
		writeBytes                      int
		stalls, isLater, isStopRepeated bool
		expected                        time.Duration
	}{
		"finishing":       {writeBytes: progressUnitBytes / 2, expected: writeCount * writeInterval},
		"stalling":        {writeBytes: progressUnitBytes, stalls: true, expected: writeCount*writeInterval + transferStopTimeout},
		"single bytes":    {writeBytes: 1, expected: transferStopTimeout},
		"of a later call": {writeBytes: progressUnitBytes, stalls: true, isLater: true, expected: transferStopTimeout},
		"signal repeated": {writeBytes: progressUnitBytes, isStopRepeated: true, expected: 7 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			repeatedStop := make(chan struct{})
			h := &Handler{running: newRunningCalls(), options: Options{RepeatedStop: repeatedStop}}
			beginExport := func() (*call, func()) {
				c := newCall(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), &endpoint{name: "export"})
				end := sync.OnceFunc(h.running.addCall(c))
				t.Cleanup(end)
				return c, end
			}
			if testCase.isStopRepeated {
				time.AfterFunc(testCase.expected, func() { close(repeatedStop) })
			}
			export, end := beginExport()
			stopDuration, startTime := make(chan time.Duration, 1), time.Now()
			go func() {
				h.WaitForRunningCalls(t.Context())
				stopDuration <- time.Since(startTime)
			}()
			if synctest.Wait(); testCase.isLater {
				export, _ = beginExport()
			}
			for range writeCount {
				time.Sleep(writeInterval)
				require.NoError(t, getError(export.writer.Write(make([]byte, testCase.writeBytes))))
			}
			if !testCase.stalls {
				end()
			}
			require.Equal(t, testCase.expected, <-stopDuration, name)
		})
	}
}

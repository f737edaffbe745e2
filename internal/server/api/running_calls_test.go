package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestShutdownTimeoutBoundsEveryCall(t *testing.T) {
	const timeout = 7 * time.Minute
	for name, testCase := range map[string]struct {
		callDuration, signalDelay, expected time.Duration
		isOperation                         bool
	}{
		"finishing call":      {callDuration: timeout - time.Second, expected: timeout - time.Second},
		"longer call":         {callDuration: time.Hour, expected: timeout},
		"finishing operation": {callDuration: time.Minute, isOperation: true, expected: time.Minute + resultPollDuration},
		"longer operation":    {callDuration: time.Hour, isOperation: true, expected: timeout},
		"repeated signal":     {callDuration: time.Hour, signalDelay: time.Second, expected: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			repeatedStop := make(chan struct{})
			h := &Handler{running: newRunningCalls(), options: Options{Config: config.Config{ShutdownTimeout: timeout}, RepeatedStop: repeatedStop}}
			add := h.running.addCall
			if testCase.isOperation {
				add = h.running.addOperation
			}
			time.AfterFunc(testCase.callDuration, add())
			time.AfterFunc(time.Millisecond, func() { h.running.addCall() }) // A later call, which never ends, is not awaited.
			if testCase.signalDelay > 0 {
				time.AfterFunc(testCase.signalDelay, func() { close(repeatedStop) })
			}
			startTime := time.Now()
			h.WaitForRunningCalls(t.Context())
			require.Equal(t, testCase.expected, time.Since(startTime), name)
			time.Sleep(2 * time.Hour)
		})
	}
}

func TestStopWaitsForAnAdminCallBeyondTheQueryTimeout(t *testing.T) {
	cluster := startCluster(t, 1, "query_timeout=1ms")
	node, started := cluster.nodes[0], make(chan struct{})
	node.createTenant("shop")
	var hasFinished atomic.Bool
	cluster.setJob(func(context.Context) error {
		close(started)
		time.Sleep(2500 * time.Millisecond)
		hasFinished.Store(true)
		return nil
	})
	var call sync.WaitGroup
	defer call.Wait()
	call.Go(func() { node.sendRequest(adminToken, "POST /v1/tenants/shop/sync", "") })
	<-started
	node.handler.WaitForRunningCalls(t.Context())
	require.True(t, hasFinished.Load())
}

func TestStoppingNodeFinishesAPlacedForkAndRefusesTheNext(t *testing.T) {
	cluster := startCluster(t, 1)
	h, started := cluster.nodes[0].handler, make(chan struct{})
	var hasFinished atomic.Bool
	cluster.setJob(func(context.Context) error {
		close(started)
		<-h.running.Context().Done()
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
	context.AfterFunc(node.handler.running.Context(), writer.Close)
	node.handler.WaitForRunningCalls(t.Context())
	require.Equal(t, initialTxid+10, fixture.Store.Position().Txid)
}

package hrana

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const testStallTimeout = 300 * time.Millisecond

// dialWithStallTimeout returns a socket after its hello. adjust changes the hello's caller.
func dialWithStallTimeout(t *testing.T, adjust func(*SocketCaller)) *testSocket {
	s := dialSocket(t, engine.Limits{}, func(options *SocketOptions) {
		caller, _ := options.Authenticate("valid")
		adjust(caller)
		options.StallTimeout = testStallTimeout
	})
	require.NoError(t, s.SetReadDeadline(time.Now().Add(time.Minute)))
	s.sendText(helloMessage)
	s.requireCodes("")
	return s
}

func TestStalledMessageClosesTheSocketButIdlingDoesNot(t *testing.T) {
	s := dialWithStallTimeout(t, func(*SocketCaller) {})
	time.Sleep(2 * testStallTimeout)
	s.runRequest(`{"type":"open_stream","stream_id":0}`, "")
	writer, err := s.NextWriter(websocket.TextMessage)
	require.NoError(t, err)
	_, err = writer.Write([]byte(strings.Repeat(" ", 50_000)))
	require.NoError(t, err)
	s.requireClosed(websocket.ClosePolicyViolation)
}

func TestUnfetchedCursorReleasesItsMemory(t *testing.T) {
	const resultBytes = 1 << 20
	for sql, expectedCode := range map[string]string{"SELECT": codeStreamExpired, insertSQL + " RETURNING": codeOutcomeUnknown} {
		s := dialWithStallTimeout(t, func(*SocketCaller) {})
		s.runRequest(`{"type":"open_stream","stream_id":0}`, "")
		s.runRequest(`{"type":"open_cursor","batch":{"steps":[{"stmt":{"sql":"`+sql+` zeroblob(2000000)"}}]}}`, "")
		require.Eventually(t, func() bool { return s.server.options.Memory.GetUsage().Reserved < resultBytes }, time.Minute, time.Millisecond)
		s.runRequest(`{"type":"fetch_cursor","cursor_id":0,"max_count":9}`, expectedCode)
	}
}

func TestSocketWithARefusedTokenIsClosed(t *testing.T) {
	s := dialWithStallTimeout(t, func(caller *SocketCaller) {
		caller.FindRefusal = func(context.Context) error { return failure.Errorf(failure.Unauthorized, "revoked") }
	})
	s.requireClosed(websocket.ClosePolicyViolation)
}

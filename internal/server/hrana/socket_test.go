package hrana

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const helloMessage = `{"type":"hello","jwt":"valid"}`

// testSocket is a client whose messages take the route of a forwarded one.
type testSocket struct {
	*testServer
	*websocket.Conn
	stop context.CancelFunc
	// refusalCount messages are refused before they reach the owner.
	refusalCount atomic.Int64
}

func dialSocket(t *testing.T, limits engine.Limits, adjustments ...func(*SocketOptions)) *testSocket {
	memory := resource.NewPool(resource.Memory, 1<<30)
	s := &testSocket{testServer: startServer(t, Options{Memory: memory}, limits)}
	caller := &SocketCaller{Owner: "tenant", RouteMessage: func(ctx context.Context, writer http.ResponseWriter, message *Message) error {
		if s.refusalCount.Add(-1) >= 0 {
			WriteError(writer, failure.Errorf(failure.RateLimited, "refused"))
			return nil
		}
		target := s.target
		target.Memory, target.Decoding = new(resource.Allowance), new(timeslice.Task)
		return s.server.ServeForwardedMessage(ctx, writer, message.Encode(), target)
	}}
	options := SocketOptions{MaxMessageBytes: 100_000, Authenticate: func(token string) (*SocketCaller, error) {
		if token != "valid" {
			return nil, failure.Errorf(failure.Unauthorized, "invalid token")
		}
		return caller, nil
	}}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	options.Stopping, s.stop = context.WithCancel(t.Context())
	ended := make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ended <- s.server.ServeSocket(writer, request, options)
	}))
	connection, response, err := new(websocket.Dialer).Dial("ws"+strings.TrimPrefix(server.URL, "http"), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	s.Conn = connection
	t.Cleanup(func() {
		_ = s.Close()
		require.NoError(t, <-ended)
		server.Close()
		require.Zero(t, s.Database.SessionCount())
		require.Zero(t, memory.GetUsage().Reserved)
	})
	return s
}

// openSocket returns a socket with stream 0.
func openSocket(t *testing.T, limits engine.Limits) *testSocket {
	s := dialSocket(t, limits)
	s.sendText(helloMessage)
	s.sendRequests(`{"type":"open_stream","stream_id":0}`)
	s.requireCodes("", "")
	return s
}

func (s *testSocket) sendText(text string) {
	require.NoError(s.t, s.WriteMessage(websocket.TextMessage, []byte(text)))
}

func (s *testSocket) sendRequests(requests ...string) {
	for _, request := range requests {
		s.sendText(`{"type":"request","request_id":1,"request":` + request + `}`)
	}
}

// requireCodes reads a message for each of expected, which is "" for a success. It returns the last.
func (s *testSocket) requireCodes(expected ...string) (last string) {
	s.t.Helper()
	for _, code := range expected {
		var message struct{ Error struct{ Code string } }
		_, data, err := s.ReadMessage()
		require.NoError(s.t, err)
		require.NoError(s.t, json.Unmarshal(data, &message))
		last = string(data)
		require.Equal(s.t, code, message.Error.Code, last)
	}
	return last
}

func (s *testSocket) requireClosed(expectedCode int) {
	s.t.Helper()
	_, _, err := s.ReadMessage()
	require.True(s.t, websocket.IsCloseError(err, expectedCode), "%v", err)
}

func TestSocketNeverCommitsTheRestOfAFailedTransaction(t *testing.T) {
	for _, code := range []string{engine.CodeBusy, string(failure.RateLimited)} {
		s, failed := openSocket(t, engine.Limits{}), make(chan struct{}, 10)
		if code == engine.CodeBusy {
			s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
				if failed <- struct{}{}; len(failed) == 1 {
					return &engine.Error{Code: code}
				}
				return nil
			}})
		} else {
			s.refusalCount.Store(1)
		}
		s.sendRequests(buildExecute("BEGIN IMMEDIATE"))
		time.Sleep(50 * time.Millisecond) // The error is on its way when the client sends the rest.
		s.sendRequests(buildExecute(insertSQL), buildExecute("COMMIT"))
		if code == engine.CodeBusy {
			s.requireCodes(code, string(failure.Unavailable), string(failure.Unavailable))
		} else {
			s.requireCodes("", code, engine.CodeTransactionAborted)
		}
		require.EqualValues(t, 1, s.Store.Position().Txid)
		s.sendRequests(buildExecute(insertSQL))
		s.requireCodes("")
	}
}

// The stream stays portable, so the messages after BEGIN would run on the tenant's next owner.
func TestSocketRefusesTheRestOfATransactionWhoseDatabaseClosedBeforeBegin(t *testing.T) {
	s, closing := openSocket(t, engine.Limits{}), enginetest.Open(t, enginetest.Options{}).Database
	s.sendRequests(buildExecute("SELECT 1"))
	s.requireCodes("")
	openSession := s.target.OpenSession
	s.target.OpenSession = func(ctx context.Context) (*engine.Session, error) {
		s.target.OpenSession = openSession
		defer closing.Close()
		return closing.OpenSession(ctx, false)
	}
	const code = string(failure.Unavailable)
	s.sendRequests(buildExecute("BEGIN"), buildExecute(insertSQL), buildExecute("COMMIT"))
	s.requireCodes("", code, engine.CodeTransactionAborted)
	require.EqualValues(t, 1, s.Store.Position().Txid)
}

func TestSocketStreamContinuesOnceItsLostTransactionIsEnded(t *testing.T) {
	s := openSocket(t, engine.Limits{TransactionTimeout: time.Millisecond})
	s.sendRequests(buildExecute("PRAGMA recursive_triggers=ON"), buildExecute("BEGIN IMMEDIATE"))
	s.requireCodes("", "")
	s.waitUntilNoSessions()
	for _, malformed := range []string{"COMMIT WORK", "END TRANSACTION; BEGIN"} {
		s.sendRequests(buildExecute(malformed))
		s.requireCodes(engine.CodeTransactionTimeout)
	}
	s.sendRequests(buildExecute(insertSQL), buildExecute("ROLLBACK"), buildExecute("PRAGMA recursive_triggers"))
	require.Contains(t, s.requireCodes(engine.CodeTransactionTimeout, "", ""), `"value":"1"`)
	require.EqualValues(t, 1, s.Store.Position().Txid)
}

func TestDisconnectionRollsBackTheOpenTransaction(t *testing.T) {
	s := openSocket(t, engine.Limits{TransactionTimeout: time.Hour})
	s.sendRequests(buildExecute("BEGIN"), buildExecute(insertSQL))
	s.requireCodes("", "")
	require.NoError(t, s.Close())
	require.Contains(t, s.postPipeline("", buildExecute(insertSQL)).getResult(0), `"last_insert_rowid":"1"`)
}

func TestStoppingSocketAnswersWhatItHasStarted(t *testing.T) {
	s := openSocket(t, engine.Limits{})
	s.SetHooks(enginetest.Hooks{Confirm: func(chain.Txid, bool) error {
		s.stop()
		time.Sleep(50 * time.Millisecond)
		return nil
	}})
	s.sendRequests(buildExecute(insertSQL))
	s.requireCodes("")
	s.requireClosed(websocket.CloseGoingAway)
}

func TestSocketSharesStoredSQLAndServesCursorsInParts(t *testing.T) {
	s := openSocket(t, engine.Limits{})
	const fetch = `{"type":"fetch_cursor","cursor_id":7,"max_count":2}`
	s.sendRequests(`{"type":"store_sql","sql_id":3,"sql":"SELECT zeroblob(300000)"}`,
		`{"type":"open_cursor","cursor_id":7,"batch":{"steps":[{"stmt":{"sql_id":3}}]}}`, `{"type":"close_sql","sql_id":3}`)
	s.requireCodes("", "", "")
	s.sendRequests(fetch, fetch)
	require.Regexp(t, `"step_begin".*"row".*"done":false`, s.requireCodes(""))
	require.Regexp(t, `\[\{"type":"step_end".*"done":true`, s.requireCodes(""))
	for request, expected := range map[string]string{
		`{"type":"execute","stmt":{"sql_id":3}}`:  codeSQLNotFound,
		`{"type":"get_autocommit","stream_id":9}`: codeProtocolError,
		`{"type":"open_stream","stream_id":0}`:    codeProtocolError,
		`{"type":"fetch_cursor","cursor_id":8}`:   codeProtocolError,
	} {
		s.sendRequests(request)
		s.requireCodes(expected)
	}
	for id := 1; id < maxSocketStreams; id++ {
		s.sendRequests(fmt.Sprintf(`{"type":"open_stream","stream_id":%d}`, id))
		s.requireCodes("")
	}
	s.sendRequests(`{"type":"open_stream","stream_id":-1}`)
	s.requireCodes(string(failure.RateLimited))
}

func TestSocketClosesOnInvalidInput(t *testing.T) {
	s := dialSocket(t, engine.Limits{})
	s.sendRequests(buildExecute(insertSQL))
	s.requireClosed(websocket.ClosePolicyViolation)

	s = dialSocket(t, engine.Limits{})
	s.sendText(`{"type":"hello","jwt":null}`)
	s.requireCodes(string(failure.Unauthorized))
	s.requireClosed(websocket.ClosePolicyViolation)

	s = dialSocket(t, engine.Limits{})
	s.sendText(helloMessage + strings.Repeat(" ", maxHelloBytes))
	s.requireClosed(websocket.CloseMessageTooBig)

	s = openSocket(t, engine.Limits{})
	s.sendRequests(buildExecute(strings.Repeat(" ", 100_000)))
	s.requireClosed(websocket.CloseMessageTooBig)

	s = openSocket(t, engine.Limits{})
	s.sendRequests(closeRequest)
	s.requireClosed(websocket.ClosePolicyViolation)
}

// FuzzServeProtobuf checks that every body is served or refused.
func FuzzServeProtobuf(f *testing.F) {
	step := appendBytesField(nil, 2, appendTextField(nil, 1, "SELECT 1"))
	conditionalStep := appendBytesField(step, 1, appendBytesField(nil, 3, appendVarintField(nil, 1, 0)))
	batch := appendBytesField(appendBytesField(nil, 1, step), 1, conditionalStep)
	f.Add(appendBytesField(nil, 2, batch), true)
	f.Add(appendBytesField(nil, 2, appendBytesField(nil, 3, appendBytesField(nil, 1, batch))), false)
	s := startServer(f, Options{}, engine.Limits{QueryTimeout: time.Second})
	f.Fuzz(func(t *testing.T, data []byte, isCursor bool) {
		target := s.target
		target.Memory, target.Decoding = new(resource.Allowance), new(timeslice.Task)
		for _, err := range []error{
			s.server.ServeBody(t.Context(), httptest.NewRecorder(), data, Format{Protobuf, isCursor}, target),
			decodeMessage(&Message{encoding: Protobuf, data: data}, target.Memory, target.Decoding),
		} {
			require.Contains(t, []string{"", codeProtocolError, codeStreamExpired, codeOutcomeUnknown}, getErrorCode(err))
		}
	})
}

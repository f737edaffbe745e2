package hrana

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"bilberry.dev/bilberry/internal/base/coalesce"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	protobufSubprotocol = "hrana3-protobuf"
	// socketBufferBytes is the size of the read buffer, of the write queue and of a fragment.
	socketBufferBytes   = 16 << 10
	initialMessageBytes = 2 << 10
	// maxShortMessageBytes is the size above which a message is decoded under the scheduler.
	maxShortMessageBytes = 256 << 10
	maxCloseReasonBytes  = 123
	closeTimeout         = time.Second
)

// subprotocols is in order of preference. Each version of the protocol includes the earlier ones.
var subprotocols = []string{protobufSubprotocol, "hrana3", "hrana2", "hrana1"}

var errDisconnected = errors.New("the WebSocket is closed")

// socketConn reads and writes whole messages. It has one reader, and any number of writers.
type socketConn struct {
	raw      *coalesce.Conn
	framed   *websocket.Conn
	encoding Encoding
	// pongCount is the number of the last ping that the client has answered. Only the reader uses it.
	pongCount uint64
	stopError atomic.Pointer[error]

	writeMutex contextutil.Mutex
	pingCount  uint64
}

// coalescingHijacker gives the WebSocket library a connection whose writes are coalesced.
type coalescingHijacker struct {
	http.ResponseWriter
	hijacked *coalesce.Conn
}

func (h *coalescingHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	h.hijacked = coalesce.NewConn(connection, socketBufferBytes)
	return h.hijacked, buffers, nil
}

// upgradeConnection returns neither a connection nor an error if the client has disconnected.
func upgradeConnection(writer http.ResponseWriter, request *http.Request) (_ *socketConn, refusal error) {
	upgrader := websocket.Upgrader{
		Subprotocols: subprotocols, ReadBufferSize: socketBufferBytes,
		CheckOrigin: func(*http.Request) bool { return true }, // The token is in a message, never in a cookie.
		Error: func(_ http.ResponseWriter, _ *http.Request, _ int, reason error) {
			refusal = failure.Errorf(failure.InvalidRequest, "this route needs a WebSocket handshake: %w", reason)
		},
	}
	hijacker := &coalescingHijacker{ResponseWriter: writer}
	framed, err := upgrader.Upgrade(hijacker, request, nil)
	if err != nil {
		return nil, refusal
	}
	c := &socketConn{raw: hijacker.hijacked, framed: framed}
	if framed.Subprotocol() == protobufSubprotocol {
		c.encoding = Protobuf
	}
	framed.SetPongHandler(func(payload string) error {
		count, _ := binary.Uvarint([]byte(payload))
		c.pongCount = max(c.pongCount, count)
		return nil
	})
	// The library's answer to a close frame must be sent before the connection is aborted.
	answerClose := framed.CloseHandler()
	framed.SetCloseHandler(func(code int, text string) error {
		defer c.raw.WaitUntilSent()
		return answerClose(code, text)
	})
	return c, nil
}

// readMessage charges the message's buffer to memory as it arrives. A message may not pause for stallTimeout.
func (c *socketConn) readMessage(maxBytes int64, memory *resource.Allowance, stallTimeout time.Duration) (data []byte, _ error) {
	c.setReadDeadline(time.Time{})
	_, reader, err := c.framed.NextReader()
	for err == nil {
		if len(data) == cap(data) {
			capacity := min(max(2*len(data), initialMessageBytes), int(maxBytes)+1)
			if err := memory.Charge(int64(capacity - len(data))); err != nil {
				return nil, err
			}
			data = append(make([]byte, 0, capacity), data...)
		}
		c.setReadDeadline(time.Now().Add(stallTimeout))
		var byteCount int
		byteCount, err = reader.Read(data[len(data):cap(data)])
		if data = data[:len(data)+byteCount]; int64(len(data)) > maxBytes {
			return nil, failure.Errorf(failure.TooLarge, "the message exceeds the limit of %d bytes", maxBytes)
		}
	}
	if stopError := c.stopError.Load(); stopError != nil {
		return nil, *stopError
	}
	if netError, ok := errors.AsType[net.Error](err); ok && netError.Timeout() && reader != nil {
		return nil, newProtocolError(codeProtocolError, "the message made no progress for %s", stallTimeout)
	}
	if reader == nil || !errors.Is(err, io.EOF) {
		return nil, errDisconnected
	}
	return data, nil
}

// setReadDeadline keeps the deadline of stopReading.
func (c *socketConn) setReadDeadline(deadline time.Time) {
	if _ = c.raw.SetReadDeadline(deadline); c.stopError.Load() != nil { // A closed connection ends the read too.
		_ = c.raw.SetReadDeadline(time.Now())
	}
}

// stopReading makes readMessage fail with reason.
func (c *socketConn) stopReading(reason error) {
	c.stopError.Store(&reason)
	_ = c.raw.SetReadDeadline(time.Now()) // A closed connection ends the read too.
}

// sendMessage has no result, because a failed write closes the connection and so ends its reader.
func (c *socketConn) sendMessage(data []byte) {
	messageType := websocket.TextMessage
	if c.encoding == Protobuf {
		messageType = websocket.BinaryMessage
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if writer, err := c.framed.NextWriter(messageType); err == nil {
		for piece := range slices.Chunk(data, socketBufferBytes) {
			_, _ = writer.Write(piece)
		}
		_ = writer.Close()
	}
}

// sendEncoded sends the short answer to message that write encodes.
func (c *socketConn) sendEncoded(message *Message, write func(wireEncoder)) {
	c.sendMessage(c.encodeMessage(message, write))
}

func (c *socketConn) encodeMessage(message *Message, write func(wireEncoder)) []byte {
	output := newEncoder(math.MaxInt, false, nil, 0)
	defer output.release()
	output.message = message
	write(output.selectEncoding(c.encoding))
	return slices.Concat(append(output.chunks, output.tail)...)
}

// sendOutcome answers message with err, or with an empty response.
func (c *socketConn) sendOutcome(message *Message, err error) {
	c.sendEncoded(message, func(wire wireEncoder) {
		if err != nil {
			wire.writeFailure(err)
			return
		}
		wire.beginResponse(message.request.kind)
		wire.endResponse()
	})
}

// sendPing returns the pongCount of the messages that the client sends after it has read all so far.
func (c *socketConn) sendPing() uint64 {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.pingCount++
	_ = c.framed.WriteMessage(websocket.PingMessage, binary.AppendUvarint(nil, c.pingCount)) // As in sendMessage.
	return c.pingCount
}

func (c *socketConn) abort() { _ = c.raw.Close() }

// closeWithError must follow the last read.
func (c *socketConn) closeWithError(reason error) {
	defer c.abort()
	code, isListed := map[failure.Code]int{
		failure.Unavailable: websocket.CloseGoingAway, failure.RateLimited: websocket.CloseTryAgainLater,
		failure.TooLarge: websocket.CloseMessageTooBig,
	}[failure.CodeOf(reason)]
	if !isListed {
		code = websocket.ClosePolicyViolation
	}
	text := strings.ToValidUTF8(reason.Error()[:min(len(reason.Error()), maxCloseReasonBytes)], "")
	if c.framed.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(code, text)) != nil {
		return
	}
	// Closing with unread input would reset the connection, and the client could lose its last responses.
	c.raw.WaitUntilSent()
	_ = c.raw.SetReadDeadline(time.Now().Add(closeTimeout))
	_, _ = io.Copy(io.Discard, c.raw)
}
